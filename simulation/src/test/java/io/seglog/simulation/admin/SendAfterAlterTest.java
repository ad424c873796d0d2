package io.seglog.simulation.admin;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.Clock;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A record that is sent after an acknowledged alter is checked against the new config. */
class SendAfterAlterTest {
  private static final int ROUND_COUNT = 20;

  @Test
  void acceptsRecordOneSecondAfterLimitIsRaised() {
    assertThat(sendAfterRaisingLimit(/* delaySeconds= */ 1)).isEmpty();
  }

  @Test
  void acceptsRecordImmediatelyAfterLimitIsRaised() {
    assertThat(sendAfterRaisingLimit(/* delaySeconds= */ 0)).isEmpty();
  }

  @Test
  void refusesRecordAfterLimitIsLoweredWhileShardLeaderHasNoLinkToRangeLeader() {
    ClusterFixture fixture = createWithSeparateLeaders();
    SimulatedBroker shardLeader =
        fixture.cluster.findBroker(fixture.getShard(0).getLeaderId()).orElseThrow();
    fixture.blockLink(shardLeader, fixture.listActiveReplicas().getFirst());

    setMaxMessageBytes(fixture, ClusterFixture.RECORD_BYTES / 2);
    fixture.sendRecord(TOPIC);
    fixture.awaitAppends();

    assertThat(fixture.appendFailures)
        .extracting(Failure::getCode)
        .containsExactly(ErrorCode.BATCH_TOO_LARGE);
  }

  @Test
  void acknowledgesLoweredLimitOnlyOnceCutOffRangeLeaderHasIt() {
    ClusterFixture fixture = createWithSeparateLeaders();
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    Map<Boolean, List<String>> hostsBySide =
        fixture.cluster.getBrokers().stream()
            .collect(
                Collectors.partitioningBy(
                    replicas::contains,
                    Collectors.mapping(
                        broker -> broker.getMachine().getHostName(), Collectors.toList())));
    fixture.simulator.getNetwork().partitionHosts(hostsBySide.get(true), hostsBySide.get(false));
    fixture.runSeconds(10);
    var results = new ArrayList<Result<TopicInfo>>();

    fixture.admin.alterTopic(TOPIC, 0, Map.of("max.message.bytes", "100"), Set.of(), results::add);
    fixture.runSeconds(3);
    assertThat(results).noneMatch(Result::isSuccess);

    fixture.simulator.getNetwork().healPartitions();
    fixture.waitUntil(() -> !results.isEmpty());
    assertThat(results).singleElement().matches(Result::isSuccess);
    fixture.sendRecord(TOPIC);
    fixture.awaitAppends();

    assertThat(fixture.appendFailures).as("refusals by the new limit").isNotEmpty();
  }

  @Test
  void acknowledgesAlterWithinKafkaTimeoutAfterLinkIsCut() {
    ClusterFixture fixture = createWithSeparateLeaders();
    fixture.blockLink(
        fixture.cluster.findBroker(fixture.getShard(0).getLeaderId()).orElseThrow(),
        fixture.listActiveReplicas().getFirst());
    Clock clock = fixture.client.getEnvironment().clock();
    long startNanos = clock.getNanoTime();

    setMaxMessageBytes(fixture, ClusterFixture.RECORD_BYTES / 2);

    assertThat(Duration.ofNanos(clock.getNanoTime() - startNanos))
        .isLessThan(Duration.ofMillis(4500));
  }

  @Test
  void acknowledgesAlterOnlyAfterSuspectedLeaderHasResumed() {
    ClusterFixture fixture = createWithSeparateLeaders();
    List<SimulatedBroker> pausedBrokers = fixture.listActiveReplicas().subList(0, 2);
    var membership =
        fixture
            .cluster
            .findBroker(fixture.getShard(0).getLeaderId())
            .orElseThrow()
            .findInstance()
            .orElseThrow()
            .controlLoop()
            .membership();
    ClusterFixture.setPaused(pausedBrokers, true);
    while (membership.findMember(pausedBrokers.getFirst().getId()).liveness() == Liveness.ALIVE) {
      fixture.simulator.runFor(Duration.ofMillis(10));
    }
    var results = new ArrayList<Result<TopicInfo>>();

    fixture.admin.alterTopic(TOPIC, 0, Map.of("max.message.bytes", "100"), Set.of(), results::add);
    fixture.simulator.runFor(Duration.ofMillis(200));
    assertThat(results).isEmpty();

    ClusterFixture.setPaused(pausedBrokers, false);
    fixture.runSeconds(3);
    assertThat(results).singleElement().matches(Result::isSuccess);
  }

