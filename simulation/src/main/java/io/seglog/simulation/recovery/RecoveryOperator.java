package io.seglog.simulation.recovery;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.Result;
import io.seglog.protocol.TransactionMethods;
import io.seglog.protocol.message.AbortTransactionRequest;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ListTransactionsRequest;
import io.seglog.protocol.message.OpenTransaction;
import io.seglog.protocol.message.Problem;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.ResumeCleanup;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TransactionListing;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.runtime.Environment;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the manual's procedures for backups and shard recoveries. A method that returns a problem
 * must be repeated until it returns none.
 */
public final class RecoveryOperator {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryOperator.class);
  private static final Pattern SEAL_ADVICE = Pattern.compile("seal-unclean (\\S+) --range (\\d+)");

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final ClientContext client;
  private final AdminCore admin;
  private final List<ShardBackup> backups = new ArrayList<>();

  public RecoveryOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
    client = cluster.addClient(Duration.ofSeconds(10));
    admin = new AdminCore(client);
  }

  public Environment getEnvironment() {
    return client.getEnvironment();
  }

  public List<ShardInfo> listShards() {
    return simulator
        .<Result<DescribeClusterResponse>>awaitResult(admin::describeCluster)
        .getValue()
        .getShardsList();
  }

  /** Replaces the backup with one that covers every hash. All shards must be available. */
  public void takeBackup() {
    LOG.info("taking a backup");
    backups.clear();
    long maxHash = listShards().stream().mapToLong(ShardInfo::getLastHash).max().orElseThrow();
    for (long hash = 0; hash <= maxHash; hash = backups.getLast().header().getLastHash() + 1L) {
      backups.add(ShardBackup.readBackup(simulator, admin, (int) hash));
    }
  }

  /** Recovers each shard without a quorum, and runs the unclean seals that the status advises. */
  public Optional<String> advanceRecoveries() {
    Result<ClusterHealth> result = simulator.awaitResult(admin::getClusterHealth);
    if (result.isFailure()) {
      return Optional.of("the status is unknown: " + result);
    }
    ClusterHealth health = result.getValue();
    var problems = new ArrayList<String>();
    for (ShardInfo shard : listShards()) {
      if (health.getUnavailableShardIdsList().contains(shard.getShardId())) {
        problems.add("shard " + shard.getShardId() + " is unavailable: " + requestRecovery(shard));
      }
    }
    for (Problem problem : health.getProblemsList()) {
      Matcher advice = SEAL_ADVICE.matcher(problem.getRemedy());
      if (health.getUnavailableShardIdsCount() == 0 && advice.find()) {
        var range = new TopicRange(advice.group(1), Integer.parseInt(advice.group(2)));
        cluster.countEvent("advised_unclean_seals");
        Result<Empty> seal = simulator.awaitResult(done -> admin.sealUncleanly(range, done));
        LOG.info("unclean seal of {} after \"{}\": {}", range, problem.getDescription(), seal);
      }
      if (problem.getUnavailable()) {
        problems.add(problem.getDescription());
      }
    }
    return problems.stream().findFirst();
  }

  /** Aborts the transactions whose outcome is unknown. */
  public Optional<String> abortUnknownTransactions() {
    Result<TransactionListing> listing =
        simulator.awaitResult(done ->
            admin.callMethod(
                TransactionMethods.LIST_TRANSACTIONS,
                ListTransactionsRequest.getDefaultInstance(),
                done));
    if (listing.isFailure() || listing.getValue().getProblemsCount() > 0) {
      return Optional.of("the listing of transactions is incomplete: " + listing);
    }
    Optional<String> problem = Optional.empty();
    for (OpenTransaction open : listing.getValue().getTransactionsList()) {
      if (open.getOutcome() == TransactionOutcome.TRANSACTION_UNKNOWN) {
        long producerId = open.getTransaction().getProducerId();
        var request = AbortTransactionRequest.newBuilder().setProducerId(producerId).build();
        Result<Empty> result =
            simulator.awaitResult(
                done -> admin.callMethod(TransactionMethods.ABORT_TRANSACTION, request, done));
        cluster.countEvent("aborts_of_unknown_transactions");
        problem =
            Optional.of(
                "producerId=%d has an unknown outcome after %s".formatted(producerId, result));
      }
    }
    return problem;
  }

  /** Resumes the cleanup of every recovered shard, and deletes the replicas that it omits. */
  public Optional<String> resumeCleanup() {
    for (ShardInfo shard : listShards()) {
      if (shard.getGeneration() > 0) {
        var request =
            ResumeCleanup.newBuilder()
                .setShardId(shard.getShardId())
                .setGeneration(shard.getGeneration())
                .setDeletesUnlistedReplicas(true)
                .build();
        Result<Empty> result =
            simulator.awaitResult(done -> admin.resumeShardCleanup(request, done));
        if (result.isFailure()) {
          return Optional.of("shard " + shard.getShardId() + " resumes no cleanup: " + result);
        }
      }
    }
    return Optional.empty();
  }

  /** The brokers use the backup unless a surviving log is as new. */
  private Result<RecoverShardResponse> requestRecovery(ShardInfo shard) {
    Optional<ShardBackup> backup =
        backups.stream()
            .filter(file -> file.header().getFirstHash() <= shard.getFirstHash())
            .filter(file -> file.header().getLastHash() >= shard.getLastHash())
            .findFirst();
    Result<RecoverShardResponse> result =
        simulator.awaitResult(done ->
            admin.recoverShard(
                shard.getShardId(),
                shard.getGeneration(),
                backup.map(ShardBackup::header).orElse(null),
                done));
    if (result.isSuccess() && result.getValue().hasUploadBrokerId()) {
      cluster.countEvent("backup_uploads");
      var _ = backup.orElseThrow().uploadState(result.getValue().getUploadBrokerId());
    }
    return result;
  }
}
