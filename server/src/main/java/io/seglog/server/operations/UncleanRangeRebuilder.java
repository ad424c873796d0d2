package io.seglog.server.operations;

import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentKey;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/** Extends an unclean seal to the range's sealed segments that have no complete replica left. */
record UncleanRangeRebuilder(Broker broker, BrokerCaller caller, UncleanSealer sealer) {
  static final RpcMethod<SegmentKey, Empty> SALVAGE_SEALED_SEGMENT =
      new RpcMethod<>(MessageType.SALVAGE_SEALED_SEGMENT, SegmentKey.parser(), Empty.parser());

  /** Seals the active segment first, so that appends do not wait for the sealed ones. */
  void rebuildRange(RpcCall<RangeKey, Empty> call) {
    RangeKey range = call.getRequest();
    var lostSegments = new ArrayDeque<SegmentInfo>();
    var uncleanSegments = new ArrayList<SegmentInfo>();
    var epochsByHolders = new LinkedHashMap<List<Integer>, Integer>();
    Consumer<Result<Empty>> callback =
        Result.forwardFailure(
            call::sendResult,
            (Empty _) ->
                confirmHolders(range, epochsByHolders.entrySet().iterator(), call::sendResult));
    Consumer<Result<Empty>> onSealResult =
        result -> {
          // INVALID_REQUEST says that the active segment needs no unclean seal.
          if (!lostSegments.isEmpty()
              && (result.isSuccess() || result.hasErrorCode(ErrorCode.INVALID_REQUEST))) {
            call.runIfAwaited(() -> rebuildNextSegment(range, lostSegments, callback));
          } else if (!uncleanSegments.isEmpty() && result.hasErrorCode(ErrorCode.INVALID_REQUEST)) {
            // A retry can arrive after the rebuild that an earlier request started.
            callback.accept(Result.DONE);
          } else {
            callback.accept(result);
          }
        };
    visitSegments(
        range,
        0,
        segment -> {
          if (isLost(segment)) {
            lostSegments.add(segment);
            return;
          }
          if (segment.getUnclean()) {
            uncleanSegments.add(segment);
          }
          if (segment.hasEndOffset() && segment.getSizeBytes() > 0) {
            epochsByHolders.putIfAbsent(listHolderIds(segment), segment.getEpoch());
          }
        },
        Result.forwardFailure(callback, _ -> sealer.sealRange(call, onSealResult)));
  }

  void rebuildLocalReplica(SegmentKey key, Consumer<Result<Empty>> callback) {
    SegmentId segmentId = SegmentId.fromKey(key);
    DataLoop loop =
        broker.dataLoops().get(segmentId.rangeId().getLoopIndex(broker.dataLoops().size()));
    Consumer<Result<Empty>> boundCallback = broker.getEventLoop().bindCallback(callback);
    loop.getEventLoop()
        .execute(() -> loop.replication().rebuildSegmentUncleanly(segmentId, boundCallback));
  }

  private void visitSegments(
      RangeKey range,
      long fromOffset,
      Consumer<SegmentInfo> visitor,
      Consumer<Result<Empty>> callback) {
    var request = ListSegments.newBuilder().setRange(range).setFromOffset(fromOffset);
    broker
        .controlLoop()
        .router()
        .submitOperation(
            Operation.newBuilder().setListSegments(request).build(),
            BrokerCaller.TIMEOUT_NANOS,
            Result.forwardFailure(
                callback,
                result -> {
                  List<SegmentInfo> segments = result.getSegmentPage().getSegmentsList();
                  segments.forEach(visitor);
                  if (result.getSegmentPage().getHasMore()) {
                    visitSegments(range, segments.getLast().getEndOffset(), visitor, callback);
                  } else {
                    callback.accept(Result.DONE);
                  }
                }));
  }

  private List<Integer> listHolderIds(SegmentInfo segment) {
    return segment.getReplicasList().stream()
        .filter(ReplicaSet.fromSegment(segment)::isComplete)
        .filter(replica -> !caller.membership().isLost(replica))
        .map(BrokerIdentity::getBrokerId)
        .toList();
  }

  /**
   * Succeeds if a complete replica of each set answers. This broker may not have learned of a loss
   * yet, and must not report a range as readable for that reason.
   */
  private void confirmHolders(
      RangeKey range,
      Iterator<Map.Entry<List<Integer>, Integer>> sets,
      Consumer<Result<Empty>> callback) {
    if (!sets.hasNext()) {
      callback.accept(Result.DONE);
      return;
    }
    Map.Entry<List<Integer>, Integer> set = sets.next();
    var key = SegmentKey.newBuilder().setRange(range).setEpoch(set.getValue()).build();
    confirmAnyHolder(
        key,
        set.getKey(),
        Result.forwardFailure(callback, _ -> confirmHolders(range, sets, callback)));
  }

  /** A rebuild request has no effect on a complete replica. */
  private void confirmAnyHolder(
      SegmentKey key, List<Integer> holderIds, Consumer<Result<Empty>> callback) {
    if (holderIds.isEmpty()) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.RANGE_UNAVAILABLE,
              "the range takes appends, but no complete replica of the sealed segment with epoch=%d answers; start its brokers, and declare lost only a disk that is gone for good"
                  .formatted(key.getEpoch())));
      return;
    }
    caller.callBroker(
        holderIds.getFirst(),
        SALVAGE_SEALED_SEGMENT,
        key,
        result -> {
          if (result.isSuccess()) {
            callback.accept(result);
          } else {
            confirmAnyHolder(key, holderIds.subList(1, holderIds.size()), callback);
          }
        });
  }

  private boolean isLost(SegmentInfo segment) {
    return segment.hasEndOffset()
        && ReplicaSet.fromSegment(segment).hasLostAllCopies(caller.membership()::isLost);
  }

  private void rebuildNextSegment(
      RangeKey range, Queue<SegmentInfo> segments, Consumer<Result<Empty>> callback) {
    SegmentInfo segment = segments.poll();
    if (segment == null) {
      callback.accept(Result.DONE);
      return;
    }
    caller.callBroker(
        segment.getReplicasList().stream()
            .filter(replica -> !caller.membership().isLost(replica))
            .findFirst()
            .orElse(broker.context().identity())
            .getBrokerId(),
        SALVAGE_SEALED_SEGMENT,
        SegmentKey.newBuilder().setRange(range).setEpoch(segment.getEpoch()).build(),
        Result.forwardFailure(callback, _ -> rebuildNextSegment(range, segments, callback)));
  }
}
