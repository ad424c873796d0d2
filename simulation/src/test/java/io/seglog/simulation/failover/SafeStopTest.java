package io.seglog.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientContext;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.Problem;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five brokers have one shard with three voters. */
class SafeStopTest {
  private final ClusterFixture fixture = new ClusterFixture(5, 1, UnaryOperator.identity());

  /** The leader is first. */
  private List<SimulatedBroker> voters;

  private List<SimulatedBroker> others;

  @BeforeEach
  void findVoters() {
    fixture.awaitHealth();
    assertThat(fixture.getHealth().getStopBlockersMap()).isEmpty();
    var shard = fixture.getShard(0);
    voters =
        fixture.cluster.getBrokers().stream()
            .filter(broker -> shard.getVoterIdsList().contains(broker.getId()))
            .sorted(Comparator.comparing(broker -> broker.getId() != shard.getLeaderId()))
            .toList();
    others =
        fixture.cluster.getBrokers().stream().filter(broker -> !voters.contains(broker)).toList();
  }

  @Test
  void blocksStopBesideStoppingVoter() {
    voters
        .getLast()
        .findInstance()
        .ifPresent(broker ->
            broker
                .getEventLoop()
                .execute(
                    () -> broker.controlLoop().membership().applyLocalState(BrokerState.STOPPING)));
    fixture.runSeconds(1);

    assertThat(getHealth().getStopBlockersMap())
        .containsKeys(voters.get(0).getId(), voters.get(1).getId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blocksStopOfLeaderWhoseFollowersCannotCallEachOther(boolean keepsGossip) {
    String firstHost = voters.get(1).getMachine().getHostName();
    String secondHost = voters.get(2).getMachine().getHostName();
    if (keepsGossip) {
      fixture.simulator.getNetwork().blockListeningPorts(firstHost, secondHost);
      fixture.simulator.getNetwork().blockListeningPorts(secondHost, firstHost);
    } else {
      fixture.simulator.getNetwork().partitionHosts(List.of(firstHost), List.of(secondHost));
    }
    fixture.runSeconds(40);

    ClusterHealth health = getHealth();
    assertThat(health.getStopBlockersMap()).containsOnlyKeys(voters.getFirst().getId());
    assertThat(health.getProblemsList())
        .map(Problem::getDescription)
        .anyMatch(text -> text.contains(voters.get(1).getId() + " to " + voters.get(2).getId()));

    fixture.simulator.getNetwork().healPartitions();
    fixture.awaitHealth();
  }

  @Test
  void blocksStopBesideIdleVoterWithoutDiskSpace() {
    voters.getLast().getMachine().getDisk().limitFreeBytes(0);
    fixture.runSeconds(5);

    assertThat(getHealth().getStopBlockersMap())
        .containsKeys(voters.get(0).getId(), voters.get(1).getId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void excludesOneOfTwoVotersThatAreDeclaredLostTogether(boolean usesOneBroker) {
    List<SimulatedBroker> stopped = voters.subList(1, 3);
    stopped.forEach(broker -> broker.getMachine().cutPower());
    fixture.runSeconds(15);
    var results = new ArrayList<Result<?>>();

    for (int index = 0; index < 2; index++) {
      createAdmin(others.get(usesOneBroker ? 0 : index))
          .manageBroker(
              ManageBrokerRequest.newBuilder()
                  .setBrokerId(stopped.get(index).getId())
                  .setAction(ManageBrokerRequest.Action.DECLARE_LOST)
                  .build(),
              results::add);
    }
    fixture.waitUntil(() -> results.size() == 2);

    assertThat(results)
        .filteredOn(Result::isFailure)
        .singleElement()
        .matches(result -> result.getFailure().getMessage().contains("last chance of a quorum"));
    fixture.runSeconds(5);
    var membership = others.getFirst().findMembership().orElseThrow();
    stopped.stream()
        .filter(broker -> !membership.isLost(membership.findMember(broker.getId()).identity()))
        .forEach(SimulatedBroker::startIfStopped);
    fixture.createTopic("later");
  }

  private ClusterHealth getHealth() {
    return fixture.requireSuccess(createAdmin(others.getFirst())::getClusterHealth);
  }

  private AdminCore createAdmin(SimulatedBroker broker) {
    Endpoint endpoint =
        Endpoint.ofControlLoop(broker.findInstance().orElseThrow().context().info());
    return new AdminCore(
        new ClientContext(
            fixture.client.getEnvironment(), ClientConfig.of(List.of(endpoint.address()))));
  }
}
