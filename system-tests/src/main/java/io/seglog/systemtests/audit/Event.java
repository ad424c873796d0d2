package io.seglog.systemtests.audit;

import io.seglog.client.common.TopicRange;
import java.util.List;
import java.util.Map;

/** One observation. Ticks come from one counter, so they order events without a clock. */
sealed interface Event {
  /** An event that concerns one range. */
  sealed interface OnRange extends Event {
    TopicRange range();
  }

  /** What the client was told about the effect of an operation. */
  enum Outcome {
    ACKNOWLEDGED,
    REFUSED,
    UNKNOWN,
    /**
     * Kafka's unknown outcome for a batch that timed out or was renumbered after its predecessor
     * failed.
     */
    SEQUENCE_GAP
  }

  /** What an operation on a topic name reported. */
  enum TopicResult {
    CREATED,
    DELETED,
    PRESENT,
    ABSENT,
    CREATE_UNKNOWN,
    DELETE_UNKNOWN
  }

  /** A sent record, whose id is its {@code startTick}. The offset is -1 unless acknowledged. */
  record Append(
      String client, TopicRange range, long startTick, long endTick, Outcome outcome, long offset)
      implements OnRange {}

  /** The records of one range from one poll by a client whose position was {@code position}. */
  @SuppressWarnings("ArrayRecordComponent") // A run reads tens of millions of records.
  record Read(
      String client,
      TopicRange range,
      long endTick,
      long position,
      long[] offsets,
      long[] recordIds)
      implements OnRange {}

  /** The answer to a request for the latest offset. */
  record EndOffset(String client, TopicRange range, long startTick, long endTick, long offset)
      implements OnRange {}

  /** A request to delete the records below {@code offset}. */
  record Trim(TopicRange range, long startTick, long endTick, Outcome outcome, long offset)
      implements OnRange {}

  /** The answer to a request for the earliest offset. */
  record StartOffset(String client, TopicRange range, long startTick, long endTick, long offset)
      implements OnRange {}

  /** The answer to a search for a timestamp that an acknowledged record had reached. */
  record TimestampSearch(String client, TopicRange range, long timestamp, long offset)
      implements OnRange {}

  /** A create, delete or lookup. {@code topicId} is empty if the answer has none. */
  record TopicOperation(
      String client, String topic, long startTick, long endTick, TopicResult result, String topicId)
      implements Event {}

  /** A commit by a member of the only group that consumes {@code range}. */
  record Commit(
      String client,
      TopicRange range,
      long startTick,
      long endTick,
      Outcome outcome,
      long firstPolledOffset,
      long offset)
      implements OnRange {}

  /** A fetch of that group's committed offset, which is 0 if there is none. */
  record CommittedOffset(String client, TopicRange range, long startTick, long endTick, long offset)
      implements OnRange {}

  /** The broker ids of each sealed segment, before a broker joined and once it is in use. */
  record Join(Map<String, List<Integer>> replicasBefore, Map<String, List<Integer>> replicasAfter)
      implements Event {}

  /** A writer whose appends kept failing after a fault, with its results in the last window. */
  record Livelock(String client, long acknowledgedCount, long failedCount) implements Event {}

  /** A failure or a stall that no promise permits. */
  record UnexpectedFailure(String client, String description) implements Event {}
}
