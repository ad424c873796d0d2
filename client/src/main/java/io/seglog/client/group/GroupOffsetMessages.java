package io.seglog.client.group;

import io.seglog.client.common.Arguments;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.TopicOffsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/** Converts between offset maps and the messages that carry them. */
final class GroupOffsetMessages {
  private GroupOffsetMessages() {}

  static GroupCommitRequest.Builder createCommit(String group, Map<TopicRange, Long> offsets) {
    var topicsByName = new TreeMap<String, TopicOffsets.Builder>();
    offsets.forEach((range, offset) -> {
      Arguments.checkInterval("offset", offset, 0L, Long.MAX_VALUE);
      topicsByName
          .computeIfAbsent(range.topic(), name -> TopicOffsets.newBuilder().setTopic(name))
          .addOffsets(CommittedOffset.newBuilder().setRangeIndex(range.index()).setOffset(offset));
    });
    var request = GroupCommitRequest.newBuilder().setGroup(group);
    topicsByName.values().forEach(request::addTopics);
    return request;
  }

  /** Fails if any topic failed. */
  static Result<GroupOffsetsResponse> checkTopics(GroupOffsetsResponse response) {
    return response.getTopicsList().stream()
        .filter(TopicOffsets::hasFailure)
        .findFirst()
        .map(topic -> Result.<GroupOffsetsResponse>ofFailure(topic.getFailure()))
        .orElse(Result.ofValue(response));
  }

  static Map<TopicRange, Long> readOffsets(GroupOffsetsResponse response) {
    var offsets = new LinkedHashMap<TopicRange, Long>();
    for (TopicOffsets topic : response.getTopicsList()) {
      for (CommittedOffset offset : topic.getOffsetsList()) {
        // A Kafka client may commit -1, which means no offset.
        if (offset.getOffset() >= 0) {
          offsets.put(new TopicRange(topic.getTopic(), offset.getRangeIndex()), offset.getOffset());
        }
      }
    }
    return offsets;
  }
}
