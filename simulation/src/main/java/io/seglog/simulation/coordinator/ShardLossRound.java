package io.seglog.simulation.coordinator;

import io.seglog.client.admin.TopicDescription;
import io.seglog.history.TransactionHistory;
import io.seglog.metadata.hosting.CapturedLog;
import io.seglog.metadata.hosting.ShardHost;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.recovery.RaftFileLoss;
import io.seglog.simulation.recovery.RecoveryOperator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Destroys the Raft files of a shard's voters under load, and recovers every shard that thereby
 * loses its quorum. No data replica is lost, so every record must stay.
 */
final class ShardLossRound {
  private static final Logger LOG = LoggerFactory.getLogger(ShardLossRound.class);

  /** The time after a commit in which a healthy cluster writes all its markers. */
  private static final Duration MARKER_DELAY = Duration.ofSeconds(11);

  private static final Duration TRIM_PAUSE = Duration.ofSeconds(6);
  private static final String SEAL_COUNTER = "replication_leader_seals";

  /** The number of initial shards that store each transactional id. */
  private static final int REGISTER_COPY_COUNT = 3;

  private final TransactionWorkload workload;
  private final TransactionPhases phases;
  private final RecoveryOperator operator;
  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final Sampler sampler;

  ShardLossRound(TransactionWorkload workload, TransactionPhases phases) {
    this.workload = workload;
    this.phases = phases;
    cluster = workload.cluster;
    simulator = cluster.getSimulator();
    sampler = cluster.getSampler();
    operator = new RecoveryOperator(cluster);
  }

  /** Takes the backup from which later recoveries may start. */
  void takeBackup() {
    cluster.getOperator().waitUntilHealthy();
    operator.takeBackup();
  }

  /** The only log that survives is that of a deposed leader, or there is none. */
  void runRound() {
    cluster.getOperator().waitUntilHealthy();
    TransactionHistory history = cluster.getHistory().getTransactions();
    Runnable permitTornTransactions = history.prepareRegisterLoss();
    simulator.runFor(MARKER_DELAY.minus(TRIM_PAUSE));
    // Compaction then follows the last trim, and no further one hides what the recovery reverts.
    workload.isTrimming = sampler.drawBoolean(0.2);
    simulator.runFor(TRIM_PAUSE);
    List<ShardInfo> earlierShards = operator.listShards();
    ShardInfo shard = selectShard(earlierShards);
    history.beginRecovery();
    // These follow from an id that has vanished or reverted.
    var registerErrors = List.of(Errors.INVALID_PRODUCER_ID_MAPPING);
    boolean hadLostRegisters = !workload.excusedErrors.addAll(registerErrors);
    if (sampler.drawBoolean(0.5)) {
      loseAllButDeposedLeader(shard);
    } else {
      cluster.countEvent("losses_of_all_voters");
      destroyRaftFiles(shard, shard.getVoterIdsList());
    }
    phases.awaitAbsence(operator::advanceRecoveries);
    phases.awaitRecovery();

    workload.readers.forEach(RandomReader::requestRewind);
    if (haveLostRegisters(earlierShards, operator.listShards())) {
      cluster.countEvent("register_losses");
      phases.awaitAbsence(operator::abortUnknownTransactions);
      deletePositions();
      permitTornTransactions.run();
    } else if (!hadLostRegisters) {
      registerErrors.forEach(workload.excusedErrors::remove);
    }
    history.endRecovery();
    permitRevertedDeletions();
    simulator.runFor(sampler.drawDuration(10, 5000));
    phases.awaitAbsence(operator::resumeCleanup);
    workload.isTrimming = true;
  }

  /** Prefers a shard whose leader also leads one of its ranges, and so can propose rolls alone. */
  private ShardInfo selectShard(List<ShardInfo> shards) {
    ShardInfo selected = sampler.drawElement(shards);
    for (TransactionTopic topic : sampler.drawElements(workload.topics, workload.topics.size())) {
      Result<TopicDescription> description =
          simulator.awaitResult(done -> workload.admin.describeTopic(topic.name, done));
      int hash = TopicNames.hashName(topic.name);
      for (ShardInfo shard : shards) {
        if (description.isSuccess()
            && !topic.isRecreated()
            && shard.getFirstHash() <= hash
            && hash <= shard.getLastHash()) {
          selected = shard;
          if (description.getValue().ranges().getFirst().route().getLeaderId()
              == shard.getLeaderId()) {
            return shard;
          }
        }
      }
    }
    return selected;
  }

