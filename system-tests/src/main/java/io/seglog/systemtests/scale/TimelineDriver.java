package io.seglog.systemtests.scale;

import io.seglog.client.common.TopicRange;
import io.seglog.loadgen.driver.Driver;
import io.seglog.loadgen.verification.RecordFormat;
import io.seglog.loadgen.workload.RangeSlot;
import io.seglog.loadgen.workload.Workload;
import io.seglog.systemtests.scale.Timeline.Series;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Adds the appends and reads of the load generator to the timeline of the running scenario. */
record TimelineDriver(Driver delegate, ScenarioContext context) implements Driver {
  @Override
  public CompletableFuture<?> createTopic(
      String topicName, int rangeCount, Map<String, String> configs) {
    return delegate.createTopic(topicName, rangeCount, configs);
  }

  @Override
  public CompletableFuture<?> deleteTopic(String topicName) {
    return delegate.deleteTopic(topicName);
  }

  @Override
  public Sender openProducer(Workload workload) {
    return new TimedSender(delegate.openProducer(workload), context, ConcurrentHashMap.newKeySet());
  }

  @Override
  public Receiver openConsumer(List<? extends RangeListener> listeners) {
    return delegate.openConsumer(
        listeners.stream().map(listener -> new TimedRangeListener(listener, context)).toList());
  }

  @Override
  public void close() {
    delegate.close();
  }

  private record TimedSender(Sender sender, ScenarioContext context, Set<String> acknowledgedTopics)
      implements Sender {
    @Override
    public void prepareTopics(List<String> topicNames) {
      sender.prepareTopics(topicNames);
    }

    @Override
    public void sendRecord(
        String topicName, int rangeIndex, long key, byte[] value, SendListener listener) {
      long dueNanos = RecordFormat.getIntendedNanos(ByteBuffer.wrap(value));
      long sentNanos = System.nanoTime();
      boolean isFirst = !acknowledgedTopics.contains(topicName);
      sender.sendRecord(
          topicName,
          rangeIndex,
          key,
          value,
          new SendListener() {
            @Override
            public void onAcknowledged(long offset) {
              if (isFirst) {
                acknowledgedTopics.add(topicName);
              }
              context.recordAppend(
                  new SlowAppends.Append(
                      new TopicRange(topicName, rangeIndex),
                      offset,
                      dueNanos,
                      sentNanos,
                      System.nanoTime(),
                      isFirst));
              listener.onAcknowledged(offset);
            }

            @Override
            public void onFailed(String description, boolean outcomeUnknown) {
              context.recordOperation(Series.FAILURE, topicName, dueNanos);
              listener.onFailed(description, outcomeUnknown);
            }
          });
    }

    @Override
    public void close() {
      sender.close();
    }
  }

  private record TimedRangeListener(RangeListener listener, ScenarioContext context)
      implements RangeListener {
    @Override
    public RangeSlot getRange() {
      return listener.getRange();
    }

    @Override
    public void onRecord(long offset, long key, ByteBuffer value) {
      if (value.remaining() >= RecordFormat.HEADER_SIZE_BYTES) {
        context.recordOperation(
            Series.END_TO_END, getRange().topicName(), RecordFormat.getIntendedNanos(value));
      }
      listener.onRecord(offset, key, value);
    }

    @Override
    public void onFailed(String description) {
      listener.onFailed(description);
    }
  }
}
