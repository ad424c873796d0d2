package io.seglog.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Failure;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.jspecify.annotations.Nullable;

/** One batch of a Produce request. The loop that owns its range uses only the id and the batch. */
final class PartitionAppend {
  private final PendingProduce produce;
  private final TopicSelector topic;
  private final PartitionProduceResponse response;
  private ByteBuf batch;
  private boolean copied;
  private boolean reported;
  private @Nullable RangeId rangeId;

  PartitionAppend(PendingProduce produce, TopicSelector topic, int partitionIndex, ByteBuf batch) {
    this.produce = produce;
    this.topic = topic;
    this.batch = batch;
    response = new PartitionProduceResponse().setIndex(partitionIndex);
  }

  TopicSelector getTopic() {
    return topic;
  }

  PartitionProduceResponse getResponse() {
    return response;
  }

  ByteBuf getBatch() {
    return batch;
  }

  @Nullable RangeId getRangeId() {
    return rangeId;
  }

  boolean isReported() {
    return reported;
  }

  RangeId assignRange(TopicId topicId) {
    rangeId = topicId.getRangeId(response.index());
    return rangeId;
  }

  /** Makes the batch outlive the request's frame, until {@link #releaseBatch}. */
  void copyBatch(ByteBufAllocator allocator) {
    if (!copied) {
      copied = true;
      batch = allocator.buffer(batch.readableBytes()).writeBytes(batch);
    }
  }

  void releaseBatch() {
    if (copied) {
      batch.release();
    }
  }

  void reportCommit(long baseOffset, long startOffset) {
    if (!reported) {
      reported = true;
      response.setBaseOffset(baseOffset).setLogStartOffset(startOffset);
      produce.completeStep();
    }
  }

  /** Only the first report counts: the leader's result may follow a timeout. */
  void reportFailure(Failure failure) {
    if (!reported) {
      reported = true;
      produce.describeFailure(this, failure);
      produce.completeStep();
    }
  }
}