  private void loseAllButDeposedLeader(ShardInfo shard) {
    cluster.countEvent("losses_beside_deposed_leader");
    SimulatedBroker leader = cluster.findBroker(shard.getLeaderId()).orElseThrow();
    List<SimulatedMachine> brokerMachines =
        cluster.getBrokers().stream().map(SimulatedBroker::getMachine).toList();
    // Clients that reach both sides give the deposed leader entries that never commit.
    boolean isolatesClients = sampler.drawBoolean(0.3);
    List<String> otherHosts =
        (isolatesClients ? cluster.getMachines() : brokerMachines)
            .stream()
                .filter(machine -> !machine.equals(leader.getMachine()))
                .map(SimulatedMachine::getHostName)
                .toList();
    awaitUncommittedSeal(leader, shard.getShardId());

    LOG.info("isolating {}, the leader of shard {}", leader, shard.getShardId());
    simulator.getNetwork().partitionHosts(List.of(leader.toString()), otherHosts);
    simulator.runFor(sampler.drawDuration(300, 12_000));
    // The sockets would otherwise deliver the majority's log after the partition.
    simulator.getNetwork().resetConnections(leader.toString(), 1);
    destroyRaftFiles(
        shard,
        shard.getVoterIdsList().stream().filter(brokerId -> brokerId != leader.getId()).toList());
    if (sampler.drawBoolean(0.25)) {
      leader.restartProcess();
    }
    simulator.getNetwork().healPartitions();
  }

  /** Runs until {@code leader} has just proposed the seal of a segment that it leads, if soon. */
  private void awaitUncommittedSeal(SimulatedBroker leader, int shardId) {
    Metrics metrics = leader.getMachine().getProcess().getMetrics();
    ShardHost host = leader.findInstance().orElseThrow().controlLoop().shardHost();
    for (int attempt = 0; attempt < 3; attempt++) {
      long sealCount = metrics.getValue(SEAL_COUNTER);
      if (simulator.tryRunUntil(
              () -> metrics.getValue(SEAL_COUNTER) > sealCount, Duration.ofSeconds(2))
          && simulator.tryRunUntil(
              () -> hasUncommittedSeal(host, shardId), Duration.ofMillis(30))) {
        cluster.countEvent("uncommitted_seals");
        return;
      }
    }
  }

  private static boolean hasUncommittedSeal(ShardHost host, int shardId) {
    return host.captureLog(shardId).stream()
        .flatMap(log -> log.unprovenCommands().stream())
        .flatMap(batch -> CapturedLog.parseBatch(batch).getCommandsList().stream())
        .anyMatch(command -> command.getOperation().hasSealAndOpen());
  }

  private void destroyRaftFiles(ShardInfo shard, List<Integer> brokerIds) {
    List<SimulatedBroker> brokers =
        brokerIds.stream().flatMap(brokerId -> cluster.findBroker(brokerId).stream()).toList();
    if (sampler.drawBoolean(0.35)) {
      LOG.info("deleting the snapshots of shard {} on {}", shard.getShardId(), brokers);
      RaftFileLoss.deleteSnapshots(brokers, shard.getShardId());
    } else {
      LOG.info("destroying the Raft files of all shards on {}", brokers);
      RaftFileLoss.destroyRaftFiles(brokers);
    }

    simulator.runFor(sampler.drawDuration(1000, 10_000));
  }

  private boolean haveLostRegisters(List<ShardInfo> earlierShards, List<ShardInfo> shards) {
    Map<Integer, Integer> generationsById =
        shards.stream().collect(Collectors.toMap(ShardInfo::getShardId, ShardInfo::getGeneration));
    long recoveredCount =
        earlierShards.stream()
            .filter(shard -> !shard.hasParentShardId())
            .filter(shard ->
                shard.getGeneration() < generationsById.getOrDefault(shard.getShardId(), 0))
            .count();
    return recoveredCount > (cluster.getProfile().shardCount() < REGISTER_COPY_COUNT ? 0 : 1);
  }

  /** Only a reset or a deletion ends a pending offset whose outcome is unknown. */
  private void deletePositions() {
    var route = new KafkaRoute(cluster, operator.getEnvironment(), SimulatedKafkaClient.JAVA, 0);
    for (RandomProducer producer : workload.producers) {
      simulator.<Boolean>awaitResult(
          done -> producer.getPosition().deleteOffset(route, () -> done.accept(true)));
    }
  }

  private void permitRevertedDeletions() {
    for (TransactionTopic topic : workload.topics) {
      if (!topic.isRecreated()) {
        long endOffset = phases.findEndOffset(workload, topic, Isolation.READ_UNCOMMITTED);
        cluster
            .getHistory()
            .getTransactions()
            .permitDeletion(topic.name, Math.min(endOffset, topic.findDeletableEndOffset()));
      }
    }
  }
}
