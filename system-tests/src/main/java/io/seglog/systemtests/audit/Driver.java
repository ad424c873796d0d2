package io.seglog.systemtests.audit;

import io.seglog.client.common.TopicRange;
import io.seglog.systemtests.audit.Event.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The operations that both client libraries offer. Topic ids are in the native notation. */
interface Driver extends AutoCloseable {
  Duration POLL_TIMEOUT = Duration.ofMillis(200);
  Duration REQUEST_TIMEOUT = Duration.ofSeconds(4);

  /** What a library's exception means. */
  enum FailureType {
    TOPIC_EXISTS,
    UNKNOWN_TOPIC,
    RETRYABLE,
    PERMANENT
  }

  /** A delivered record. */
  record Delivery(TopicRange range, long offset, long recordId) {}

  /** A producer. Closing it completes every future. */
  interface Writer extends AutoCloseable {
    CompletableFuture<Long> sendRecord(TopicRange range, long recordId);

    @Override
    void close();
  }

  /** A consumer. */
  interface Poller extends AutoCloseable {
    List<Delivery> pollRecords();

    @Override
    void close();
  }

  /** A consumer with manual assignment. */
  interface Reader extends Poller {
    void assignRanges(Map<TopicRange, Long> positions);
  }

  /** A group member without automatic commits. */
  interface Member extends Poller {
    void commitOffsets(Map<TopicRange, Long> offsets);
  }

  String getName();

  Writer createWriter(Duration deliveryTimeout);

  Reader createReader();

  /** Joins the group named like {@code topic}. Only Kafka has a {@code classic} protocol. */
  Member createMember(String topic, boolean classic);

  /** Returns the id of the new topic. */
  String createTopic(String topic);

  void deleteTopic(String topic);

  String lookupTopicId(String topic);

  /** Finds the topic in a listing; throws if the listing declares itself incomplete. */
  Optional<String> findListedTopicId(String topic);

  long fetchEndOffset(TopicRange range);

  /** Returns the offset of the first record with at least {@code timestamp}. */
  long findOffset(TopicRange range, long timestamp);

  /** Returns the offset of the group named like the topic, or 0 if there is none. */
  long fetchCommittedOffset(TopicRange range);

  FailureType classifyFailure(Throwable failure);

  Outcome getOutcome(Throwable failure);

  @Override
  void close();
}
