package io.seglog.kafka.connection;

import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicCollection;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.CreateTopicsRequest;

/** Decodes the body of a request that {@link RequestScanner} has accepted. */
final class RequestDecoder {
  private RequestDecoder() {}

  static AbstractRequest decodeRequest(ApiKeys key, short version, RequestReader reader) {
    if (LegacyOffsetCommit.matchesRequest(key, version)) {
      return LegacyOffsetCommit.decodeRequest(reader);
    }
    return key == ApiKeys.CREATE_TOPICS
        ? decodeCreateTopics(version, reader)
        : AbstractRequest.parseRequest(key, version, reader).request;
  }

  /** Kafka's decoder takes seconds to grow its table for 20,000 names with a counter. */
  private static CreateTopicsRequest decodeCreateTopics(short version, RequestReader reader) {
    boolean isFlexible = ApiKeys.CREATE_TOPICS.requestHeaderVersion(version) >= 2;
    int topicCount = isFlexible ? reader.readUnsignedVarint() - 1 : reader.readInt();
    if (topicCount < 0) {
      throw new IllegalArgumentException("topicCount=" + topicCount + " must not be negative");
    }
    var topics = new CreatableTopicCollection(topicCount + KeyedArrayCost.PRESIZE_MARGIN);
    for (int index = 0; index < topicCount; index++) {
      topics.add(new CreatableTopic(reader, version));
    }
    return new CreateTopicsRequest(
        new CreateTopicsRequestData()
            .setTopics(topics)
            .setTimeoutMs(reader.readInt())
            .setValidateOnly(reader.readByte() != 0),
        version);
  }
}
