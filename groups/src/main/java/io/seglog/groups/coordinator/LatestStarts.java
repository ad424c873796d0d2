package io.seglog.groups.coordinator;

import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.GroupHeartbeatRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.LatestStart;
import io.seglog.protocol.message.LatestStart.InitialRanges;
import io.seglog.protocol.message.TopicKey;
import io.seglog.protocol.message.TopicOffsets;
import java.util.List;
import java.util.OptionalInt;

/**
 * What the native {@code LATEST} members of a group have reported. The earliest of them defines the
 * initial ranges, so a later one skips nothing in a range or topic that was created in between.
 */
record LatestStarts(List<LatestStart> starts) {
  /** Omits all that the memory estimate of the member's subscription does not cover. */
  static LatestStart readStart(GroupHeartbeatRequest request) {
    var start = LatestStart.newBuilder();
    for (String topic : request.getTopicsList()) {
      InitialRanges ranges = request.getLatestStart().getRangesByTopicMap().get(topic);
      if (ranges != null) {
        start.putRangesByTopic(
            topic,
            InitialRanges.newBuilder()
                .setTopicId(TopicId.fromKey(ranges.getTopicId()).toKey())
                .setRangeCount(Math.max(0, ranges.getRangeCount()))
                .build());
      }
    }
    return start.build();
  }

  OptionalInt findInitialRangeCount(String topic, TopicKey topicId) {
    return starts.stream()
        .filter(start -> start.containsRangesByTopic(topic))
        .map(start -> start.getRangesByTopicOrThrow(topic))
        .mapToInt(ranges -> ranges.getTopicId().equals(topicId) ? ranges.getRangeCount() : 0)
        .min();
  }

  GroupOffsetsResponse addInitialRangeCounts(GroupOffsetsResponse offsets) {
    GroupOffsetsResponse.Builder response = offsets.toBuilder();
    for (TopicOffsets.Builder topic : response.getTopicsBuilderList()) {
      findInitialRangeCount(topic.getTopic(), topic.getTopicId())
          .ifPresent(topic::setInitialRangeCount);
    }
    return response.build();
  }
}
