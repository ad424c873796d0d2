package io.seglog.metadata.operation;

import com.google.protobuf.ByteString;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.OperationOutcome;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardRequest;
import io.seglog.protocol.message.ShardResponse;
import io.seglog.runtime.rpc.RpcCall;
import java.util.Collections;
import java.util.function.Function;

/** Collects the outcomes of one shard request, and keeps the response below the frame limit. */
public final class PendingResponse {
  /** The outcome of an operation whose result no longer fits. The router retries it. */
  public static final Failure RESPONSE_FULL =
      Failures.create(ErrorCode.OUTCOME_UNKNOWN, "the shard's response reached its size limit");

  /** One more result, of at most 12 MiB, may exceed this limit. */
  private static final int SOFT_LIMIT_BYTES = 2 << 20;

  private final RpcCall<ShardRequest, ShardResponse> call;
  private final ShardResponse.Builder response = ShardResponse.newBuilder();
  private int missingCount;
  private int sizeBytes;

  public PendingResponse(RpcCall<ShardRequest, ShardResponse> call, ShardInfo shard) {
    this.call = call;
    missingCount = call.getRequest().getOperationsCount();
    response
        .setTerm(shard.getTerm())
        .addAllOutcomes(Collections.nCopies(missingCount, OperationOutcome.getDefaultInstance()));
    if (shard.hasLeaderId()) {
      response.setLeaderId(shard.getLeaderId());
    }
  }

  /** Tells the origin of a relayed request to try another relay. */
  public void reportSilentShard() {
    response.setIsShardSilent(true);
  }

  public boolean isFull() {
    return sizeBytes >= SOFT_LIMIT_BYTES;
  }

  public void sendRefusal(Failure refusal) {
    call.sendResponse(response.clearOutcomes().setRefusal(refusal).build());
  }

  /** Refuses an operation that {@code shard} does not own, and tells the sender why. */
  public void refuseMovedOperation(int index, ShardInfo shard) {
    attachShard(shard);
    completeOperation(index, Result.ofFailure(Operations.MOVED));
  }

  /** Without a revision, the interval may be older than that of an earlier term. */
  public void attachShard(ShardInfo shard) {
    if (shard.getRevision() > 0) {
      response.setShard(shard);
    }
  }

  /** Completes an operation with the message that {@code builder} returns, if that still fits. */
  public <T> void encodeOutcome(int index, Result<T> result, Function<T, OperationResult> builder) {
    completeOperation(
        index,
        result.flatMap(value ->
            isFull()
                ? Result.ofFailure(RESPONSE_FULL)
                : Result.ofValue(builder.apply(value).toByteString())));
  }

  public void completeOperation(int index, Result<ByteString> result) {
    var outcome = OperationOutcome.newBuilder();
    if (result.isSuccess()) {
      outcome.setResult(result.getValue());
      sizeBytes += result.getValue().size();
    } else {
      outcome.setFailure(result.getFailure());
    }
    response.setOutcomes(index, outcome);
    missingCount--;
    sendIfComplete();
  }

  public void sendIfComplete() {
    if (missingCount == 0) {
      call.sendResponse(response.build());
    }
  }
}
