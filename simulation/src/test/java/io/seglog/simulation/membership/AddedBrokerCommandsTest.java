package io.seglog.simulation.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Membership;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerStatus;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ManageBrokerRequest.Action;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A broker that has not heard of an added one must not report it as unknown. */
class AddedBrokerCommandsTest {
  private static final int UNUSED_BROKER_ID = 99;

  private final ClusterFixture fixture = new ClusterFixture(5, settings -> settings);
  private final List<SimulatedBroker> brokers = List.copyOf(fixture.cluster.getBrokers());

  @ParameterizedTest
  @EnumSource(names = {"ACTIVATE", "DRAIN", "DECOMMISSION"})
  void managesBrokerDirectlyAfterItsJoin(Action action) {
    int brokerId = addBroker().getId();

    assertThat(manageBroker(brokerId, action)).matches(Result::isSuccess);
  }

  @Test
  void reportsBrokerAsRunningDirectlyAfterItsJoin() {
    int brokerId = addBroker().getId();

    assertThat(manageBroker(brokerId, Action.DECLARE_LOST).getFailure().getMessage())
        .contains("is running");
  }

  @Test
  void activatesBrokerAlthoughFirstAttemptReachesCutOffBroker() {
    int brokerId = addBrokerDuringPartition().getId();

    assertThat(manageBroker(brokerId, Action.ACTIVATE)).matches(Result::isSuccess);
  }

  @Test
  void reportsStatusDirectlyAfterJoin() {
    int brokerId = addBroker().getId();

    assertThat(getStatus(brokerId)).matches(Result::isSuccess);
  }

  @Test
  void reportsUnusedIdAsUnknownWhileMinorityIsSilent() {
    brokers.subList(3, 5).forEach(broker -> broker.getMachine().cutPower());

    assertThat(manageBroker(UNUSED_BROKER_ID, Action.DRAIN))
        .matches(result -> result.hasErrorCode(ErrorCode.UNKNOWN_BROKER));
    assertThat(getStatus(UNUSED_BROKER_ID))
        .matches(result -> result.hasErrorCode(ErrorCode.UNKNOWN_BROKER));
  }

  /** The silent majority may be the other side of a partition, where the broker has joined. */
  @Test
  void refusesRetryablyWhileMajorityIsSilent() {
    brokers.subList(2, 5).forEach(broker -> broker.getMachine().cutPower());
    fixture.runSeconds(30);

    assertThat(manageBroker(UNUSED_BROKER_ID, Action.DRAIN).getFailure())
        .matches(Failures::isRetryable);
  }

  /** A new broker may have joined with the removed id among the silent majority. */
  @Test
  void refusesRepeatedRemovalRetryablyWhileMajorityIsSilent() {
    SimulatedBroker removed = fixture.cluster.addBroker();
    fixture.awaitHealth();
    fixture.decommissionBroker(removed);
    fixture.runSeconds(10);
    assertThat(manageBroker(removed.getId(), Action.DECOMMISSION)).matches(Result::isSuccess);
    brokers.subList(2, 5).forEach(broker -> broker.getMachine().cutPower());
    fixture.runSeconds(30);

    assertThat(manageBroker(removed.getId(), Action.DECOMMISSION))
        .matches(result -> result.isFailure() && Failures.isRetryable(result.getFailure()));
  }

  /** Adds a broker while the one that serves the client is cut off, and ends that partition. */
  private SimulatedBroker addBroker() {
    SimulatedBroker added = addBrokerDuringPartition();
    fixture.simulator.getNetwork().healPartitions();
    return added;
  }

  private SimulatedBroker addBrokerDuringPartition() {
    int servingId =
        fixture
            .<DescribeClusterResponse>requireSuccess(fixture.admin::describeCluster)
            .getBrokerId();
    SimulatedBroker serving = fixture.cluster.findBroker(servingId).orElseThrow();
    SimulatedBroker added = fixture.cluster.addBroker();
    for (SimulatedBroker other : fixture.cluster.getBrokers()) {
      if (!other.equals(serving)) {
        fixture.blockLink(serving, other);
        fixture.blockLink(other, serving);
      }
    }
    while (added.findMembership().filter(Membership::isReady).isEmpty()) {
      fixture.simulator.runFor(Duration.ofMillis(10));
    }
    fixture.simulator.runFor(Duration.ofMillis(100));
    assertThat(serving.findMembership().orElseThrow().findMember(added.getId())).isNull();
    return added;
  }

  private Result<ManageBrokerResponse> manageBroker(int brokerId, Action action) {
    return fixture.simulator.awaitResult(
        callback -> fixture.admin.manageBroker(brokerId, action, callback));
  }

  private Result<BrokerStatus> getStatus(int brokerId) {
    return fixture.simulator.awaitResult(
        callback -> fixture.admin.getBrokerStatus(brokerId, callback));
  }
}
