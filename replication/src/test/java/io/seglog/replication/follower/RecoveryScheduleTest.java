package io.seglog.replication.follower;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.fairness.BrokerTenants;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.peer.TopicLog;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RecoveryScheduleTest {
  private static final int RANGE_COUNT = 200;

  private final TestCluster cluster = new TestCluster(3);
  private final PeerContext context =
      PeerContext.create(
          cluster.getBroker(1).getContext(),
          new BrokerTenants(0),
          new TopicLog(
              cluster.getBroker(1).getContext(),
              cluster.getBroker(1).getMachine().getProcess(),
              cluster.getBroker(1).getDisk()));

  @Test
  void removesWaitingReplicasWhoseSoleMarkHasChanged() {
    var startedIds = new ArrayList<SegmentId>();
    var schedule = new RecoverySchedule(context, startedIds::add);
    context
        .ticker()
        .addTask(() -> {
          schedule.onTick();
          return true;
        });
    context.ticker().requestTick();
    TopicId topicId = cluster.getShard().createTopic(RANGE_COUNT);
    List<FollowerReplica> replicas =
        IntStream.range(0, RANGE_COUNT)
            .mapToObj(index -> createFencedSoleReplica(new SegmentId(topicId.getRangeId(index), 1)))
            .toList();
    replicas.forEach(schedule::addDelayedReplica);
    cluster.runUntil(() -> !startedIds.isEmpty());
    assertThat(startedIds).as("the others wait in the sorted set").hasSizeLessThan(RANGE_COUNT / 2);

    replicas.forEach(replica -> replica.sole = false);
    replicas.forEach(schedule::removeReplica);
    startedIds.clear();
    cluster.runForMillis(5000);

    assertThat(startedIds).isEmpty();
  }

  @SuppressWarnings("NullAway") // A fenced replica uses only the broker id of its stream.
  private FollowerReplica createFencedSoleReplica(SegmentId segmentId) {
    var segment = SegmentInfo.newBuilder().setEpoch(segmentId.epoch());
    for (TestBroker broker : cluster.listBrokers()) {
      segment.addReplicas(broker.getContext().identity());
    }
    var replica =
        new FollowerReplica(
            RangeState.newBuilder().setActiveSegment(segment).build(),
            context.loop().store().createSegment(segmentId, 0),
            new LeaderStream(context, null, null, null, segment.getReplicas(0), 0),
            0,
            context.ticker());
    replica.fenced = true;
    replica.sole = true;
    return replica;
  }
}
