package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.BrokerStatus;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.protocol.message.SetBrokerStateRequest;
import java.util.List;
import java.util.function.Consumer;

/**
 * Drains, activates, decommissions and excludes brokers. Each request advances its action by a
 * step.
 */
record BrokerManager(
    MembershipService membership, BrokerCaller caller, ClusterHealthService healthService) {
  private static final Result<ManageBrokerResponse> COMPLETE =
      Result.ofValue(ManageBrokerResponse.getDefaultInstance());
  private static final Result<ManageBrokerResponse> NEWER_DIRECTORY =
      describeRemainingWork("it has a newer data directory");

  void manageBroker(ManageBrokerRequest request, Consumer<Result<ManageBrokerResponse>> callback) {
    int brokerId = request.getBrokerId();
    Member member = membership.findMember(brokerId);
    if (request.getAction() == ManageBrokerRequest.Action.DECLARE_LOST
        && request.hasStorageId()
        && (member == null || member.identity().getStorageId() != request.getStorageId())) {
      membership.declareLost(
          BrokerIdentity.newBuilder()
              .setBrokerId(brokerId)
              .setStorageId(request.getStorageId())
              .build(),
          reportCompletion(callback));
    } else if (member == null) {
      manageFormerMember(request, callback);
    } else {
      manageMember(request, member, callback);
    }
  }

  /** Repeats a removal, whose reply may have been lost or which may be on too few disks. */
  private void manageFormerMember(
      ManageBrokerRequest request, Consumer<Result<ManageBrokerResponse>> callback) {
    boolean isExclusion =
        request.getAction() == ManageBrokerRequest.Action.DECOMMISSION
            || request.getAction() == ManageBrokerRequest.Action.DECLARE_LOST;
    membership
        .findRemovedStorage(request.getBrokerId())
        .filter(_ -> isExclusion)
        .ifPresentOrElse(
            storage -> membership.removeMember(storage, reportCompletion(callback)),
            () -> callback.accept(caller.createUnknownBrokerResult(request.getBrokerId())));
  }

  private void manageMember(
      ManageBrokerRequest request, Member member, Consumer<Result<ManageBrokerResponse>> callback) {
    int brokerId = member.getBrokerId();
    switch (request.getAction()) {
      case ACTIVATE -> setState(brokerId, BrokerState.ACTIVE, reportCompletion(callback));
      case DRAIN -> drainBroker(brokerId, callback);
      case DECOMMISSION -> decommissionBroker(request, member, callback);
      case DECLARE_LOST -> declareLost(request, member, callback);
      case ACTION_UNSPECIFIED, UNRECOGNIZED ->
          callback.accept(
              Result.ofFailure(
                  ErrorCode.UNSUPPORTED, "action=" + request.getActionValue() + " is unknown"));
    }
  }

  private static <T> Consumer<Result<T>> reportCompletion(
      Consumer<Result<ManageBrokerResponse>> callback) {
    return Result.forwardFailure(callback, _ -> callback.accept(COMPLETE));
  }

  /** The brokers that store an exclusion may reveal that the local table named an earlier disk. */
  private Consumer<Result<Empty>> reportExclusion(
      int brokerId, Consumer<Result<ManageBrokerResponse>> callback) {
    return Result.forwardFailure(
        callback,
        _ -> {
          Member current = membership.findMember(brokerId);
          callback.accept(
              current == null || membership.isLost(current.identity())
                  ? COMPLETE
                  : NEWER_DIRECTORY);
        });
  }

  private void drainBroker(int brokerId, Consumer<Result<ManageBrokerResponse>> callback) {
    Result<List<Member>> otherMembers = requireOtherMembers(brokerId, ReplicaSet.FULL_SIZE - 1);
    if (otherMembers.isFailure()) {
      callback.accept(Result.ofFailure(otherMembers.getFailure()));
      return;
    }
    setState(
        brokerId,
        BrokerState.DRAINING,
        result -> callback.accept(result.flatMap(BrokerManager::describeDrainProgress)));
  }

  private void decommissionBroker(
      ManageBrokerRequest request, Member member, Consumer<Result<ManageBrokerResponse>> callback) {
    int brokerId = member.getBrokerId();
    Result<List<Member>> otherMembers = requireOtherMembers(brokerId, ReplicaSet.FULL_SIZE);
    if (membership.isLost(member.identity())) {
      removeLostMember(member, callback);
    } else if (member.isDead() && membership.findRemovedStorage(brokerId).isPresent()) {
      // Gossip can reveal the empty mount point of a removed volume only after the removal.
      healthService.getHealth(
          Result.forwardFailure(
              callback,
              health -> removeIfEmpty(member, describeAbsentBroker(brokerId), health, callback)));
    } else if (otherMembers.isFailure()) {
      callback.accept(Result.ofFailure(otherMembers.getFailure()));
    } else if (caller.isLocal(brokerId)) {
      forwardRequest(request, callback);
    } else {
      setState(
          brokerId,
          BrokerState.DECOMMISSIONING,
          Result.forwardFailure(
              callback,
              status ->
                  healthService.getHealth(
                      Result.forwardFailure(
                          callback, health -> removeIfEmpty(member, status, health, callback)))));
    }
  }

  private BrokerStatus describeAbsentBroker(int brokerId) {
    long shardCount =
        membership.getShardMap().listShards().stream()
            .filter(shard -> shard.getVoterIdsList().contains(brokerId))
            .count();
    return BrokerStatus.newBuilder().setHostedShardCount((int) shardCount).build();
  }

  /** The broker may have rejoined with an empty disk, and may use it before gossip reports that. */
  private void removeLostMember(Member member, Consumer<Result<ManageBrokerResponse>> callback) {
    int brokerId = member.getBrokerId();
    caller.callLastAddress(
        member,
        BrokerStatusService.SET_BROKER_STATE,
        createStateRequest(brokerId, BrokerState.DECOMMISSIONING),
        status -> {
          if (status.isSuccess()) {
            callback.accept(NEWER_DIRECTORY);
          } else {
            membership.removeMember(member.identity(), reportExclusion(brokerId, callback));
          }
        });
  }

  private void removeIfEmpty(
      Member member,
      BrokerStatus status,
      ClusterHealth health,
      Consumer<Result<ManageBrokerResponse>> callback) {
    Result<ManageBrokerResponse> progress =
        describeDecommissionProgress(member.getBrokerId(), status, health);
    if (progress.equals(COMPLETE)) {
      membership.removeMember(member.identity(), reportExclusion(member.getBrokerId(), callback));
    } else {
      callback.accept(progress);
    }
  }

  private static Result<ManageBrokerResponse> describeDecommissionProgress(
      int brokerId, BrokerStatus status, ClusterHealth health) {
    if (!isDrained(status)) {
      return describeDrainProgress(status);
    }
    if (status.getPendingPredecessorCount() > 0) {
      // Only this broker excludes them. After its removal, gossip would list one as a dead member.
      return describeRemainingWork(
          status.getPendingPredecessorCount() + " other data directories of it to exclude");
    }
    if (health.getUnavailableShardIdsCount() > 0) {
      return describeRemainingWork(
          "shards " + health.getUnavailableShardIdsList() + " do not answer");
    }
    long segmentCount = health.getSegmentCountsByBrokerOrDefault(brokerId, 0);
    if (segmentCount > 0 || status.getHostedShardCount() > 0) {
      return describeRemainingWork(
          "%d segments and %d shard replicas to move"
              .formatted(segmentCount, status.getHostedShardCount()));
    }
    return COMPLETE;
  }

  private void declareLost(
      ManageBrokerRequest request, Member member, Consumer<Result<ManageBrokerResponse>> callback) {
    int brokerId = member.getBrokerId();
    if (member.liveness() == Liveness.ALIVE && !member.load().getRefusesSegments()) {
      // Retryable, because gossip may not have noticed the failure yet.
      callback.accept(
          Result.ofFailure(
              ErrorCode.REPLICA_UNAVAILABLE,
              "broker %1$d is running; stop it first, or run: seglog broker decommission %1$d"
                  .formatted(brokerId)));
    } else if (caller.isLocal(brokerId)) {
      forwardRequest(request, callback);
    } else {
      membership.declareLost(member.identity(), reportExclusion(member.getBrokerId(), callback));
    }
  }

  /** An exclusion stops its broker, so another one must store and gossip it. */
  private void forwardRequest(
      ManageBrokerRequest request, Consumer<Result<ManageBrokerResponse>> callback) {
    Result<List<Member>> otherMembers = requireOtherMembers(request.getBrokerId(), 1);
    if (otherMembers.isFailure()) {
      callback.accept(Result.ofFailure(otherMembers.getFailure()));
    } else {
      caller.callBroker(
          otherMembers.getValue().getFirst().getBrokerId(),
          OperatorMethods.MANAGE_BROKER,
          request,
          callback);
    }
  }

  private Result<List<Member>> requireOtherMembers(int brokerId, int minimumCount) {
    List<Member> members =
        membership.listMembers().stream()
            .filter(member -> member.getBrokerId() != brokerId && member.acceptsSegments())
            .toList();
    return members.size() >= minimumCount
        ? Result.ofValue(members)
        : Result.ofFailure(
            ErrorCode.INVALID_REQUEST,
            "only %d other brokers accept segments, and %d are required; add or activate a broker first"
                .formatted(members.size(), minimumCount));
  }

  private void setState(int brokerId, BrokerState state, Consumer<Result<BrokerStatus>> callback) {
    caller.callBroker(
        brokerId,
        BrokerStatusService.SET_BROKER_STATE,
        createStateRequest(brokerId, state),
        callback);
  }

  private static SetBrokerStateRequest createStateRequest(int brokerId, BrokerState state) {
    return SetBrokerStateRequest.newBuilder().setBrokerId(brokerId).setState(state).build();
  }

  private static boolean isDrained(BrokerStatus status) {
    return status.getActiveReplicaCount() == 0
        && status.getLedShardCount() == 0
        && status.getPendingGroupCount() == 0;
  }

  private static Result<ManageBrokerResponse> describeDrainProgress(BrokerStatus status) {
    return isDrained(status)
        ? COMPLETE
        : describeRemainingWork(
            "%d active segments, %d led shards and %d groups to hand over"
                .formatted(
                    status.getActiveReplicaCount(),
                    status.getLedShardCount(),
                    status.getPendingGroupCount()));
  }

  private static Result<ManageBrokerResponse> describeRemainingWork(String description) {
    return Result.ofValue(ManageBrokerResponse.newBuilder().setRemainingWork(description).build());
  }
}
