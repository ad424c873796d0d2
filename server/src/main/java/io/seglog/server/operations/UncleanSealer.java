package io.seglog.server.operations;

import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GetRange;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentKey;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import java.util.List;
import java.util.function.Consumer;

/** Routes an operator's unclean seal to the broker with the surviving replica. */
record UncleanSealer(Broker broker, BrokerCaller caller) {
  static final RpcMethod<SegmentKey, Empty> SEAL_LOCAL_REPLICA =
      new RpcMethod<>(MessageType.SEAL_LOCAL_REPLICA, SegmentKey.parser(), Empty.parser());

  void sealRange(RpcCall<RangeKey, Empty> call, Consumer<Result<Empty>> callback) {
    RangeKey range = call.getRequest();
    Operation operation =
        Operation.newBuilder().setGetRange(GetRange.newBuilder().setRange(range)).build();
    readShard(
        operation,
        Result.forwardFailure(
            callback,
            result ->
                call.runIfAwaited(() -> sealActiveSegment(range, result.getRange(), callback))));
  }

  void sealLocalReplica(SegmentKey key, Consumer<Result<Empty>> callback) {
    SegmentId segmentId = SegmentId.fromKey(key);
    DataLoop loop =
        broker.dataLoops().get(segmentId.rangeId().getLoopIndex(broker.dataLoops().size()));
    Consumer<Result<Empty>> boundCallback = broker.getEventLoop().bindCallback(callback);
    loop.getEventLoop().execute(() -> loop.replication().sealUncleanly(segmentId, boundCallback));
  }

  private void sealActiveSegment(
      RangeKey range, RangeState state, Consumer<Result<Empty>> callback) {
    if (!state.hasActiveSegment()) {
      callback.accept(Result.DONE);
      return;
    }
    SegmentInfo segment = state.getActiveSegment();
    List<Integer> survivorIds =
        segment.getReplicasList().stream()
            .filter(replica -> !caller.membership().isLost(replica))
            .map(BrokerIdentity::getBrokerId)
            .toList();
    sealOnFirstUsableBroker(
        survivorIds.isEmpty() ? List.of(broker.context().identity().getBrokerId()) : survivorIds,
        SegmentKey.newBuilder().setRange(range).setEpoch(segment.getEpoch()).build(),
        result -> {
          if (result.hasErrorCode(ErrorCode.INVALID_REQUEST)) {
            checkEarlierSeal(range, result, callback);
          } else {
            callback.accept(result);
          }
        });
  }

  /** A retry finds the range writable. It succeeds if a gap shows that an unclean seal applied. */
  private void checkEarlierSeal(
      RangeKey range, Result<Empty> refusal, Consumer<Result<Empty>> callback) {
    readShard(
        Operation.newBuilder()
            .setListSegments(ListSegments.newBuilder().setRange(range).setLimit(1))
            .build(),
        Result.forwardFailure(
            callback,
            result ->
                callback.accept(
                    result.getSegmentPage().getGapEndOffsetsCount() > 0 ? Result.DONE : refusal)));
  }

  private void readShard(Operation operation, Consumer<Result<OperationResult>> callback) {
    broker.controlLoop().router().submitOperation(operation, BrokerCaller.TIMEOUT_NANOS, callback);
  }

  /** Only a replica's own broker knows whether it is damaged, so each is asked in turn. */
  private void sealOnFirstUsableBroker(
      List<Integer> brokerIds, SegmentKey key, Consumer<Result<Empty>> callback) {
    caller.callBroker(
        brokerIds.getFirst(),
        SEAL_LOCAL_REPLICA,
        key,
        result -> {
          if (brokerIds.size() > 1 && result.hasErrorCode(ErrorCode.RANGE_UNAVAILABLE)) {
            sealOnFirstUsableBroker(brokerIds.subList(1, brokerIds.size()), key, callback);
          } else {
            callback.accept(result);
          }
        });
  }
}
