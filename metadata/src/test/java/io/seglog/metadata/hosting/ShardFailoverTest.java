package io.seglog.metadata.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.raft.ShardReplicaStatus;
import io.seglog.runtime.simulated.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are simulated time. */
class ShardFailoverTest {
  private static final int SHARD_COUNT = 16;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void electsWithoutTimeoutOrSplitVoteWhenDatacenterIsKilled(long seed) {
    assertThat(measureFailover(seed, SimulatedMachine::killProcess))
        .isLessThan(Duration.ofMillis(100));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void electsWithinOneSecondWhenDatacenterIsSilent(long seed) {
    assertThat(measureFailover(seed, machine -> machine.getProcess().setPaused(true)))
        .isBetween(Duration.ofMillis(400), Duration.ofMillis(950));
  }

  @Test
  void keepsLeadersWhenFollowersPauseOrConnectionsReset() {
    var cluster = HostingCluster.createInitialized(1, 6, 1);
    long electionCount = cluster.sumMetric("raft_elections");

    for (HostingBroker follower : cluster.listFollowers(0)) {
      follower.machine.getProcess().setPaused(true);
      cluster.simulator.runFor(Duration.ofSeconds(3));
      follower.machine.getProcess().setPaused(false);
      cluster
          .simulator
          .getNetwork()
          .resetConnections(cluster.awaitLeader(0).machine.getHostName(), 1);
      cluster.simulator.runFor(Duration.ofSeconds(1));
    }
    cluster.brokers.forEach(broker -> broker.machine.getProcess().setPaused(true));
    cluster.simulator.runFor(Duration.ofSeconds(20));
    cluster.brokers.forEach(broker -> broker.machine.getProcess().setPaused(false));
    cluster.simulator.runFor(Duration.ofSeconds(3));

    assertThat(cluster.sumMetric("raft_elections")).isEqualTo(electionCount);
  }

  @Test
  void electsAndCommitsWhenEveryWriteTakesLongerThanElectionTimeout() {
    var cluster = HostingCluster.createInitialized(1, 3, 1);
    cluster.brokers.forEach(broker ->
        broker.machine.getDisk().setLatency(Duration.ofSeconds(1), Duration.ofSeconds(3)));

    cluster.awaitLeader(0).machine.killProcess();
    cluster.commitCommands(0, 2);

    assertThat(cluster.sumMetric("raft_elections")).isLessThan(6);
  }

  @Test
  void isolatedLeaderFailsProposalsAndReads() {
    var cluster = HostingCluster.createInitialized(1, 3, 1);
    HostingBroker leader = cluster.awaitLeader(0);
    List<Result<Empty>> reads = new ArrayList<>();

    cluster.simulator.getNetwork().isolateHost(leader.machine.getHostName());
    leader.getGroup(0).awaitReadIndex(reads::add);

    assertThat(cluster.awaitProposal(leader, 0).hasErrorCode(ErrorCode.OUTCOME_UNKNOWN)).isTrue();
    assertThat(cluster.awaitProposal(leader, 0).hasErrorCode(ErrorCode.NOT_LEADER)).isTrue();
    assertThat(reads).singleElement().matches(read -> read.hasErrorCode(ErrorCode.NOT_LEADER));
  }

  @Test
  void pausedFollowerHardlyDelaysReads() {
    var cluster = HostingCluster.createInitialized(1, 3, 1);
    ShardGroup<Integer> group = cluster.awaitLeader(0).getGroup(0);

    for (int count = 0; count < 20; count++) {
      HostingBroker follower = cluster.listFollowers(0).get(count % 2);
      follower.machine.getProcess().setPaused(true);
      long startNanos = cluster.simulator.getNanoTime();
      assertThat(cluster.simulator.<Result<Empty>>awaitResult(group::awaitReadIndex))
          .matches(Result::isSuccess);
      assertThat(cluster.getElapsedTime(startNanos)).isLessThan(Duration.ofMillis(20));
      follower.machine.getProcess().setPaused(false);
      cluster.simulator.runFor(Duration.ofMillis(30));
    }
  }

  @Test
  void refusesOversizedCommandAndCommandsBeyondBacklogLimit() {
    var cluster = HostingCluster.createInitialized(1, 3, 1);
    ShardGroup<Integer> group = cluster.awaitLeader(0).getGroup(0);
    List<Result<Integer>> results = new ArrayList<>();

    for (int sizeBytes :
        List.of(ShardGroup.MAX_COMMAND_BYTES + 1, ShardGroup.MAX_COMMAND_BYTES, 1)) {
      group.proposeCommand(ByteString.copyFromUtf8("x".repeat(sizeBytes)), results::add);
    }
    cluster.runUntil(() -> results.size() == 3);

    assertThat(results.get(0).hasErrorCode(ErrorCode.INVALID_REQUEST)).isTrue();
    assertThat(results.get(1).hasErrorCode(ErrorCode.OVERLOADED)).isTrue();
    assertThat(results.get(2).isSuccess()).isTrue();
  }

  @Test
  void handsOverLeadershipAndCompletesPendingProposals() {
    var cluster = HostingCluster.createInitialized(1, 3, SHARD_COUNT);
    HostingBroker leader = cluster.awaitLeader(0);
    List<Result<Integer>> results = new ArrayList<>();
    cluster.proposeCommand(leader, 0, results::add);

    Result<Empty> handover = cluster.simulator.awaitResult(leader.shardHost::handOverLeadership);
    cluster.simulator.runFor(Duration.ofSeconds(8));

    assertThat(handover.isSuccess()).isTrue();
    assertThat(results).singleElement().matches(Result::isSuccess);
    assertThat(leader.countLedShards()).isZero();
    cluster.assertConvergence();
  }

  @Test
  void handoverTimesOutWhenAllBrokersStop() {
    var cluster = HostingCluster.createInitialized(1, 3, 1);
    cluster.listFollowers(0).forEach(follower -> follower.shardHost.handOverLeadership(_ -> {}));
    cluster.simulator.runFor(Duration.ofSeconds(1));

    Result<Empty> handover =
        cluster.simulator.awaitResult(cluster.awaitLeader(0).shardHost::handOverLeadership);

    assertThat(handover.hasErrorCode(ErrorCode.TIMEOUT)).isTrue();
  }

  @Test
  void applicationExceptionStopsOnlyItsReplica() {
    var cluster = HostingCluster.createInitialized(1, 3, 2);
    HostingBroker broker = cluster.awaitLeader(0);
    broker.applicationsByShard.get(0).throwsOnApply = true;

    assertThat(cluster.awaitProposal(broker, 0).hasErrorCode(ErrorCode.OUTCOME_UNKNOWN)).isTrue();
    cluster.commitCommands(0, 1);
    cluster.commitCommands(1, 1);
    cluster.runUntil(() -> broker.applicationsByShard.get(1).commands.size() == 1);

    assertThat(broker.applicationsByShard.get(0).closed).isTrue();
    assertThat(broker.shardHost.describeReplicas().getFirst().getProblem())
        .contains("throwsOnApply=true");
    assertThat(cluster.sumMetric("shard_replica_failures")).isOne();
  }

  @Test
  void statusNamesAwaitedBrokerUntilItIsDeclaredLost() {
    var cluster = HostingCluster.createInitialized(1, 3, 1);
    HostingBroker survivor = cluster.brokers.get(0);
    cluster.brokers.get(2).machine.killProcess();
    cluster.brokers.get(1).restartProcess();
    cluster.simulator.runFor(Duration.ofSeconds(30));

    ShardReplicaStatus status = survivor.shardHost.describeReplicas().getFirst();
    assertThat(status.getAwaitedBrokerIdsList()).containsExactly(2);
    assertThat(status.getProblem()).contains("brokers [1] restarted", "declare-lost");
    assertThat(cluster.brokers.get(1).shardHost.isCaughtUp()).isFalse();

    BrokerIdentity lostBroker = cluster.brokers.get(2).membership.getLocalMember().identity();
    Result<Empty> result =
        cluster.simulator.awaitResult(
            callback -> survivor.membership.declareLost(lostBroker, callback));
    assertThat(result.isSuccess()).isTrue();
    cluster.commitCommands(0, 1);
  }

  /** Returns the time until each shard has a leader again, and checks that no election failed. */
  private static Duration measureFailover(long seed, Consumer<SimulatedMachine> fault) {
    var cluster = HostingCluster.createInitialized(seed, 6, SHARD_COUNT);
    cluster.simulator.runFor(Duration.ofMillis(cluster.simulator.getRandom().nextInt(1000)));
    long startNanos = cluster.simulator.getNanoTime();

    fault.accept(cluster.brokers.get(0).machine);
    fault.accept(cluster.brokers.get(3).machine);
    IntStream.range(0, SHARD_COUNT).forEach(cluster::awaitLeader);

    assertThat(cluster.sumMetric("raft_elections"))
        .isEqualTo(cluster.sumMetric("raft_elections_won"));
    return cluster.getElapsedTime(startNanos);
  }
}
