package io.seglog.loadgen;

import io.seglog.loadgen.driver.Driver;
import io.seglog.loadgen.workload.Workload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A log that stores nothing, and delivers and acknowledges each record on the sending thread. */
final class InMemoryDriver implements Driver, Driver.Sender {
  private static final class Range {
    final List<RangeListener> listeners = new ArrayList<>();
    long endOffset;

    synchronized long appendRecord(long key, byte[] value) {
      listeners.forEach(listener -> listener.onRecord(endOffset, key, ByteBuffer.wrap(value)));
      return endOffset++;
    }
  }

  /** A sender that needs no closing, so that a lambda can implement it. */
  interface Interceptor extends Sender {
    @Override
    default void close() {}
  }

  private final Map<String, List<Range>> rangesByTopic = new ConcurrentHashMap<>();
  private final UnaryOperator<Sender> wrapSender;

  InMemoryDriver(UnaryOperator<Sender> wrapSender) {
    this.wrapSender = wrapSender;
  }

  Set<String> getTopicNames() {
    return rangesByTopic.keySet();
  }

  @Override
  public CompletableFuture<?> createTopic(
      String topicName, int rangeCount, Map<String, String> configs) {
    return CompletableFuture.completedFuture(
        rangesByTopic.put(topicName, Stream.generate(Range::new).limit(rangeCount).toList()));
  }

  @Override
  public CompletableFuture<?> deleteTopic(String topicName) {
    return CompletableFuture.completedFuture(rangesByTopic.remove(topicName));
  }

  @Override
  public Sender openProducer(Workload workload) {
    return wrapSender.apply(this);
  }

  @Override
  public Receiver openConsumer(List<? extends RangeListener> listeners) {
    for (RangeListener listener : listeners) {
      rangesByTopic
          .get(listener.getRange().topicName())
          .get(listener.getRange().rangeIndex())
          .listeners
          .add(listener);
    }
    return () -> {};
  }

  @Override
  public void sendRecord(
      String topicName, int rangeIndex, long key, byte[] value, SendListener listener) {
    listener.onAcknowledged(rangesByTopic.get(topicName).get(rangeIndex).appendRecord(key, value));
  }

  @Override
  public void close() {}
}
