package io.seglog.metadata.leader;

import static io.seglog.metadata.TestOperations.assertFailure;
import static io.seglog.metadata.TestOperations.buildAlter;
import static io.seglog.metadata.TestOperations.buildDelete;
import static io.seglog.metadata.TestOperations.buildGetRange;
import static io.seglog.metadata.TestOperations.buildSeal;
import static io.seglog.metadata.TestOperations.buildSealAndOpen;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.MetadataCluster;
import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.TestBroker;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.Seal;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.UpdateReplica;
import io.seglog.runtime.config.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardLeaderTest {
  private final MetadataCluster cluster = new MetadataCluster(6, 1);
  private final List<TestBroker> replicas = cluster.listNonLeaders().subList(0, 3);
  private final TopicId topicId = cluster.createTopic("t", 12);
  private final RangeId rangeId = topicId.getRangeId(0);
  private final SegmentId firstSegmentId = new SegmentId(rangeId, 1);

  @Test
  void keepsSegmentWhenClockOfShardLeaderJumpsBeyondRetention() {
    cluster.rollRange(rangeId, 0, null, replicas);
    cluster.rollRange(rangeId, 1, buildSeal(5), replicas);

    cluster.getShardLeader().machine.shiftWallClock(Duration.ofDays(30));
    cluster.runForSeconds(90);

    assertThat(replicas).allMatch(replica -> replica.deletedSegments.isEmpty());
  }

  @Test
  void keepsSegmentThatWasSealedWhileClockOfShardLeaderWasBehind() {
    cluster.getShardLeader().machine.shiftWallClock(Duration.ofDays(-30));
    cluster.runForSeconds(90);
    cluster.rollRange(rangeId, 0, null, replicas);
    cluster.rollRange(rangeId, 1, buildSeal(5), replicas);

    cluster.getShardLeader().machine.killProcess();
    cluster.runForSeconds(20);

    assertThat(replicas).allMatch(replica -> replica.deletedSegments.isEmpty());
  }

  @Test
  void refusesRangesBeyondTheShareOfStateMemory() {
    var smallCluster =
        new MetadataCluster(
            1, 3, 4, Settings.DEFAULTS.withValue(MetadataSettings.STATE_BYTES, "1MiB"));

    assertThat(
            smallCluster
                .executeOperation(smallCluster.generateCreate("large", 4000))
                .getFailure()
                .getMessage())
        .contains("metadata.state.bytes");
    assertThat(
            smallCluster.executeOperation(smallCluster.generateCreate("small", 2000)).isSuccess())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stopsOnlyItsReplicaAfterException(boolean inRequest) {
    cluster.rollRange(rangeId, 0, null, replicas);
    TestBroker leader = cluster.getShardLeader();
    leader.failsMemberQueries = true;

    if (inRequest) {
      cluster.rollRange(rangeId, 1, buildSeal(5), replicas);
    } else {
      // The change of membership starts a scan in the next maintenance tick.
      replicas.getLast().machine.killProcess();
    }
    cluster.runForSeconds(20);

    assertThat(cluster.sumMetric("shard_replica_failures")).isOne();
    assertThat(leader.machine.isProcessRunning()).isTrue();
    assertThat(cluster.executeOperation(leader, Operations.createLookup("t")))
        .matches(Result::isSuccess);
  }

  @Test
  void spreadsRangeLeadersEvenly() {
    assertThat(listLeaderIds()).containsExactlyInAnyOrder(0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5);
  }

  @Test
  void movesOnlyIdleRangesOffBrokerThatRequesterCannotReach() {
    cluster.rollRange(rangeId, 0, null, replicas);
    int unreachableId = replicas.getFirst().getBrokerId();
    var lookup = LookupTopic.newBuilder().setName("t").addUnreachableBrokerIds(unreachableId);

    TopicInfo topic =
        cluster
            .executeOperation(Operation.newBuilder().setLookupTopic(lookup).build())
            .getValue()
            .getTopic();

    assertThat(topic.getRoutesList())
        .extracting(Route::getLeaderId)
        .startsWith(unreachableId)
        .containsOnlyOnce(unreachableId);
    cluster.runForSeconds(1);
    assertThat(replicas.getFirst().changedRanges).isNotEmpty().doesNotContain(rangeId);
  }

  @Test
  void movesNoFurtherRangeOffBrokerThatAnswersUntilReportsPersist() {
    int reportedId = listLeaderIds().getFirst();
    var lookup = LookupTopic.newBuilder().setName("t").addUnreachableBrokerIds(reportedId);
    cluster.executeOperation(Operation.newBuilder().setLookupTopic(lookup).build());
    cluster.createTopic("other", 12);
    Operation report = Operation.newBuilder().setLookupTopic(lookup.setName("other")).build();
    var keptRanges = new ArrayList<Boolean>();

    for (int second = 1; second <= 4; second++) {
      cluster.runForSeconds(1);
      keptRanges.add(
          cluster.executeOperation(report).getValue().getTopic().getRoutesList().stream()
              .anyMatch(route -> route.getLeaderId() == reportedId));
    }

    assertThat(keptRanges).startsWith(true, true).endsWith(false);
  }

  @Test
  void movesIdleRangeOffDrainingBrokerWhenItIsRead() {
    TestBroker draining = replicas.getFirst();
    RangeId ledRangeId = topicId.getRangeId(listLeaderIds().indexOf(draining.getBrokerId()));
    draining.membership.setLocalState(BrokerState.DRAINING);
    cluster.runForSeconds(2);

    RangeState range = cluster.executeOperation(buildGetRange(ledRangeId)).getValue().getRange();

    assertThat(range.getLeaderId()).isNotEqualTo(draining.getBrokerId());
    assertThat(range.getEpoch()).isEqualTo(1);
  }

  /** Guards against this: the old writer of a deleted segment gets further appends acknowledged. */
  @Test
  void removesTopicOnlyAfterFenceQuorumAlsoAcrossLeaderChange() {
    cluster.rollRange(rangeId, 0, null, replicas);
    replicas.get(0).refusesFences = true;
    replicas.get(1).refusesFences = true;

    assertFailure(cluster.executeOperation(buildDelete(topicId, 1)), ErrorCode.TIMEOUT);
    cluster.getShardLeader().machine.killProcess();
    cluster.runForSeconds(3);
    assertThat(cluster.lookUpTopic("t").isSuccess()).isTrue();
    assertThat(replicas).allMatch(replica -> replica.deletedSegments.isEmpty());

    replicas.get(1).refusesFences = false;
    cluster.runForSeconds(2);

    assertFailure(cluster.lookUpTopic("t"), ErrorCode.UNKNOWN_TOPIC);
    assertThat(replicas.get(1).fencedSegments).containsExactly(firstSegmentId);
    assertThat(replicas).allMatch(replica -> replica.deletedSegments.contains(firstSegmentId));
    assertThat(cluster.executeOperation(buildDelete(topicId, 1)).isSuccess()).isTrue();
  }

  @Test
  void deleteWithLostReplicaNeedsFencesOfAllOthers() {
    cluster.rollRange(rangeId, 0, null, replicas);
    declareLost(replicas.get(0));
    replicas.get(1).refusesFences = true;
    assertFailure(cluster.executeOperation(buildDelete(topicId, 1)), ErrorCode.TIMEOUT);

    declareLost(replicas.get(1));

    assertThat(cluster.executeOperation(buildDelete(topicId, 1))).matches(Result::isSuccess);
  }

  @Test
  void opensNoSegmentOnDecommissioningBroker() {
    replicas.getLast().membership.setLocalState(BrokerState.DECOMMISSIONING);
    cluster.runForSeconds(2);

    assertFailure(cluster.rollRange(rangeId, 0, null, replicas), ErrorCode.RANGE_UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsSpareBrokerUnlessItIsDecommissioning(boolean isRepair) {
    TestBroker spare = cluster.listNonLeaders().get(3);
    cluster.rollRange(rangeId, 0, null, replicas.subList(0, 2));
    Operation operation;
    if (isRepair) {
      cluster.rollRange(rangeId, 1, buildSeal(5), List.of());
      var update = UpdateReplica.newBuilder().setReplacedStorageId(0);
      update.getReplicaBuilder().setSegment(firstSegmentId.toKey()).setBroker(spare.identity);
      operation = Operation.newBuilder().setUpdateReplica(update).build();
    } else {
      Seal seal = buildSeal(5).toBuilder().setAddedReplica(spare.identity).build();
      operation = buildSealAndOpen(rangeId, 1, seal, List.of());
    }
    spare.membership.setLocalState(BrokerState.DECOMMISSIONING);
    cluster.runForSeconds(2);

    assertFailure(cluster.executeOperation(operation), ErrorCode.REPLICA_UNAVAILABLE);

    spare.membership.setLocalState(BrokerState.ACTIVE);
    cluster.runForSeconds(2);
    assertThat(cluster.executeOperation(operation)).matches(Result::isSuccess);
  }

  @Test
  void opensNoSegmentOnLostStorage() {
    cluster.rollRange(rangeId, 0, null, replicas);
    declareLost(replicas.getLast());

    RangeState sealed = cluster.rollRange(rangeId, 1, buildSeal(5), replicas).getValue();

    assertThat(sealed.getAppliedEndOffset()).isEqualTo(5);
    assertThat(sealed.hasActiveSegment()).isFalse();
    assertFailure(cluster.rollRange(rangeId, 2, null, replicas), ErrorCode.RANGE_UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesExpiredSegmentWithOneCommand(boolean changesShardLeader) {
    cluster.rollRange(rangeId, 0, null, replicas);
    cluster.rollRange(rangeId, 1, buildSeal(5), replicas);
    cluster.executeOperation(buildAlter(topicId, 1, 0, "retention.ms=10000"));
    long commandCount = cluster.sumMetric("shard_commands");
    if (changesShardLeader) {
      cluster.getShardLeader().machine.killProcess();
    }

    cluster.runForSeconds(9);
    assertThat(replicas).allMatch(replica -> replica.deletedSegments.isEmpty());
    cluster.runForSeconds(20);

    assertThat(replicas)
        .allMatch(replica -> replica.deletedSegments.equals(Set.of(firstSegmentId)));
    assertThat(
            cluster.executeOperation(buildGetRange(rangeId)).getValue().getRange().getStartOffset())
        .isEqualTo(5);
    assertThat(cluster.sumMetric("shard_commands")).isEqualTo(commandCount + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestsRecoveryUntilSegmentOfGoneLeaderIsSealed(boolean leaderRestarts) {
    cluster.rollRange(rangeId, 0, null, replicas);
    cluster.rollRange(topicId.getRangeId(1), 0, null, replicas.reversed());
    replicas.getFirst().machine.killProcess();
    if (leaderRestarts) {
      cluster.restartBroker(replicas.getFirst());
    }

    cluster.runForSeconds(30);
    assertThat(replicas.get(1).recoveredRanges).containsExactly(rangeId);
    assertThat(replicas.get(2).recoveredRanges).containsExactly(rangeId);

    cluster.rollRange(rangeId, 1, buildSeal(5), List.of());
    long requestCount = cluster.sumMetric("shard_recovery_requests");
    cluster.runForSeconds(10);
    assertThat(cluster.sumMetric("shard_recovery_requests")).isEqualTo(requestCount);
  }

  private List<Integer> listLeaderIds() {
    return cluster.lookUpTopic("t").getValue().getRoutesList().stream()
        .map(Route::getLeaderId)
        .toList();
  }

  private void declareLost(TestBroker broker) {
    broker.machine.killProcess();
    cluster.runForSeconds(20);
    cluster.getShardLeader().membership.declareLost(broker.identity, _ -> {});
    cluster.runForSeconds(1);
  }
}
