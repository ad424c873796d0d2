package io.seglog.history;

import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The appends of one producer to one range, in the order in which it sends them. A record id has
 * the stream id in its high 32 bits and the sequence in its low 32 bits, and is never 0.
 */
public final class AppendStream {
  private static final byte STORED = 1;
  private static final byte ACKNOWLEDGED = 2;
  private static final byte FAILED = 4;

  private final RangeHistory range;
  private final int streamId;

  /** Element i is the first sequence that was sent after the topic name's deletion i. */
  private final List<Integer> firstSequencesAfterDeletions = new ArrayList<>(0);

  /** The position of a stored record. Otherwise the newest log's end when the record was sent. */
  private long[] positions = new long[4];

  private byte[] flags = new byte[positions.length];
  private int recordCount;

  AppendStream(RangeHistory range, int streamId) {
    this.range = range;
    this.streamId = streamId;
  }

  /** Returns the id that the record must carry. Without a result, its outcome is unknown. */
  public long beginAppend() {
    synchronized (range.topic) {
      if (recordCount == positions.length) {
        positions = Arrays.copyOf(positions, recordCount + recordCount / 2);
        flags = Arrays.copyOf(flags, positions.length);
      }
      while (firstSequencesAfterDeletions.size() < range.topic.getDeletionCount()) {
        firstSequencesAfterDeletions.add(recordCount);
      }
      RangeLog log = range.getNewestLog();
      positions[recordCount] = log == null ? 0 : log.encodePosition(log.getEndOffset());
      return getRecordId(recordCount++);
    }
  }

  public void recordAcknowledgement(long recordId, TopicId topicId, long offset) {
    synchronized (range.topic) {
      range.recordPosition(recordId, range.getLog(topicId), offset);
      addFlag((int) recordId, ACKNOWLEDGED);
    }
  }

  /** Records a success that names no offset. Some reader must then receive the record. */
  public void recordAcknowledgement(long recordId) {
    synchronized (range.topic) {
      addFlag((int) recordId, ACKNOWLEDGED);
    }
  }

  /** Records a failure. Unless its outcome is unknown, the record must never be stored. */
  public void recordFailure(long recordId, Failure failure) {
    if (!Failures.isOutcomeUnknown(failure)) {
      synchronized (range.topic) {
        addFlag((int) recordId, FAILED);
      }
    }
  }

  static int getStreamId(long recordId) {
    return (int) (recordId >>> Integer.SIZE);
  }

  boolean hasSent(long recordId) {
    return Integer.compareUnsigned((int) recordId, recordCount) < 0;
  }

  /** Records a position at which the record had not been seen. */
  void recordPosition(long recordId, RangeLog log, long offset) {
    int sequence = (int) recordId;
    long previousPosition = positions[sequence];
    long previousOffset = previousPosition & RangeLog.MAX_OFFSET;
    positions[sequence] = log.encodePosition(offset);
    int deletionIndex = range.topic.getDeletionIndex(log.getTopicId());
    if (hasFlag(sequence, STORED)) {
      addViolation(
          Violation.Kind.DUPLICATE_RECORD, sequence, "is also at offset=" + previousOffset);
    } else if (previousPosition == log.encodePosition(previousOffset) && offset < previousOffset) {
      addViolation(
          Violation.Kind.REORDERED_RECORD,
          sequence,
          "was sent after endOffset=" + previousOffset + " was committed");
    } else if (deletionIndex < firstSequencesAfterDeletions.size()
        && sequence >= firstSequencesAfterDeletions.get(deletionIndex)) {
      addViolation(
          Violation.Kind.APPEND_AFTER_DELETE,
          sequence,
          "was sent after the deletion of topicId=" + log.getTopicId());
    }
    addFlag(sequence, STORED);
  }

  /** Makes the outcome of a record unknown again, because a retry may store it once more. */
  void recordRemoval(long recordId) {
    flags[(int) recordId] &= ~(STORED | ACKNOWLEDGED);
  }

  /** A record with an unknown outcome may still be in transit, so later records may overtake it. */
  void checkOrder() {
    Map<Long, Long> acknowledgedOffsetsByLogIndex = new HashMap<>();
    for (int sequence = 0; sequence < recordCount; sequence++) {
      long logIndex = positions[sequence] >>> RangeLog.OFFSET_BITS;
      long offset = positions[sequence] & RangeLog.MAX_OFFSET;
      long earlierOffset = acknowledgedOffsetsByLogIndex.getOrDefault(logIndex, -1L);
      if (hasFlag(sequence, STORED) && offset < earlierOffset) {
        addViolation(
            Violation.Kind.REORDERED_RECORD,
            sequence,
            "was sent after its producer's record at offset=" + earlierOffset);
      }
      if (hasFlag(sequence, ACKNOWLEDGED) && !hasFlag(sequence, STORED)) {
        range.addViolation(
            Violation.Kind.LOST_RECORD,
            "recordId=%x was acknowledged, but never read".formatted(getRecordId(sequence)));
      } else if (hasFlag(sequence, ACKNOWLEDGED)) {
        acknowledgedOffsetsByLogIndex.put(logIndex, offset);
      }
    }
  }

  private long getRecordId(int sequence) {
    return ((long) streamId << Integer.SIZE) | sequence;
  }

  private boolean hasFlag(int sequence, byte flag) {
    return (flags[sequence] & flag) != 0;
  }

  private void addFlag(int sequence, byte flag) {
    flags[sequence] |= flag;
    if (hasFlag(sequence, STORED) && hasFlag(sequence, FAILED)) {
      addViolation(Violation.Kind.UNEXPECTED_RECORD, sequence, "was reported as never stored");
    }
  }

  private void addViolation(Violation.Kind kind, int sequence, String message) {
    long offset = positions[sequence] & RangeLog.MAX_OFFSET;
    range.addViolation(
        kind, "recordId=%x at offset=%d %s".formatted(getRecordId(sequence), offset, message));
  }

  /** Returns the records that may be stored, although no client has seen their offsets. */
  Stream<Long> streamUnreadRecordIds() {
    return IntStream.range(0, recordCount)
        .filter(sequence -> !hasFlag(sequence, STORED) && !hasFlag(sequence, FAILED))
        .mapToObj(this::getRecordId);
  }
}
