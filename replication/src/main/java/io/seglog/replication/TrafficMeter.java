package io.seglog.replication;

import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.TopicId;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.FanOut;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Turns the {@link TrafficCounter}s of one data loop into rates over the last complete window. It
 * holds only the counters with recent traffic, and has no timer while there is none.
 */
public final class TrafficMeter {
  public static final int WINDOW_SECONDS = 5;

  private static final long NAME_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Counts an unloaded range, or a topic's segment reads, whose requests have only its id. */
  private static final class TopicTraffic extends TrafficCounter {
    private String topicName = "";

    @Override
    public String getTopicName() {
      return topicName;
    }
  }

  private final EventLoop eventLoop;
  private final MetadataService metadata;
  private final List<TrafficCounter> counters = new ArrayList<>();
  private final Map<TopicId, TopicTraffic> segmentReadsByTopic = new LinkedHashMap<>();

  public TrafficMeter(EventLoop eventLoop, MetadataService metadata) {
    this.eventLoop = eventLoop;
    this.metadata = metadata;
  }

  public void countAppend(TrafficCounter counter, int sizeBytes) {
    counter.appendedBytes += sizeBytes;
    addCounter(counter, sizeBytes);
  }

  public void countRead(TrafficCounter counter, int sizeBytes) {
    counter.readBytes += sizeBytes;
    addCounter(counter, sizeBytes);
  }

  public void countSegmentRead(TopicId topicId, int sizeBytes) {
    if (sizeBytes > 0) {
      countRead(segmentReadsByTopic.computeIfAbsent(topicId, _ -> new TopicTraffic()), sizeBytes);
    }
  }

  /** Keeps the recent traffic of an unloaded range, without retaining the range for two windows. */
  public void releaseCounter(TrafficCounter counter) {
    if (counter.metered) {
      var copy = new TopicTraffic();
      copy.topicName = counter.getTopicName();
      counter.moveCountsTo(copy);
      counters.set(counter.meterIndex, copy);
    }
  }

  /** Reports the counters with recent traffic, after it has looked up their missing topic names. */
  public void listCounters(Consumer<List<TrafficCounter>> callback) {
    FanOut.<TopicId, Boolean>collectValues(
        segmentReadsByTopic.entrySet().stream()
            .filter(entry -> entry.getValue().topicName.isEmpty())
            .map(Map.Entry::getKey)
            .toList(),
        (topicId, done) ->
            metadata.submitOperation(
                Operations.createLookup(topicId),
                NAME_TIMEOUT_NANOS,
                result -> {
                  TopicTraffic reads = segmentReadsByTopic.get(topicId);
                  if (reads != null && result.isSuccess()) {
                    reads.topicName = result.getValue().getTopic().getName();
                  }
                  done.accept(true);
                }),
        _ -> callback.accept(List.copyOf(counters)));
  }

  private void addCounter(TrafficCounter counter, int sizeBytes) {
    if (!counter.metered && sizeBytes > 0) {
      counter.metered = true;
      counter.meterIndex = counters.size();
      counters.add(counter);
      if (counters.size() == 1) {
        scheduleWindowEnd();
      }
    }
  }

  private void scheduleWindowEnd() {
    eventLoop.schedule(TimeUnit.SECONDS.toNanos(WINDOW_SECONDS), this::endWindow);
  }

  private void endWindow() {
    counters.removeIf(counter -> {
      counter.lastWindowAppendedBytes = counter.appendedBytes;
      counter.lastWindowReadBytes = counter.readBytes;
      counter.metered = counter.appendedBytes + counter.readBytes > 0;
      counter.appendedBytes = 0;
      counter.readBytes = 0;
      return !counter.metered;
    });
    for (int index = 0; index < counters.size(); index++) {
      counters.get(index).meterIndex = index;
    }
    segmentReadsByTopic.values().removeIf(reads -> !reads.metered);
    if (!counters.isEmpty()) {
      scheduleWindowEnd();
    }
  }
}
