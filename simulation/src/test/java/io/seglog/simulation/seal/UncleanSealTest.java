package io.seglog.simulation.seal;

import static io.seglog.simulation.fixture.ClusterFixture.ALL_REPLICAS_COMPLETE;
import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UncleanSealTest {
  private static final TopicRange RANGE = new TopicRange(TOPIC, 0);

  private final ClusterFixture fixture = new ClusterFixture(9, settings -> settings);

  /** Two empty disks must not seal a segment short without an operator's decision. */
  @Test
  void waitsForOperatorAfterTwoReplicasAreLostAndRecordsTheSeal() {
    fixture.appendRecords(5);
    fixture.runSeconds(1);
    List<SimulatedBroker> lostReplicas = fixture.listActiveReplicas().subList(0, 2);
    lostReplicas.forEach(SimulatedBroker::wipeDisk);
    lostReplicas.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(5);

    fixture.sendRecord(TOPIC);
    fixture.awaitAppends();
    assertThat(fixture.appendFailures).singleElement().matches(Failures::isRetryable);
    assertThat(fixture.getHealth().getProblemsList())
        .anyMatch(problem -> problem.getUnavailable() && problem.getRemedy().contains("seal"));

    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));

    assertThat(fixture.listSegments().getFirst().getUnclean()).isTrue();
    fixture.appendFailures.clear();
    fixture.appendRecords(5);
    fixture.verifyRecords(TOPIC);
    fixture.waitUntil(
        () -> fixture.listSegments().getFirst().getCompleteReplicaMask() == ALL_REPLICAS_COMPLETE);
  }

  @Test
  void repeatsSuccessOfAppliedSealAfterSuccessorHasOpened() {
    fixture.appendRecords(5);
    fixture.runSeconds(1);
    List<SimulatedBroker> lostReplicas = fixture.listActiveReplicas().subList(0, 2);
    lostReplicas.forEach(SimulatedBroker::wipeDisk);
    lostReplicas.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(25);
    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));
    fixture.appendRecords(5);

    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));

    assertThat(fixture.listSegments()).filteredOn(SegmentInfo::getUnclean).hasSize(1);
    fixture.verifyRecords(TOPIC);
  }

  /** Their brokers may be lost, which the broker that got the request need not know yet. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsNoSuccessWhileAllHoldersOfSealedSegmentAreDown(boolean hasUncleanSegment) {
    var setup = ClusterFixture.createWithVotingReplicas(5, count -> count == 0);
    List<SimulatedBroker> holders = setup.listActiveReplicas();
    holders.forEach(holder ->
        setup.cluster.getOperator().startAction(holder, ManageBrokerRequest.Action.DRAIN));
    setup.runSeconds(30);
    if (hasUncleanSegment) {
      setup.appendRecords(1);
      setup.runSeconds(1);
      List<SimulatedBroker> lostReplicas = setup.listActiveReplicas().subList(0, 2);
      lostReplicas.forEach(SimulatedBroker::wipeDisk);
      lostReplicas.forEach(SimulatedBroker::startIfStopped);
      setup.runSeconds(25);
      setup.<Empty>requireSuccess(callback -> setup.admin.sealUncleanly(RANGE, callback));
      setup.appendRecords(1);
    }
    holders.forEach(holder -> holder.getMachine().killProcess());

    Result<Empty> result =
        setup.simulator.awaitResult(callback -> setup.admin.sealUncleanly(RANGE, callback));

    assertThat(result.isFailure()).isTrue();
    assertThat(result.getFailure().getMessage()).contains("no complete replica");
    holders.forEach(SimulatedBroker::startIfStopped);
    setup.<Empty>requireSuccess(callback -> setup.admin.sealUncleanly(RANGE, callback));
    setup.verifyRecords(TOPIC);
  }

  @Test
  void reportsRestartedSurvivorOfActiveSegmentAsUnsafeToStop() {
    fixture.appendRecords(2);
    fixture.runSeconds(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    replicas.subList(0, 2).forEach(SimulatedBroker::wipeDisk);
    replicas.subList(0, 2).forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(120);

    replicas.getLast().restartProcess();
    fixture.runSeconds(60);

    assertThat(fixture.getHealth().getStopBlockersMap()).containsKey(replicas.getLast().getId());
  }

  @Test
  void describesAndRepairsTheEmptySegmentOfAnUncleanSealAtOffsetZero() {
    fixture.appendRecords(1);
    List<BrokerIdentity> oldDisks = fixture.listSegments().getLast().getReplicasList();
    for (SimulatedBroker replica : fixture.listActiveReplicas()) {
      replica.wipeDisk();
      replica.startIfStopped();
    }
    fixture.runSeconds(5);

    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));

    assertThat(fixture.listSegments())
        .filteredOn(SegmentInfo::getUnclean)
        .extracting(SegmentInfo::getEndOffset)
        .containsExactly(0L);
    for (BrokerIdentity disk : oldDisks) {
      var request =
          ManageBrokerRequest.newBuilder()
              .setAction(ManageBrokerRequest.Action.DECLARE_LOST)
              .setBrokerId(disk.getBrokerId())
              .setStorageId(disk.getStorageId())
              .build();
      fixture.waitUntil(() ->
          fixture
              .simulator
              .<Result<ManageBrokerResponse>>awaitResult(
                  callback -> fixture.admin.manageBroker(request, callback))
              .isSuccess());
    }
    fixture.awaitHealth();
  }

  @Test
  void losesNothingWhenOperatorSealsHealthyRange() {
    fixture.appendRecords(5);

    var _ =
        fixture.simulator.<Result<Empty>>awaitResult(
            callback -> fixture.admin.sealUncleanly(RANGE, callback));

    fixture.appendRecords(5);
    assertThat(fixture.listSegments()).noneMatch(SegmentInfo::getUnclean);
    fixture.verifyRecords(TOPIC);
  }
}
