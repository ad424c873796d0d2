package io.seglog.kafka.metadata;

import io.netty.buffer.ByteBuf;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.MessageUtil;

/** A topic's entry in a Metadata response. Encoded, it takes a fifth of the heap of its objects. */
final class EncodedTopic {
  private final String name;
  private final byte[] bytes;

  EncodedTopic(MetadataResponseTopic topic, short version) {
    name = topic.name();
    bytes = MessageUtil.toByteBufferAccessor(topic, version).buffer().array();
  }

  String getName() {
    return name;
  }

  int getSizeBytes() {
    return bytes.length;
  }

  void writeTo(ByteBuf frame) {
    frame.writeBytes(bytes);
  }
}
