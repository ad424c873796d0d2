package io.seglog.simulation.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The minority side of a partition must not exclude a broker that runs on the other side. */
class MinorityExclusionTest {
  private final ClusterFixture fixture = new ClusterFixture(5, settings -> settings);
  private final List<SimulatedBroker> brokers = List.copyOf(fixture.cluster.getBrokers());

  @Test
  void refusesExclusionOnTwoPartitionedBrokers() {
    requireRefusalInPartition();
  }

  @Test
  void refusesExclusionInEvenPartition() {
    fixture.decommissionBroker(brokers.get(2));

    requireRefusalInPartition();
  }

  @Test
  void excludesOneOfMostBrokersAfterShardsHaveReplacedThem() {
    List<SimulatedBroker> addedBrokers =
        List.of(fixture.cluster.addBroker(), fixture.cluster.addBroker());
    fixture.awaitHealth();
    for (SimulatedBroker broker :
        List.of(
            addedBrokers.getFirst(), addedBrokers.getLast(), brokers.get(3), brokers.getLast())) {
      broker.getMachine().cutPower();
      fixture.runSeconds(15 * 60);
    }

    assertThat(declareLastBrokerLost()).matches(Result::isSuccess);
  }

  /** Four of seven brokers move to the other side, slowly enough for the shard to replace each. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void refusesExclusionOnMinorityWhoseShardsHaveReplacedTarget() {
    var insideBrokers = new ArrayList<>(brokers);
    insideBrokers.addAll(List.of(fixture.cluster.addBroker(), fixture.cluster.addBroker()));
    fixture.awaitHealth();
    var outsideBrokers = new ArrayList<SimulatedBroker>();
    while (outsideBrokers.size() < insideBrokers.size()) {
      outsideBrokers.add(insideBrokers.removeLast());
      fixture.simulator.getNetwork().healPartitions();
      partitionBrokers(insideBrokers, outsideBrokers);
      fixture.runSeconds(15 * 60);
    }

    assertThat(declareLastBrokerLost()).matches(Result::isFailure);
  }

  private void partitionBrokers(
      List<SimulatedBroker> insideBrokers, List<SimulatedBroker> outsideBrokers) {
    for (SimulatedBroker inside : insideBrokers) {
      for (SimulatedBroker outside : outsideBrokers) {
        fixture.blockLink(inside, outside);
        fixture.blockLink(outside, inside);
      }
    }
  }

  private void requireRefusalInPartition() {
    partitionBrokers(brokers.subList(0, 2), brokers.subList(2, 5));
    fixture.runSeconds(30);

    assertThat(declareLastBrokerLost()).matches(Result::isFailure);
  }

  @Test
  void excludesOneOfThreeDeadBrokersOnceBrokerIsAdded() {
    brokers.subList(2, 5).forEach(broker -> broker.getMachine().killProcess());

    requireExclusionAfterAddingBroker();
  }

  /** With one added broker, the silent hosts could be the other half of a partition. */
  @Test
  void excludesOneOfThreeSilentHostsOnceTwoBrokersAreAdded() {
    brokers.subList(2, 5).forEach(broker -> broker.getMachine().cutPower());
    fixture.cluster.addBroker();

    requireExclusionAfterAddingBroker();
  }

  /** Each refusal takes 2 s, so the deadline of the command usually ends its last attempt. */
  @Test
  void advisesAddingBrokersIfHalfOfHostsAreSilent() {
    fixture.decommissionBroker(brokers.get(2));
    brokers.subList(3, 5).forEach(broker -> broker.getMachine().cutPower());
    fixture.runSeconds(30);

    for (int commandIndex = 0; commandIndex < 5; commandIndex++) {
      assertThat(declareLastBrokerLost().getFailure().getMessage()).contains("add brokers");
    }
  }

  private void requireExclusionAfterAddingBroker() {
    fixture.cluster.addBroker();
    fixture.runSeconds(30);

    assertThat(declareLastBrokerLost()).matches(Result::isSuccess);
  }

  /** The client tries each broker in turn. */
  private Result<ManageBrokerResponse> declareLastBrokerLost() {
    return fixture.simulator.awaitResult(callback ->
        fixture.admin.manageBroker(
            brokers.getLast().getId(), ManageBrokerRequest.Action.DECLARE_LOST, callback));
  }
}
