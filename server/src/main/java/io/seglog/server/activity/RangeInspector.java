package io.seglog.server.activity;

import io.seglog.protocol.Failures;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.InspectRangeRequest;
import io.seglog.protocol.message.RangeInspection;
import io.seglog.replication.LeaderRange;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.server.DataLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** Describes the ranges of one data loop to other brokers, which authorize their users first. */
public final class RangeInspector {
  public static final RpcMethod<InspectRangeRequest, RangeInspection> INSPECT_RANGE =
      new RpcMethod<>(
          MessageType.INSPECT_RANGE, InspectRangeRequest.parser(), RangeInspection.parser());

  /** Each search holds up to 16 MiB. */
  static final int MAX_SEARCH_COUNT = 2;

  private final DataLoop loop;
  private final Executor worker;
  private final Semaphore searchPermits;

  /** All loops share {@code searchPermits}. */
  RangeInspector(DataLoop loop, Executor worker, Semaphore searchPermits) {
    this.loop = loop;
    this.worker = worker;
    this.searchPermits = searchPermits;
  }

  void handleInspection(RpcCall<InspectRangeRequest, RangeInspection> call) {
    loop.replication()
        .getRangeLeaders()
        .loadRange(
            RangeId.fromKey(call.getRequest().getRange()),
            Result.forwardFailure(
                call::sendResult,
                range ->
                    range.confirmCommitOffset(
                        Result.forwardFailure(
                            call::sendResult,
                            _ -> range.resolveTransactions(() -> describeRange(call, range))))));
  }

  private void describeRange(
      RpcCall<InspectRangeRequest, RangeInspection> call, LeaderRange range) {
    Failure refusal = loop.replication().findQuotaRefusal(range);
    RangeInspection.Builder inspection =
        RangeInspection.newBuilder()
            .setEndOffset(range.getCommitOffset())
            .setLastStableOffset(range.getLastStableOffset())
            .setQuotaRefusal(refusal == null ? "" : refusal.getMessage());
    if (!call.getRequest().getIncludesRecords()) {
      call.sendResponse(inspection.build());
    } else if (searchPermits.tryAcquire()) {
      new LatestRecordSearch(
              loop,
              worker,
              range,
              inspection,
              result -> {
                searchPermits.release();
                call.sendResult(result);
              })
          .readEarlierInterval();
    } else {
      call.sendFailure(
          Failures.createOverloaded(
              "the range's leader already reads records for " + MAX_SEARCH_COUNT + " consoles",
              /* retryDelayMillis= */ 1000));
    }
  }
}
