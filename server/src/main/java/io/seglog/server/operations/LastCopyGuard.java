package io.seglog.server.operations;

import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerSelection;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ExclusionEffect;
import io.seglog.protocol.message.GetShardHealth;
import io.seglog.protocol.message.InspectShardLogsResponse;
import io.seglog.protocol.message.PlannedExclusion;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardLogInspection;
import io.seglog.runtime.loop.FanOut;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Keeps {@code declare-lost} from excluding the last copy of a segment. It asks each shard's leader
 * or, without one, reads the newest log of the shard's running voters.
 */
record LastCopyGuard(
    MembershipService membership, BrokerCaller caller, ClusterHealthService healthService) {
  /** The failure is retryable if it depends on {@code intendedStorages} or on a missing answer. */
  void checkExclusion(
      BrokerIdentity storage,
      List<BrokerIdentity> intendedStorages,
      Consumer<Result<Empty>> callback) {
    PlannedExclusion exclusion =
        PlannedExclusion.newBuilder()
            .setStorageId(storage.getStorageId())
            .addAllConcurrentStorageIds(
                intendedStorages.stream()
                    .map(BrokerIdentity::getStorageId)
                    .filter(storageId -> storageId != storage.getStorageId())
                    .toList())
            .build();
    List<ShardInfo> shards = membership.getShardMap().listShards();
    var effectsByShard = new TreeMap<Integer, ExclusionEffect>();
    askLeaders(
        shards,
        exclusion,
        effectsByShard,
        () ->
            askVoters(
                shards.stream()
                    .filter(shard -> !effectsByShard.containsKey(shard.getShardId()))
                    .toList(),
                exclusion,
                effectsByShard,
                () -> callback.accept(judgeEffects(storage, exclusion, effectsByShard))));
  }

  private void askLeaders(
      List<ShardInfo> shards,
      PlannedExclusion exclusion,
      Map<Integer, ExclusionEffect> effectsByShard,
      Runnable callback) {
    FanOut.<ShardInfo, Boolean>collectValues(
        shards,
        (shard, done) ->
            healthService.getShardHealth(
                shard,
                GetShardHealth.newBuilder()
                    .setDetailedBrokers(BrokerSelection.getDefaultInstance())
                    .setExclusion(exclusion),
                result -> {
                  if (result.isSuccess()) {
                    effectsByShard.put(shard.getShardId(), result.getValue().getExclusionEffect());
                  }
                  done.accept(true);
                }),
        _ -> callback.run());
  }

  private void askVoters(
      List<ShardInfo> shards,
      PlannedExclusion exclusion,
      Map<Integer, ExclusionEffect> effectsByShard,
      Runnable callback) {
    FanOut.<Integer, Result<InspectShardLogsResponse>>collectValues(
        shards.stream().flatMap(shard -> shard.getVoterIdsList().stream()).distinct().toList(),
        (brokerId, done) ->
            caller.callBroker(
                brokerId,
                ShardLogInspector.INSPECT_SHARD_LOGS,
                ShardLogInspector.createRequest(exclusion.getStorageId(), shards)
                    .setExclusion(exclusion)
                    .build(),
                done),
        results -> {
          results.stream()
              .filter(Result::isSuccess)
              .flatMap(result -> result.getValue().getShardsList().stream())
              .filter(log -> log.getLastPosition().getIndex() > 0)
              .sorted(StorageLossAssessor.LOG_ORDER)
              .forEachOrdered((ShardLogInspection log) ->
                  effectsByShard.put(log.getShardId(), log.getExclusionEffect()));
          callback.run();
        });
  }

  private Result<Empty> judgeEffects(
      BrokerIdentity storage,
      PlannedExclusion exclusion,
      Map<Integer, ExclusionEffect> effectsByShard) {
    int brokerId = storage.getBrokerId();
    List<Integer> affectedShardIds =
        effectsByShard.keySet().stream()
            .filter(shardId -> effectsByShard.get(shardId) == ExclusionEffect.REMOVES_LAST_COPY)
            .toList();
    if (!affectedShardIds.isEmpty()) {
      return Result.ofFailure(
          ErrorCode.INVALID_REQUEST,
          "this disk of broker %d holds the last copy of records of shards %s, and an exclusion cannot be undone. Start the broker on it if you can. Only if the disk is gone for good, add --accept-data-loss"
              .formatted(brokerId, HealthReport.formatIds(affectedShardIds)));
    }
    if (effectsByShard.containsValue(ExclusionEffect.DEPENDS_ON_CONCURRENT_EXCLUSION)) {
      return Result.ofFailure(
          ErrorCode.REPLICA_UNAVAILABLE,
          "the other copies of a segment of broker %d are being declared lost; repeat the request"
              .formatted(brokerId));
    }
    // The current map also has the shards that have split off since the first question.
    List<Integer> unknownShardIds =
        membership.getShardMap().listShards().stream()
            .map(ShardInfo::getShardId)
            .filter(shardId -> !effectsByShard.containsKey(shardId))
            .toList();
    // Every acknowledged record was stored twice, so the first exclusion needs no answer.
    boolean isFirstExclusion =
        exclusion.getConcurrentStorageIdsCount() == 0 && membership.listLostStorages().isEmpty();
    return unknownShardIds.isEmpty() || isFirstExclusion
        ? Result.DONE
        : Result.ofFailure(
            ErrorCode.SHARD_UNAVAILABLE,
            "no voter of shards %s can tell whether this disk of broker %d holds the last copy of records. Start one and repeat the request or, if the disk is gone for good, add --accept-data-loss"
                .formatted(HealthReport.formatIds(unknownShardIds), brokerId));
  }
}
