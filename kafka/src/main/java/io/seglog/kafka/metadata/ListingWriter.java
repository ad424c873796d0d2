package io.seglog.kafka.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/**
 * Sends a Metadata response of encoded topics. It copies them in steps, between which appends run.
 */
record ListingWriter(EventLoop eventLoop, KafkaCall<MetadataRequest> call) {
  private static final int STEP_BYTES = 1 << 20;
  private static final long STEP_DELAY_NANOS = 100_000;
  private static final int FIRST_FLEXIBLE_VERSION = 9;

  /** {@code response} has all fields but the topics. */
  void sendResponse(MetadataResponseData response, List<EncodedTopic> topics, Runnable callback) {
    short version = call.getVersion();
    ResponseHeader header = call.getHeader().toResponseHeader();
    ByteBuf envelope =
        Unpooled.wrappedBuffer(
            RequestUtils.serialize(header.data(), header.headerVersion(), response, version));
    int sizeBytes =
        envelope.readableBytes()
            + Integer.BYTES
            + topics.stream().mapToInt(EncodedTopic::getSizeBytes).sum();
    int emptyArrayBytes = encodeArrayLength(0).remaining();
    ByteBuf frame =
        call.getConnection()
            .allocateFrame(sizeBytes)
            .writeBytes(envelope, envelope.readableBytes() - getTrailerBytes() - emptyArrayBytes)
            .writeBytes(encodeArrayLength(topics.size()));
    writeTopics(
        frame,
        topics.iterator(),
        () -> {
          call.sendFrame(frame.writeBytes(envelope.skipBytes(emptyArrayBytes)));
          callback.run();
        });
  }

  private void writeTopics(ByteBuf frame, Iterator<EncodedTopic> topics, Runnable callback) {
    int limitIndex = frame.writerIndex() + STEP_BYTES;
    while (topics.hasNext() && frame.writerIndex() < limitIndex) {
      topics.next().writeTo(frame);
    }
    if (topics.hasNext()) {
      eventLoop.schedule(STEP_DELAY_NANOS, () -> writeTopics(frame, topics, callback));
    } else {
      callback.run();
    }
  }

  private ByteBuffer encodeArrayLength(int topicCount) {
    ByteBuffer length = ByteBuffer.allocate(Integer.BYTES + 1);
    if (call.getVersion() >= FIRST_FLEXIBLE_VERSION) {
      new ByteBufferAccessor(length).writeUnsignedVarint(topicCount + 1);
    } else {
      length.putInt(topicCount);
    }
    return length.flip();
  }

  /** Returns the size of the fields that follow the topics. */
  private int getTrailerBytes() {
    short version = call.getVersion();
    int authorizedOperationsBytes = version >= 8 && version <= 10 ? Integer.BYTES : 0;
    int errorCodeBytes = version >= 13 ? Short.BYTES : 0;
    int taggedFieldsBytes = version >= FIRST_FLEXIBLE_VERSION ? 1 : 0;
    return authorizedOperationsBytes + errorCodeBytes + taggedFieldsBytes;
  }
}
