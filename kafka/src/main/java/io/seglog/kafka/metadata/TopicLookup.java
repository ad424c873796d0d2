package io.seglog.kafka.metadata;

import io.seglog.kafka.cluster.KafkaErrors;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.TopicInfo;
import org.apache.kafka.common.protocol.Errors;

/** The result of a lookup, which the requests that waited for it share. */
record TopicLookup(TopicSelector topic, Result<TopicInfo> result) {
  Errors getError() {
    return result.isSuccess() ? Errors.NONE : KafkaErrors.toLookupError(result.getFailure(), topic);
  }

  String getName() {
    return result.isSuccess() ? result.getValue().getName() : topic.name();
  }
}
