package io.seglog.history;

import static java.util.Objects.requireNonNull;

import io.seglog.protocol.Segments;
import io.seglog.protocol.TopicId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The appends and reads of one range index of one topic name, across recreations of the topic. */
public final class RangeHistory {
  /** A request for the latest offset, which must cover all that was committed before it began. */
  public interface LatestOffsetQuery {
    void recordResult(long latestOffset);
  }

  final TopicHistory topic;
  private final int index;
  private final Map<TopicId, RangeLog> logsByTopicId = new LinkedHashMap<>();
  private final Map<Integer, AppendStream> streamsById = new LinkedHashMap<>();
  private final List<CompactedRead> compactedReads = new ArrayList<>();
  private @Nullable CompactionModel compactionModel;
  private @Nullable RangeLog newestLog;
  private long maxTrimOffset;
  private long maxExpiredCount;

  RangeHistory(TopicHistory topic, int index) {
    this.topic = topic;
    this.index = index;
  }

  /** Lets later reads miss the records that compaction may remove. */
  public void permitCompaction(CompactionModel model) {
    synchronized (topic) {
      compactionModel = model;
    }
  }

  /** Opens the sequence of one producer's appends to this range. */
  public AppendStream openAppendStream() {
    synchronized (topic) {
      int streamId = topic.allocateStreamId();
      var stream = new AppendStream(this, streamId);
      streamsById.put(streamId, stream);
      return stream;
    }
  }

  /** Opens the sequence of one consumer's records, which must start at {@code offset}. */
  public ReadStream openReadStream(TopicId topicId, long offset) {
    synchronized (topic) {
      RangeLog log = getLog(topicId);
      if (compactionModel == null) {
        return new ReadStream(this, log, offset, null);
      }
      compactedReads.add(new CompactedRead(this, log, compactionModel));
      return new ReadStream(this, log, offset, compactedReads.getLast());
    }
  }

  public LatestOffsetQuery beginLatestOffsetQuery(TopicId topicId) {
    long minOffset = getCommittedEndOffset(topicId);
    return latestOffset -> {
      if (latestOffset < minOffset) {
        addViolation(
            Violation.Kind.STALE_LATEST_OFFSET,
            "latestOffset=%d is below committedEndOffset=%d".formatted(latestOffset, minOffset));
      }
      synchronized (topic) {
        getLog(topicId).extendEndOffset(latestOffset);
      }
    };
  }

  /** Returns the first offset from {@code offset} on that no unclean seal has left out. */
  public long skipGaps(TopicId topicId, long offset) {
    synchronized (topic) {
      return getLog(topicId).skipGaps(offset);
    }
  }

  /**
   * Records that an unclean seal is about to drop the records from {@code endOffset} on. Clients
   * must have received every response of the sealed segment.
   */
  public void recordGap(TopicId topicId, long endOffset) {
    recordGap(topicId, endOffset, endOffset + Segments.MAX_RECORD_COUNT);
  }

  /** As the other overload, for the offsets [{@code startOffset}, {@code endOffset}). */
  public void recordGap(TopicId topicId, long startOffset, long endOffset) {
    synchronized (topic) {
      RangeLog log = getLog(topicId);
      log.addGap(
          startOffset,
          endOffset,
          recordId ->
              requireNonNull(streamsById.get(AppendStream.getStreamId(recordId)))
                  .recordRemoval(recordId));
    }
  }

  /** Returns the offset below which every record is known to have been committed. */
  public long getCommittedEndOffset(TopicId topicId) {
    synchronized (topic) {
      return getLog(topicId).getEndOffset();
    }
  }

  /** Returns the id of the record at {@code offset}, or 0 if no client has seen it. */
  public long findRecordId(TopicId topicId, long offset) {
    synchronized (topic) {
      return getLog(topicId).findRecordId(offset);
    }
  }

  /** Allows records below {@code offset} to disappear. Call it before a trim or retention can. */
  public void permitTrim(long offset) {
    synchronized (topic) {
      maxTrimOffset = Math.max(maxTrimOffset, offset);
    }
  }

  /** Allows the first {@code recordCount} records to disappear, whichever offsets they have. */
  public void permitExpiry(long recordCount) {
    synchronized (topic) {
      maxExpiredCount = Math.max(maxExpiredCount, recordCount);
    }
  }

  /** Records that the cluster reported {@code startOffset} as the earliest offset. */
  public void recordStartOffset(long startOffset) {
    synchronized (topic) {
      long maxStartOffset = getMaxStartOffset();
      if (startOffset > maxStartOffset) {
        addViolation(
            Violation.Kind.LOST_RECORD,
            "startOffset=%d exceeds maxStartOffset=%d".formatted(startOffset, maxStartOffset));
      }
    }
  }

  /** Returns the offset below which records may have been trimmed. */
  public long getMaxStartOffset() {
    synchronized (topic) {
      return newestLog == null
          ? Math.max(maxTrimOffset, maxExpiredCount)
          : Math.max(
              newestLog.skipGaps(maxTrimOffset), newestLog.findOffsetOfRecord(maxExpiredCount));
    }
  }

  @Nullable RangeLog getNewestLog() {
    return newestLog;
  }

  RangeLog getLog(TopicId topicId) {
    RangeLog log = logsByTopicId.get(topicId);
    if (log == null) {
      log = new RangeLog(topicId, logsByTopicId.size());
      logsByTopicId.put(topicId, log);
      newestLog = log;
    }
    return log;
  }

  /** Records that an acknowledgement or a read puts {@code recordId} at {@code offset}. */
  void recordPosition(long recordId, RangeLog log, long offset) {
    AppendStream stream = streamsById.get(AppendStream.getStreamId(recordId));
    if (stream == null
        || !stream.hasSent(recordId)
        || offset < 0
        || offset > RangeLog.MAX_OFFSET
        || log.skipGaps(offset) != offset) {
      addViolation(
          Violation.Kind.UNEXPECTED_RECORD,
          "recordId=%x at offset=%d matches no append".formatted(recordId, offset));
      return;
    }
    long previousRecordId = log.putRecordId(offset, recordId);
    if (previousRecordId == recordId) {
      return;
    }
    if (previousRecordId != 0) {
      addViolation(
          Violation.Kind.CONFLICTING_OFFSET,
          "offset=%d held recordId=%x, and now holds recordId=%x"
              .formatted(offset, previousRecordId, recordId));
    }
    stream.recordPosition(recordId, log, offset);
  }

  void addViolation(Violation.Kind kind, String message) {
    topic.addViolation(kind, "range=" + index + ": " + message);
  }

  void beginFinalReads() {
    logsByTopicId.values().forEach(RangeLog::beginFinalReads);
  }

  void checkHistory() {
    streamsById.values().forEach(AppendStream::checkOrder);
    if (!compactedReads.isEmpty()) {
      List<Long> unreadRecordIds =
          streamsById.values().stream().flatMap(AppendStream::streamUnreadRecordIds).toList();
      compactedReads.forEach(read -> read.checkGaps(unreadRecordIds));
    }
    for (RangeLog log : logsByTopicId.values()) {
      long unreadOffset = log.skipGaps(Math.max(getMaxStartOffset(), log.getFinalReadEndOffset()));
      if (!topic.isDeleted(log.getTopicId()) && unreadOffset < log.getRequiredEndOffset()) {
        addViolation(
            Violation.Kind.LOST_RECORD,
            "no final read of topicId=%s returned the committed offsets [%d, %d)"
                .formatted(log.getTopicId(), unreadOffset, log.getRequiredEndOffset()));
      }
    }
  }
}
