package io.seglog.simulation.groups;

import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;

/** Kafka requests for {@link GroupCluster#GROUP}. */
final class GroupRequests {
  private GroupRequests() {}

  static OffsetDeleteRequestData createOffsetDeletion(String topic) {
    var request = new OffsetDeleteRequestData().setGroupId(GroupCluster.GROUP);
    request
        .topics()
        .add(
            new OffsetDeleteRequestData.OffsetDeleteRequestTopic()
                .setName(topic)
                .setPartitions(
                    List.of(new OffsetDeleteRequestData.OffsetDeleteRequestPartition())));
    return request;
  }

  static OffsetFetchRequestData createOffsetFetch(String topic) {
    return new OffsetFetchRequestData()
        .setGroupId(GroupCluster.GROUP)
        .setTopics(
            List.of(
                new OffsetFetchRequestData.OffsetFetchRequestTopic()
                    .setName(topic)
                    .setPartitionIndexes(List.of(0))));
  }

  /** Returns a KIP-848 heartbeat of the member {@code m}, which owns nothing. */
  static ConsumerGroupHeartbeatRequestData createJoin() {
    return new ConsumerGroupHeartbeatRequestData()
        .setGroupId(GroupCluster.GROUP)
        .setMemberId("m")
        .setRebalanceTimeoutMs(300_000)
        .setTopicPartitions(List.of());
  }
}
