package io.seglog.history;

import io.seglog.protocol.TopicId;
import java.util.LinkedHashMap;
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
  private @Nullable RangeLog newestLog;
  private long maxStartOffset;

  RangeHistory(TopicHistory topic, int index) {
    this.topic = topic;
    this.index = index;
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
      return new ReadStream(this, getLog(topicId), offset);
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
      maxStartOffset = Math.max(maxStartOffset, offset);
    }
  }

  /** Records that the cluster reported {@code startOffset} as the earliest offset. */
  public void recordStartOffset(long startOffset) {
    synchronized (topic) {
      if (startOffset > maxStartOffset) {
        addViolation(
            Violation.Kind.LOST_RECORD,
            "startOffset=%d exceeds maxStartOffset=%d".formatted(startOffset, maxStartOffset));
      }
    }
  }

  long getMaxStartOffset() {
    return maxStartOffset;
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
    if (stream == null || !stream.hasSent(recordId) || offset < 0 || offset > RangeLog.MAX_OFFSET) {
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
    for (RangeLog log : logsByTopicId.values()) {
      long unreadOffset = Math.max(maxStartOffset, log.getFinalReadEndOffset());
      if (!topic.isDeleted(log.getTopicId()) && unreadOffset < log.getRequiredEndOffset()) {
        addViolation(
            Violation.Kind.LOST_RECORD,
            "no final read of topicId=%s returned the committed offsets [%d, %d)"
                .formatted(log.getTopicId(), unreadOffset, log.getRequiredEndOffset()));
      }
    }
  }
}
