package io.seglog.simulation.guarantees;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.api.Test;
import java.util.Map;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.client.admin.TopicDescription;
import java.util.TreeMap;
import org.junit.jupiter.params.provider.ValueSource;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.runtime.simulated.SimulatedNetwork;
import io.seglog.simulation.cluster.SimulatedBroker;

import static io.seglog.simulation.guarantees.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

/** Leaders do not poll their shards, so they must learn of every change in another way. */
class IdleRangeTest {
  private final ClusterFixture fixture = new ClusterFixture(9, settings -> settings);

  @Test
  void quietAndSubscribedRangesCauseNoShardReads() {
    fixture.appendRecords(1);
    fixture.createTopic("unwritten");
    fixture.startConsumer("unwritten", ConsumerConfig.DEFAULT, new TreeMap<>());
    fixture.runSeconds(130);
    long readCount = fixture.sumCounter("shard_reads");

    fixture.runSeconds(130);

    assertThat(fixture.sumCounter("shard_reads")).isEqualTo(readCount);
  }

  @ParameterizedTest(name = "shardLeaderFails={0}")
  @ValueSource(booleans = {false, true})
  void leaderAppliesChangeWhoseNoticeWasLost(boolean shardLeaderFails) {
    TopicInfo topic = createTopicOffShardLeader();
    SimulatedBroker shardLeader = fixture.cluster.findBroker(fixture.getShard(0).getLeaderId()).orElseThrow();
    SimulatedBroker leader = fixture.cluster.findBroker(topic.getRoutes(0).getLeaderId()).orElseThrow();
    fixture.sendRecord(topic.getName());
    fixture.runSeconds(20);
    String source = shardLeader.getMachine().getHostName();
    SimulatedNetwork network = fixture.simulator.getNetwork();
    network.blockLink(source, leader.getMachine().getHostName());

    fixture.<TopicInfo>requireSuccess(callback -> fixture.admin.alterTopic(topic.getName(), 0, Map.of("segment.ms", "1000"), Set.of(), callback));
    network.resetConnections(source, 1.0);
    fixture.runSeconds(10);
    if (shardLeaderFails) {
      shardLeader.getMachine().cutPower();
    }
    network.unblockLink(source, leader.getMachine().getHostName());
    fixture.runSeconds(shardLeaderFails ? 120 : 10);

    assertThat(fixture.<TopicDescription>requireSuccess(callback -> fixture.admin.describeTopic(topic.getName(), callback)).ranges().getFirst().segments())
        .singleElement().matches(SegmentInfo::hasEndOffset);
  }

  /** The shard leader holds no replica, so that its faults roll no segment. */
  private TopicInfo createTopicOffShardLeader() {
    int shardLeaderId = fixture.getShard(0).getLeaderId();
    for (int index = 0; ; index++) {
      String name = index + "-topic";
      fixture.createTopic(name);
      fixture.sendRecord(name);
      fixture.awaitAppends();
      TopicInfo topic = fixture.requireSuccess(callback -> fixture.admin.lookupTopic(name, callback));
      Route route = topic.getRoutes(0);
      if (route.getLeaderId() != shardLeaderId && !route.getFollowerIdsList().contains(shardLeaderId)) {
        return topic;
      }
      assertThat(index).isLessThan(100);
    }
  }
}
