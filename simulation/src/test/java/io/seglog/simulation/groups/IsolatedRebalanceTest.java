package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Joins during and after the isolation of a coordinator. */
class IsolatedRebalanceTest {
  private static final String TOPIC = "clicks";
  private static final int SESSION_TIMEOUT_SECONDS = 45;

  private final GroupCluster cluster =
      new GroupCluster(Long.getLong("simulation.seed", 1), 3, "64MiB");

  private final ClassicMember firstMember = startFirstMember();

  @Test
  void failsPendingJoinOnceCoordinatorIsIsolated() {
    ClassicMember member = startJoin();

    killOtherBrokers();
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(member.client.hasResponse()).isTrue();
    assertThat(((JoinGroupResponseData) member.client.awaitResponse().orElseThrow()).errorCode())
        .isEqualTo(Errors.NOT_COORDINATOR.code());
  }

  /** librdkafka and KafkaJS give up their member id while their heartbeats are refused. */
  @ParameterizedTest
  @CsvSource({"30, false", "55, false", "30, true", "55, true"})
  void awaitsFormerMemberIdOnlyForItsOriginalSession(int outageSeconds, boolean retriesCommit) {
    List<SimulatedBroker> others = killOtherBrokers();
    cluster.simulator.runFor(Duration.ofSeconds(outageSeconds));
    others.forEach(SimulatedBroker::restartProcess);
    cluster.runUntil(() -> others.stream().allMatch(SimulatedBroker::isReady));
    cluster.simulator.runFor(Duration.ofSeconds(3));
    if (retriesCommit) {
      assertThat(firstMember.commitOffset(TOPIC, 0)).isEqualTo(Errors.NONE);
    }

    ClassicMember member = startJoin();
    cluster.simulator.runFor(
        Duration.ofSeconds(Math.max(0, SESSION_TIMEOUT_SECONDS - outageSeconds) + 5));

    assertThat(member.client.hasResponse()).isTrue();
    member.awaitJoin();
  }

  private ClassicMember startFirstMember() {
    cluster.createTopic(TOPIC, 1);
    ClassicMember member = startJoin();
    member.awaitJoin();
    member.syncGroup(ClassicMember.encodeAssignment(TOPIC, 1));
    return member;
  }

  private ClassicMember startJoin() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.client.sendRequest(
        member.createJoin().setSessionTimeoutMs(1000 * SESSION_TIMEOUT_SECONDS), 5);
    return member;
  }

  private List<SimulatedBroker> killOtherBrokers() {
    SimulatedBroker coordinator = cluster.getCoordinator();
    List<SimulatedBroker> others =
        cluster.brokers.getBrokers().stream()
            .filter(broker -> !broker.equals(coordinator))
            .toList();
    others.forEach(broker -> broker.getMachine().killProcess());
    return others;
  }
}