  @Test
  void acknowledgesRetentionChangeWhileRangeLeaderIsDown() {
    ClusterFixture fixture = createWithSeparateLeaders();
    fixture.listActiveReplicas().subList(0, 2).forEach(broker -> broker.getMachine().cutPower());

    setConfig(fixture, "retention.ms", 60_000);
  }

  @Test
  void acknowledgesRetentionChangeWhileRangeLeaderIsDownAndFollowerHasRestarted() {
    setConfig(createWithDeadLeaderAndRestartedFollower(), "retention.ms", 60_000);
  }

  /** The recovery needs that leader, and keeps what it has appended under the old limit. */
  @Test
  void acknowledgesLoweredLimitAfterFollowerRestartOnceRangeLeaderReturns() {
    ClusterFixture fixture = createWithDeadLeaderAndRestartedFollower();
    var results = new ArrayList<Result<TopicInfo>>();

    fixture.admin.alterTopic(TOPIC, 0, Map.of("max.message.bytes", "100"), Set.of(), results::add);
    fixture.runSeconds(3);
    assertThat(results).isEmpty();

    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    fixture.waitUntil(() -> !results.isEmpty());
    assertThat(results).singleElement().matches(Result::isSuccess);
    fixture.sendRecord(TOPIC);
    fixture.awaitAppends();

    assertThat(fixture.appendFailures)
        .extracting(Failure::getCode)
        .containsExactly(ErrorCode.BATCH_TOO_LARGE);
  }

  @Test
  void acknowledgesLoweredLimitOnceSegmentOfDeadLeaderIsRecovered() {
    ClusterFixture fixture = createWithSeparateLeaders();
    fixture.listActiveReplicas().getFirst().getMachine().cutPower();

    setMaxMessageBytes(fixture, ClusterFixture.RECORD_BYTES / 2);
  }

  private static ClusterFixture createWithDeadLeaderAndRestartedFollower() {
    ClusterFixture fixture = createWithSeparateLeaders();
    List<SimulatedBroker> failedBrokers = fixture.listActiveReplicas().subList(0, 2);
    failedBrokers.forEach(broker -> broker.getMachine().killProcess());
    failedBrokers.getLast().startIfStopped();
    fixture.runSeconds(20);
    return fixture;
  }

  private static ClusterFixture createWithSeparateLeaders() {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(1);
    assertThat(fixture.listActiveReplicas().getFirst().getId())
        .isNotEqualTo(fixture.getShard(0).getLeaderId());
    return fixture;
  }

  private static List<Failure> sendAfterRaisingLimit(int delaySeconds) {
    var fixture = new ClusterFixture(6, settings -> settings);
    fixture.simulator.getNetwork().setLatency(Duration.ofMillis(2), Duration.ofMillis(2));
    fixture.appendRecords(1);
    for (int round = 0; round < ROUND_COUNT; round++) {
      setMaxMessageBytes(fixture, ClusterFixture.RECORD_BYTES / 2);
      fixture.runSeconds(1);
      setMaxMessageBytes(fixture, ClusterFixture.RECORD_BYTES * 2);
      fixture.runSeconds(delaySeconds);
      fixture.sendRecord(TOPIC);
      fixture.awaitAppends();
    }
    return fixture.appendFailures;
  }

  private static void setMaxMessageBytes(ClusterFixture fixture, int sizeBytes) {
    setConfig(fixture, "max.message.bytes", sizeBytes);
  }

  private static void setConfig(ClusterFixture fixture, String key, int value) {
    Map<String, String> config = Map.of(key, String.valueOf(value));
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.alterTopic(TOPIC, 0, config, Set.of(), callback));
  }
}
