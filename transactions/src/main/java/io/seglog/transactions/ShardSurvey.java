package io.seglog.transactions;

import io.seglog.membership.ShardMap;
import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardTransactions;
import io.seglog.runtime.loop.FanOut;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Completes what the leaders of ranges have reported. Each of their segments is by now either
 * sealed, so that the shard has its transactions, or the shard names its leader.
 */
record ShardSurvey(MetadataService metadata, ShardMap shardMap) {
  /** {@code problems} says what is missing, and is empty if nothing is. */
  record Report(List<ShardTransactions> listings, Set<String> problems) {}

  /**
   * @param searchedIdHashes see {@code Operation.searched_id_hashes}
   * @param reportedIncarnations the processes that have reported their ranges before this call
   */
  void askShards(
      List<Integer> searchedIdHashes, Set<Long> reportedIncarnations, Consumer<Report> callback) {
    List<ShardInfo> shards = shardMap.listShards();
    var report = new Report(new ArrayList<>(), new TreeSet<>());
    if (shards.isEmpty()) {
      report.problems().add(Operations.SHARD_MAP_INCOMPLETE.getMessage());
    }
    FanOut.<ShardInfo, Result<OperationResult>>collectValues(
        shards,
        (shard, done) ->
            metadata.submitOperation(
                Operation.newBuilder()
                    .setTransactionListingShardId(shard.getShardId())
                    .setIntervalEpoch(shard.getIntervalEpoch())
                    .addAllSearchedIdHashes(searchedIdHashes)
                    .build(),
                CoordinatorMethods.TIMEOUT_NANOS,
                done),
        results -> {
          for (int index = 0; index < shards.size(); index++) {
            addResult(report, shards.get(index), results.get(index), reportedIncarnations);
          }
          callback.accept(report);
        });
  }

  private static void addResult(
      Report report,
      ShardInfo shard,
      Result<OperationResult> result,
      Set<Long> reportedIncarnations) {
    if (result.isFailure()) {
      report
          .problems()
          .add(
              "the transactions of shard %d are missing: %s"
                  .formatted(shard.getShardId(), result.getFailure().getCode()));
      return;
    }
    ShardTransactions listing = result.getValue().getTransactions();
    report.listings().add(listing);
    for (BrokerIdentity leader : listing.getLeadersList()) {
      if (!reportedIncarnations.contains(leader.getIncarnation())) {
        report
            .problems()
            .add(
                "the transactions of broker %d are missing: the process that leads its active segments has not listed them"
                    .formatted(leader.getBrokerId()));
      }
    }
  }
}
