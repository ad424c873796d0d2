package io.seglog.systemtests.driver;

import io.seglog.client.common.TopicRange;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.protocol.record.Compression;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The operations that both client libraries offer. Topic ids are in the native notation. */
public interface Driver extends AutoCloseable {
  /** The result of an append that Kafka's client has reported without an offset. */
  long UNKNOWN_OFFSET = -1;

  /** A delivered record. */
  @SuppressWarnings("ArrayRecordComponent") // Deliveries are never compared.
  record Delivery(TopicRange range, long offset, long timestamp, byte @Nullable [] value) {}

  /** The protocol of a group member. The native client has only {@code CONSUMER}. */
  enum GroupProtocol {
    CLASSIC,
    CONSUMER
  }

  /** A producer. Closing it completes every future. */
  interface Writer extends AutoCloseable {
    CompletableFuture<Long> sendRecord(
        TopicRange range, long timestamp, byte @Nullable [] key, byte @Nullable [] value);

    void flushRecords();

    /** Closes the producer without waiting for its records. */
    void abortRecords();

    @Override
    void close();
  }

  /** A consumer. */
  interface Poller extends AutoCloseable {
    List<Delivery> pollRecords(Duration timeout);

    @Override
    void close();
  }

  /** A consumer with manual assignment, whose polls throw at an offset out of range. */
  interface Reader extends Poller {
    /** Adds or moves the given ranges, and keeps the others. */
    void assignRanges(Map<TopicRange, Long> positions);
  }

  /** A group member that starts at the earliest offset if its group has committed none. */
  interface Member extends Poller {
    void commitOffsets(Map<TopicRange, Long> offsets);

    Set<TopicRange> getAssignment();
  }

  String getName();

  Writer createWriter(Duration deliveryTimeout, Compression compression);

  Reader createReader();

  /**
   * Uses the group, topics and automatic commits of {@code config}. {@code rebalanceListener} runs
   * inside a poll. With one, Kafka's client rejoins only there, never between a poll and a commit.
   */
  Member joinGroup(
      GroupConsumerConfig config, GroupProtocol protocol, @Nullable Runnable rebalanceListener);

  /** Returns the id of the new topic. */
  String createTopic(String topic);

  void deleteTopic(String topic);

  String lookupTopicId(String topic);

  /** Finds the topic in a listing; throws if the listing declares itself incomplete. */
  Optional<String> findListedTopicId(String topic);

  /** Deletes the records below {@code offset}. */
  void trimRange(TopicRange range, long offset);

  long fetchStartOffset(TopicRange range);

  long fetchEndOffset(TopicRange range);

  /** Returns the offset of the first record with at least {@code timestamp}. */
  long findOffset(TopicRange range, long timestamp);

  /** Returns the offset of the group named like the topic, or 0 if there is none. */
  long fetchCommittedOffset(TopicRange range);

  @Override
  void close();
}
