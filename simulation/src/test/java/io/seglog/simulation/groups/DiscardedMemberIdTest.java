package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Java 2.2 and kafka-python 2.0 discard their member id if a commit reports a rebalance. */
class DiscardedMemberIdTest {
  private static final String TOPIC = "clicks";
  private static final int KAFKA_PYTHON_JOIN_VERSION = 2;

  private final GroupCluster cluster = new GroupCluster(1, 9, "64MiB");

  @Test
  void completesRebalanceAtTimeoutOfDiscardedMemberId() {
    ClassicMember member = startMemberAndStopShard();

    assertThat(member.commitOffset(TOPIC, 0)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    member.memberId = "";
    member.client.sendRequest(member.createJoin(), KAFKA_PYTHON_JOIN_VERSION);
    cluster.simulator.runFor(Duration.ofSeconds(61));

    assertThat(member.client.hasResponse()).as("the join has a response").isTrue();
  }

  @Test
  void keepsRefusedMemberWhenCurrentClientJoins() {
    ClassicMember member = startMemberAndStopShard();
    assertThat(member.commitOffset(TOPIC, 0)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

    var _ = new ClassicMember(cluster, "unnamed", TOPIC);

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"billing", "billing-1"})
  void keepsRefusedMemberWhenOlderClientJoins(String clientId) {
    int shardId = cluster.createTopic(TOPIC, 1).getShardId();
    ClassicMember member = createUnjoinedMember("billing-1");
    member.memberId =
        ((JoinGroupResponseData) member.client.callApi(member.createJoin(), 5)).memberId();
    member.takeRanges(TOPIC, 1);
    stopShard(member, shardId);
    assertThat(member.commitOffset(TOPIC, 0)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

    ClassicMember other = createUnjoinedMember(clientId);
    other.client.sendRequest(other.createJoin(), KAFKA_PYTHON_JOIN_VERSION);
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  private ClassicMember createUnjoinedMember(String clientId) {
    var member = new ClassicMember(cluster, "unnamed", TOPIC, /* instanceId= */ "");
    member.instanceId = null;
    member.client.setClientId(clientId);
    return member;
  }

  private ClassicMember startMemberAndStopShard() {
    int shardId = cluster.createTopic(TOPIC, 1).getShardId();
    var member = new ClassicMember(cluster, "unnamed", TOPIC);
    member.takeRanges(TOPIC, 1);
    stopShard(member, shardId);
    return member;
  }

  /** Without a commit, the outage would cause no rebalance. */
  private void stopShard(ClassicMember member, int shardId) {
    assertThat(member.commitOffset(TOPIC, 0)).isEqualTo(Errors.NONE);
    int coordinatorId = cluster.getCoordinator().getId();
    cluster
        .getControlLoop()
        .membership()
        .getShardMap()
        .listShards()
        .get(shardId)
        .getVoterIdsList()
        .stream()
        .filter(id -> id != coordinatorId)
        .limit(3)
        .forEach(id -> cluster.brokers.findBroker(id).orElseThrow().getMachine().killProcess());
    cluster.simulator.runFor(Duration.ofSeconds(20));
  }
}
