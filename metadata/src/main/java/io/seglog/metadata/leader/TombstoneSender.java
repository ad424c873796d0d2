package io.seglog.metadata.leader;

import io.seglog.metadata.state.Range;
import io.seglog.metadata.state.ShardState;
import io.seglog.metadata.state.Topic;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.DeleteReplicasRequest;
import io.seglog.protocol.message.TopicTombstone;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells a few brokers of each deleted topic, so that a recovery of the shard from an earlier source
 * does not restore it. It prefers the topic's own brokers, because the voters' disks may be lost.
 */
final class TombstoneSender {
  private static final int RECIPIENT_COUNT = 5;

  private final ShardState state;
  private final List<Integer> voterIds;
  private final ReplicaBatcher<TopicTombstone> notices;

  TombstoneSender(ShardContext context, ShardState state, List<Integer> voterIds) {
    this.state = state;
    this.voterIds = voterIds;
    notices =
        ReplicaBatcher.ofNotices(
            context,
            ReplicaMethods.DELETE_REPLICAS,
            tombstones -> DeleteReplicasRequest.newBuilder().addAllTombstones(tombstones).build());
  }

  void sendTombstone(Topic topic) {
    TopicTombstone tombstone =
        TopicTombstone.newBuilder()
            .setTopicId(topic.getId().toKey())
            .setShardFirstEpoch(state.getGeneration().getFirstEpoch())
            .build();
    RangeId rangeId = topic.getId().getRangeId(0);
    Stream<Integer> topicBrokerIds =
        IntStream.range(0, Math.min(topic.getRangeCount(), RECIPIENT_COUNT))
            .mapToObj(topic::getRange)
            .flatMap(TombstoneSender::streamBrokerIds);
    int sentCount = 0;
    for (int brokerId : Stream.concat(topicBrokerIds, voterIds.stream()).distinct().toList()) {
      if (sentCount < RECIPIENT_COUNT && notices.addItem(brokerId, rangeId, tombstone)) {
        sentCount++;
      }
    }
  }

  private static Stream<Integer> streamBrokerIds(Range range) {
    return Stream.concat(
        Stream.of(range.getLeaderId()),
        range.findActiveSegment().stream()
            .flatMap(segment -> segment.getReplicasList().stream())
            .map(BrokerIdentity::getBrokerId));
  }
}
