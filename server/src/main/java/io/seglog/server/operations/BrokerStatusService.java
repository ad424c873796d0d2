package io.seglog.server.operations;

import io.seglog.metadata.health.ShardHealthScanner;
import io.seglog.metadata.hosting.ShardHost;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.BrokerStatus;
import io.seglog.protocol.message.BrokerStatusRequest;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.SetBrokerStateRequest;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.StalledRange;
import io.seglog.protocol.message.raft.ShardReplicaStatus;
import io.seglog.replication.BlockedRecovery;
import io.seglog.replication.maintenance.AuditProgress;
import io.seglog.server.Broker;
import io.seglog.storage.SegmentStore;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Reports the status of a broker, and sets the state of the local one. */
record BrokerStatusService(
    Broker broker, BrokerCaller caller, LocalBrokerState localState, DiskProbe diskProbe) {
  static final RpcMethod<SetBrokerStateRequest, BrokerStatus> SET_BROKER_STATE =
      new RpcMethod<>(
          MessageType.SET_BROKER_STATE, SetBrokerStateRequest.parser(), BrokerStatus.parser());

  void getStatus(BrokerStatusRequest request, Consumer<Result<BrokerStatus>> callback) {
    if (caller.isLocal(request.getBrokerId())) {
      getLocalStatus(
          request.getMetricNamesList(),
          request.getAwaitsProducerBacklog()
              ? Result.forwardFailure(callback, status -> addAwaitedBacklog(status, callback))
              : callback);
    } else if (caller.membership().findMember(request.getBrokerId()) == null) {
      new UnknownBrokerCheck(broker.controlLoop().membership(), caller)
          .reportUnknownBroker(request.getBrokerId(), callback);
    } else {
      caller.callBroker(
          request.getBrokerId(), OperatorMethods.GET_BROKER_STATUS, request, callback);
    }
  }

  void setState(SetBrokerStateRequest request, Consumer<Result<BrokerStatus>> callback) {
    if (!caller.isLocal(request.getBrokerId())) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.UNREACHABLE,
              "another broker now has the address of broker " + request.getBrokerId()));
    } else if (request.getStartsRemoval()) {
      UnlistedReplicas.checkReplicas(
          broker,
          count -> {
            if (count == 0) {
              applyState(request, callback);
            } else {
              getLocalStatus(
                  List.of(),
                  result ->
                      callback.accept(
                          result.map(status ->
                              status.toBuilder().setUnlistedReplicaCount(count).build())));
            }
          });
    } else {
      applyState(request, callback);
    }
  }

  private void applyState(SetBrokerStateRequest request, Consumer<Result<BrokerStatus>> callback) {
    localState.setState(
        request, Result.forwardFailure(callback, _ -> getLocalStatus(List.of(), callback)));
  }

  private void getLocalStatus(List<String> metricNames, Consumer<Result<BrokerStatus>> callback) {
    LoopStatus.collectStatuses(
        broker,
        statuses ->
            broker.<List<BlockedRecovery>>queryDataLoops(
                (loop, done) -> done.accept(loop.replication().listBlockedRecoveries()),
                recoveries ->
                    addProducerBacklog(buildStatus(statuses, recoveries, metricNames), callback)));
  }

  /** The request needs only the permission to describe, so gossip decides whether quotas end. */
  private void addAwaitedBacklog(BrokerStatus status, Consumer<Result<BrokerStatus>> callback) {
    boolean liftsQuota =
        PeerDrainBarrier.isQuorumAtRisk(broker.controlLoop().membership())
            && caller.membership().listMembers().stream()
                .anyMatch(member -> member.state() == BrokerState.STOPPING && !member.isDead());
    broker
        .kafkaListener()
        .checkProducerBacklog(
            liftsQuota, hasBacklog -> reportBacklog(status, hasBacklog, callback));
  }

  private static void reportBacklog(
      BrokerStatus status, boolean hasBacklog, Consumer<Result<BrokerStatus>> callback) {
    callback.accept(Result.ofValue(status.toBuilder().setHasProducerBacklog(hasBacklog).build()));
  }

  /** The process exits as soon as it is removed, so its producers must leave before that. */
  private void addProducerBacklog(BrokerStatus status, Consumer<Result<BrokerStatus>> callback) {
    boolean isRemovalStarted = broker.controlLoop().membership().isRemovalStarted();
    // A range counts as active while a forwarded batch looks up its leader.
    if (status.getState() != BrokerState.DECOMMISSIONING
        || (status.getActiveReplicaCount() > 0 && !isRemovalStarted)) {
      callback.accept(Result.ofValue(status));
      return;
    }
    if (isRemovalStarted) {
      // The host may be switched off before this broker learns of its removal.
      broker.<Boolean>queryDataLoops(
          (loop, done) -> {
            loop.nativeService().disconnectProducers();
            done.accept(true);
          },
          _ -> {});
    }
    broker
        .kafkaListener()
        .disconnectUnacknowledgedProducers(
            isRemovalStarted, hasBacklog -> reportBacklog(status, hasBacklog, callback));
  }

  private BrokerStatus buildStatus(
      List<LoopStatus> statuses, List<List<BlockedRecovery>> recoveries, List<String> metricNames) {
    ShardHost shardHost = broker.controlLoop().shardHost();
    List<ShardReplicaStatus> shardReplicas = shardHost.describeReplicas();
    SegmentStore.Health health =
        shardHost.hasStorageFailed()
            ? SegmentStore.Health.FAILED
            : Collections.max(List.of(LoopStatus.findWorstHealth(statuses), diskProbe.getHealth()));
    return localState
        .describeState()
        .setReady(broker.isReady())
        .setProducerDrainPending(broker.kafkaListener().isDrainPending())
        .addAllAuditedShardIds(listAuditedShardIds())
        .addAllMetricValues(
            metricNames.stream()
                .map(broker.controlLoop().environment().metrics()::getValue)
                .toList())
        .setStorageHealth(health.name())
        .setActiveReplicaCount(LoopStatus.sumActiveReplicas(statuses))
        .setPendingReplicaCount(statuses.stream().mapToInt(LoopStatus::pendingReplicaCount).sum())
        .setPendingGroupCount(broker.controlLoop().groups().getMover().countPendingGroups())
        .setPendingPredecessorCount(broker.controlLoop().membership().getPendingPredecessorCount())
        .setHostedShardCount(shardHost.countMemberships())
        .setLedShardCount(
            (int)
                shardReplicas.stream()
                    .filter(
                        replica -> replica.hasLeaderId() && caller.isLocal(replica.getLeaderId()))
                    .count())
        .addAllStalledRanges(
            recoveries.stream()
                .flatMap(List::stream)
                .limit(ShardHealthScanner.MAX_STALLED_RANGE_COUNT)
                .map(BrokerStatusService::describeRecovery)
                .toList())
        .build();
  }

  private List<Integer> listAuditedShardIds() {
    AuditProgress progress = broker.getAuditProgress();
    return broker.controlLoop().membership().getShardMap().listShards().stream()
        .map(ShardInfo::getShardId)
        .filter(shardId -> progress.complete() || progress.shardIds().contains(shardId))
        .toList();
  }

  private static StalledRange describeRecovery(BlockedRecovery recovery) {
    return StalledRange.newBuilder()
        .setTopicName(recovery.topicName())
        .setRangeIndex(recovery.segmentId().rangeId().index())
        .addAllAwaitedBrokerIds(recovery.awaitedBrokerIds())
        .addAllLostBrokerIds(recovery.lostBrokerIds())
        .build();
  }
}
