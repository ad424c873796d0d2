package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.BrokerStatus;
import io.seglog.protocol.message.ClusterHealth;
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

  void manageBroker(ManageBrokerRequest request, Consumer<Result<ManageBrokerResponse>> callback) {
    int brokerId = request.getBrokerId();
    Member member = membership.findMember(brokerId);
    if (member == null) {
      callback.accept(BrokerCaller.createUnknownBrokerResult(brokerId));
      return;
    }
    switch (request.getAction()) {
      case ACTIVATE ->
          setState(
              brokerId,
              BrokerState.ACTIVE,
              Result.forwardFailure(callback, _ -> callback.accept(COMPLETE)));
      case DRAIN -> drainBroker(brokerId, callback);
      case DECOMMISSION -> decommissionBroker(request, member, deferUntilDurable(callback));
      case DECLARE_LOST -> deferUntilDurable(callback).accept(declareLost(member));
      case ACTION_UNSPECIFIED, UNRECOGNIZED ->
          callback.accept(
              Result.ofFailure(
                  ErrorCode.UNSUPPORTED, "action=" + request.getActionValue() + " is unknown"));
    }
  }

  /** Reports completion only after the exclusion is on disk, since nobody repeats it afterwards. */
  private Consumer<Result<ManageBrokerResponse>> deferUntilDurable(
      Consumer<Result<ManageBrokerResponse>> callback) {
    return result -> {
      if (result.equals(COMPLETE)) {
        membership.awaitDurability(saved -> callback.accept(saved.flatMap(_ -> COMPLETE)));
      } else {
        callback.accept(result);
      }
    };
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
      callback.accept(removeMember(brokerId));
    } else if (otherMembers.isFailure()) {
      callback.accept(Result.ofFailure(otherMembers.getFailure()));
    } else if (caller.isLocal(brokerId)) {
      // The removal stops the broker, so another one must gossip it.
      caller.callBroker(
          otherMembers.getValue().getFirst().getBrokerId(),
          OperatorMethods.MANAGE_BROKER,
          request,
          callback);
    } else {
      setState(
          brokerId,
          BrokerState.DECOMMISSIONING,
          Result.forwardFailure(
              callback,
              status ->
                  healthService.getHealth(result ->
                      callback.accept(
                          result.flatMap(health -> removeIfEmpty(brokerId, status, health))))));
    }
  }

  private Result<ManageBrokerResponse> removeIfEmpty(
      int brokerId, BrokerStatus status, ClusterHealth health) {
    if (!isDrained(status)) {
      return describeDrainProgress(status);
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
    return removeMember(brokerId);
  }

  private Result<ManageBrokerResponse> removeMember(int brokerId) {
    return membership.removeMember(brokerId).flatMap(_ -> COMPLETE);
  }

  private Result<ManageBrokerResponse> declareLost(Member member) {
    if (member.liveness() == Liveness.ALIVE
        && !member.load().getRefusesSegments()
        && !membership.isLost(member.identity())) {
      // Retryable, because gossip may not have noticed the failure yet.
      return Result.ofFailure(
          ErrorCode.REPLICA_UNAVAILABLE,
          "broker %1$d is running; stop it first, or run: seglog broker decommission %1$d"
              .formatted(member.getBrokerId()));
    }
    return membership.declareLost(member.getBrokerId()).flatMap(_ -> COMPLETE);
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
        SetBrokerStateRequest.newBuilder().setBrokerId(brokerId).setState(state).build(),
        callback);
  }

  private static boolean isDrained(BrokerStatus status) {
    return status.getActiveReplicaCount() == 0 && status.getLedShardCount() == 0;
  }

  private static Result<ManageBrokerResponse> describeDrainProgress(BrokerStatus status) {
    return isDrained(status)
        ? COMPLETE
        : describeRemainingWork(
            "%d active segments and %d led shards to hand over"
                .formatted(status.getActiveReplicaCount(), status.getLedShardCount()));
  }

  private static Result<ManageBrokerResponse> describeRemainingWork(String description) {
    return Result.ofValue(ManageBrokerResponse.newBuilder().setRemainingWork(description).build());
  }
}
