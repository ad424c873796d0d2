package io.seglog.loadgen.driver;

import io.seglog.loadgen.workload.RangeSlot;
import io.seglog.loadgen.workload.Workload;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The operations that the load generator needs from a streaming system. Each operation retries
 * until the driver's timeout, so it always ends. A key is sent as 8 big-endian bytes.
 */
public interface Driver extends AutoCloseable {
  CompletableFuture<?> createTopic(String topicName, int rangeCount, Map<String, String> configs);

  CompletableFuture<?> deleteTopic(String topicName);

  /** Opens an idempotent producer with its own connections, and the workload's linger and codec. */
  Sender openProducer(Workload workload);

  /** Opens a consumer with its own connections, which reads each listener's range from offset 0. */
  Receiver openConsumer(List<? extends RangeListener> listeners);

  @Override
  void close();

  /** A thread-safe producer. */
  interface Sender extends AutoCloseable {
    /** Does the work for which the first send to each topic would otherwise block. */
    default void prepareTopics(List<String> topicNames) {}

    /** Takes ownership of {@code value}. Blocks while the producer's buffer is full. */
    void sendRecord(
        String topicName, int rangeIndex, long key, byte[] value, SendListener listener);

    @Override
    void close();
  }

  /** A running consumer. */
  interface Receiver extends AutoCloseable {
    /** Stops the consumer. Every call to its listeners happens before this method returns. */
    @Override
    void close();
  }

  /** Receives exactly one outcome of a send, on any thread. */
  interface SendListener {
    /** {@code offset} is -1 if the system does not report offsets to producers. */
    void onAcknowledged(long offset);

    void onFailed(String description, boolean outcomeUnknown);
  }

  /** Receives the records of one range. A consumer calls its listeners from one thread. */
  interface RangeListener {
    RangeSlot getRange();

    /** {@code value} is valid, from its position to its limit, only during the call. */
    void onRecord(long offset, long key, ByteBuffer value);

    /** The consumer has stopped reading the range. */
    void onFailed(String description);
  }
}
