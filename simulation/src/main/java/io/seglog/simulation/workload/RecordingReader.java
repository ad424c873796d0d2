package io.seglog.simulation.workload;

import static java.util.Objects.requireNonNull;

import io.seglog.client.consumer.StartPosition;
import io.seglog.history.RangeHistory;
import io.seglog.history.ReadStream;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.RecordCursor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Records the events of one consumer assignment in the history. */
final class RecordingReader {
  private final WorkloadTopic topic;
  private final RangeHistory range;
  private final LongConsumer startOffsetCheck;
  private @Nullable TopicId topicId;
  private @Nullable ReadStream stream;

  RecordingReader(WorkloadTopic topic, int rangeIndex, StartPosition position) {
    this.topic = topic;
    range = topic.getHistory().getRange(rangeIndex);
    if (position.equals(StartPosition.EARLIEST)) {
      startOffsetCheck = range::recordStartOffset;
    } else if (position.equals(StartPosition.LATEST) && topic.hasFixedId()) {
      startOffsetCheck = range.beginLatestOffsetQuery(topic.getLastKnownId())::recordResult;
    } else {
      startOffsetCheck = _ -> {};
    }
    if (position instanceof StartPosition.AtOffset(long offset)) {
      recordStart(topic.getLastKnownId(), offset);
    }
  }

  WorkloadTopic getTopic() {
    return topic;
  }

  void recordStart(TopicId topicId, long offset) {

    this.topicId = topicId;
    startOffsetCheck.accept(offset);
    stream = range.openReadStream(topicId, offset);
  }

  void recordRead(RecordCursor record) {
    requireNonNull(stream).recordRead(record.getOffset(), topic.getPayloads().verifyRecord(record));
  }

  void recordFailure(Failure failure, OperationMonitor monitor) {
    if (failure.getCode() == ErrorCode.OFFSET_OUT_OF_RANGE && stream != null) {
      stream.recordOutOfRange();
    } else {
      monitor.checkDefiniteFailure("read of topic=" + topic.getName(), topic, failure);
    }
  }

  /** A reader of a deleted topic lags until it is told so. */
  boolean isLagging() {
    return stream == null
        || topicId == null
        || stream.getNextOffset() < range.getCommittedEndOffset(topicId)
        || topic.getHistory().isDeleted(topicId);
  }

  @Override
  public String toString() {
    return stream == null || topicId == null
        ? "has not started"
        : "is at offset=%d of %d, deleted=%b"
            .formatted(
                stream.getNextOffset(),
                range.getCommittedEndOffset(topicId),
                topic.getHistory().isDeleted(topicId));
  }
}
