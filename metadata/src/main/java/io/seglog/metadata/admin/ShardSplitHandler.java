package io.seglog.metadata.admin;

import io.seglog.membership.ShardIntervals;
import io.seglog.membership.ShardMap;
import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.SplitShardRequest;
import io.seglog.runtime.rpc.RpcCall;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Serves {@link OperatorMethods#SPLIT_SHARD}. */
public record ShardSplitHandler(MetadataService metadata, ShardMap shardMap) {
  private static final long STEP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  public void handleRequest(RpcCall<SplitShardRequest, ShardInfo> call) {
    SplitShardRequest request = call.getRequest();
    call.runIfAwaited(() ->
        metadata.submitOperation(
            Operation.newBuilder()
                .setSplitShardId(request.getShardId())
                .setIntervalEpoch(request.getIntervalEpoch())
                .build(),
            STEP_TIMEOUT_NANOS,
            result -> {
              if (result.hasErrorCode(ErrorCode.STALE_EPOCH)) {
                awaitHalves(request, call::sendResult);
              } else {
                call.sendFailure(result.getFailure());
              }
            }));
  }

  /** A listing of the interval before the split needs an answer from each half. */
  private void awaitHalves(SplitShardRequest request, Consumer<Result<ShardInfo>> callback) {
    metadata.submitOperation(
        Operation.newBuilder()
            .setListTopics(ListTopics.newBuilder().setShardId(request.getShardId()).setLimit(1))
            .setIntervalEpoch(request.getIntervalEpoch())
            .build(),
        STEP_TIMEOUT_NANOS,
        result -> callback.accept(result.flatMap(_ -> findChild(request))));
  }

  private Result<ShardInfo> findChild(SplitShardRequest request) {
    return Stream.ofNullable(shardMap.findShard(request.getShardId()))
        .flatMap(
            shard -> ShardIntervals.listSplitsAfter(shard, request.getIntervalEpoch()).stream())
        .flatMap(split -> Stream.ofNullable(shardMap.findShard(split.getChildId())))
        .findFirst()
        .map(Result::ofValue)
        .orElse(Result.ofFailure(Operations.SHARD_MAP_INCOMPLETE));
  }
}
