package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.BrokerStatus;
import io.seglog.protocol.message.BrokerStatusRequest;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.protocol.message.SetBrokerStateRequest;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.server.operations.CommandSession.Command;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Drains, activates, decommissions and excludes brokers. Each request advances its action by a
 * step. A step first observes its target, then has the sender confirm the request, and then changes
 * only the data directory or the state version that it observed.
 */
record BrokerManager(
    MembershipService membership,
    BrokerCaller caller,
    ClusterHealthService healthService,
    ExclusionIntents intents) {
  private static final Result<ManageBrokerResponse> COMPLETE =
      Result.ofValue(ManageBrokerResponse.getDefaultInstance());
  private static final Result<ManageBrokerResponse> NEWER_DIRECTORY =
      describeRemainingWork("it has a newer data directory");
  private static final Result<ManageBrokerResponse> PRODUCER_BACKLOG =
      describeRemainingWork("Kafka batches to forward");

  /** The receiver's checks may each wait for a shard or a broker that does not answer. */
  private static final long FORWARDING_TIMEOUT_NANOS = 4 * BrokerCaller.TIMEOUT_NANOS;

  void manageBroker(Command command) {
    ManageBrokerRequest request = command.getRequest();
    Member member = membership.findMember(request.getBrokerId());
    BrokerIdentity namedStorage =
        BrokerIdentity.newBuilder()
            .setBrokerId(request.getBrokerId())
            .setStorageId(request.getStorageId())
            .build();
    boolean namesOtherStorage =
        request.hasStorageId()
            && (member == null || member.identity().getStorageId() != request.getStorageId());
    if (namesOtherStorage && request.getAction() == ManageBrokerRequest.Action.DECLARE_LOST) {
      declareLost(command, namedStorage, reportCompletion(command::sendResult));
    } else if (request.getPoll()
        && request.getAction() == ManageBrokerRequest.Action.DECOMMISSION
        && membership.isRemoved(namedStorage)) {
      // The reply to the last poll was lost, and a new broker may have the id by now.
      membership.removeMember(namedStorage, reportCompletion(command::sendResult));
    } else if (member == null) {
      manageFormerMember(request, command::sendResult);
    } else {
      manageMember(command, member);
    }
  }

  /** Repeats a removal, whose reply may have been lost or which may be on too few disks. */
  private void manageFormerMember(
      ManageBrokerRequest request, Consumer<Result<ManageBrokerResponse>> callback) {
    boolean isExclusion =
        request.getAction() == ManageBrokerRequest.Action.DECOMMISSION
            || request.getAction() == ManageBrokerRequest.Action.DECLARE_LOST;
    int brokerId = request.getBrokerId();
    var check = new UnknownBrokerCheck(membership, caller);
    membership
        .findRemovedStorage(brokerId)
        .filter(_ -> isExclusion)
        .ifPresentOrElse(
            storage ->
                check.checkIdIsNotReused(
                    brokerId,
                    Result.forwardFailure(
                        callback,
                        _ -> membership.removeMember(storage, reportCompletion(callback)))),
            () -> check.reportUnknownBroker(brokerId, callback));
  }

  private void manageMember(Command command, Member member) {
    int brokerId = member.getBrokerId();
    ManageBrokerRequest request = command.getRequest();
    switch (request.getAction()) {
      case ACTIVATE -> requireState(command, BrokerState.ACTIVE, _ -> command.sendResult(COMPLETE));
      case DRAIN ->
          requireState(
              command,
              BrokerState.DRAINING,
              status -> reportProgress(command, status, describeDrainProgress(brokerId, status)));
      case DECOMMISSION -> decommissionBroker(command, member);
      case DECLARE_LOST -> declareMemberLost(command, member);
      case ACTION_UNSPECIFIED, UNRECOGNIZED ->
          command.sendResult(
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

  /** Asks for a poll while work remains on the data directory that reported {@code status}. */
  private static void reportProgress(
      Command command, BrokerStatus status, Result<ManageBrokerResponse> progress) {
    command.sendResult(
        progress.equals(COMPLETE) || !status.hasStorageId()
            ? progress
            : progress.map(
                response -> response.toBuilder().setStorageId(status.getStorageId()).build()));
  }

  /**
   * Runs {@code nextStep} if the broker has entered {@code state} or, for a poll, is still in it.
   */
  private void requireState(Command command, BrokerState state, Consumer<BrokerStatus> nextStep) {
    int brokerId = command.getRequest().getBrokerId();
    caller.callBroker(
        brokerId,
        OperatorMethods.GET_BROKER_STATUS,
        createStatusRequest(brokerId),
        Result.forwardFailure(
            command::sendResult, status -> requireState(command, state, status, nextStep)));
  }

  private void requireState(
      Command command, BrokerState state, BrokerStatus status, Consumer<BrokerStatus> nextStep) {
    ManageBrokerRequest request = command.getRequest();
    int brokerId = request.getBrokerId();
    Result<Empty> check =
        request.getPoll()
            ? checkPoll(request, state, status)
            : status.getState() == state ? Result.DONE : checkOtherMembers(brokerId, state);
    if (status.getState() == BrokerState.STOPPING) {
      command.sendResult(
          Result.ofFailure(ErrorCode.UNREACHABLE, "broker " + brokerId + " is stopping"));
    } else if (check.isFailure()) {
      command.sendResult(Result.ofFailure(check.getFailure()));
    } else if (request.getPoll()) {
      nextStep.accept(status);
    } else {
      command.runIfAwaited(() ->
          setState(
              createStateRequest(brokerId, state, status).setCommandId(request.getCommandId()),
              Result.forwardFailure(command::sendResult, nextStep)));
    }
  }

  private static Result<Empty> checkPoll(
      ManageBrokerRequest request, BrokerState state, BrokerStatus status) {
    boolean hasOtherStorage = status.getStorageId() != request.getStorageId();
    return !hasOtherStorage && status.getState() == state
        ? Result.DONE
        : Result.ofFailure(
            ErrorCode.INVALID_REQUEST,
            "the command was cancelled, because broker %d %s"
                .formatted(
                    request.getBrokerId(),
                    hasOtherStorage
                        ? "has another data directory now"
                        : "is " + status.getState() + " now"));
  }

  private void decommissionBroker(Command command, Member member) {
    int brokerId = member.getBrokerId();
    if (membership.isLost(member.identity())) {
      removeLostMember(command, member);
    } else if (member.isDead()
        && !command.getRequest().getPoll()
        && membership.findRemovedStorage(brokerId).isPresent()) {
      // Gossip can reveal the empty mount point of a removed volume only after the removal.
      runIfEmpty(
          command,
          describeAbsentBroker(brokerId),
          () -> command.runIfAwaited(() -> removeMember(command, member.identity())));
    } else {
      requireState(
          command,
          BrokerState.DECOMMISSIONING,
          status -> advanceDecommission(command, member, status));
    }
  }

  private void advanceDecommission(Command command, Member member, BrokerStatus status) {
    int brokerId = member.getBrokerId();
    long storageId = member.identity().getStorageId();
    Result<Empty> otherMembers = checkOtherMembers(brokerId, BrokerState.DECOMMISSIONING);
    if (status.getStorageId() != storageId) {
      reportProgress(command, status, NEWER_DIRECTORY);
    } else if (otherMembers.isFailure()) {
      reportProgress(
          command, status, describeRemainingWork(otherMembers.getFailure().getMessage()));
    } else if (caller.isLocal(brokerId)) {
      forwardRequest(
          command, command.getRequest().toBuilder().setPoll(true).setStorageId(storageId));
    } else {
      // The broker orders its removal and a concurrent activation, so that only one succeeds.
      runIfEmpty(
          command,
          status,
          () ->
              setState(
                  createStateRequest(brokerId, BrokerState.DECOMMISSIONING, status)
                      .setStartsRemoval(true),
                  Result.forwardFailure(
                      command::sendResult,
                      lastStatus -> completeRemoval(command, member, lastStatus))));
    }
  }

  /** The start of the removal disconnects the last producers, whose batches must be stored. */
  private void completeRemoval(Command command, Member member, BrokerStatus status) {
    if (status.getUnlistedReplicaCount() > 0) {
      reportProgress(
          command,
          status,
          describeRemainingWork(
              "%d replicas from before a shard recovery to check. Those that remain have records that no shard serves, and the broker's log names them. Keep the broker, or give those records up with: seglog shard resume-cleanup ID --delete-unlisted"
                  .formatted(status.getUnlistedReplicaCount())));
    } else if (status.getHasProducerBacklog()) {
      reportProgress(command, status, PRODUCER_BACKLOG);
    } else {
      membership.removeEmptiedMember(
          member.identity(), reportExclusion(member.getBrokerId(), command::sendResult));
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
  private void removeLostMember(Command command, Member member) {
    caller.callLastAddress(
        member,
        OperatorMethods.GET_BROKER_STATUS,
        createStatusRequest(member.getBrokerId()),
        result -> {
          if (result.isSuccess()
              && result.getValue().getStorageId() != member.identity().getStorageId()) {
            command.sendResult(NEWER_DIRECTORY);
          } else {
            command.runIfAwaited(() -> removeMember(command, member.identity()));
          }
        });
  }

  private void removeMember(Command command, BrokerIdentity storage) {
    membership.removeMember(storage, reportExclusion(storage.getBrokerId(), command::sendResult));
  }

  private void runIfEmpty(Command command, BrokerStatus status, Runnable removal) {
    healthService.getHealth(
        List.of(command.getRequest().getBrokerId()),
        Result.forwardFailure(
            command::sendResult,
            health -> {
              Result<ManageBrokerResponse> progress =
                  describeDecommissionProgress(command.getRequest().getBrokerId(), status, health);
              if (progress.equals(COMPLETE)) {
                removal.run();
              } else {
                reportProgress(command, status, progress);
              }
            }));
  }

  private Result<ManageBrokerResponse> describeDecommissionProgress(
      int brokerId, BrokerStatus status, ClusterHealth health) {
    if (!isDrained(status)) {
      return describeDrainProgress(brokerId, status);
    }
    if (status.getHasProducerBacklog()) {
      return PRODUCER_BACKLOG;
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

  /** A replacement that has not joined lists its own data directory instead of the failed one. */
  private void declareMemberLost(Command command, Member member) {
    int brokerId = member.getBrokerId();
    OptionalLong awaitedId = membership.findAwaitedStorageId();
    if (caller.isLocal(brokerId) && awaitedId.isPresent() && !command.getRequest().hasStorageId()) {
      command.runIfAwaited(() ->
          forwardRequest(
              command, command.getRequest().toBuilder().setStorageId(awaitedId.getAsLong())));
    } else {
      declareLost(command, member.identity(), reportExclusion(brokerId, command::sendResult));
    }
  }

  private void declareLost(
      Command command, BrokerIdentity storage, Consumer<Result<Empty>> exclusionCallback) {
    Runnable exclusion =
        storage.equals(membership.getLocalMember().identity())
            ? () ->
                forwardRequest(
                    command, command.getRequest().toBuilder().setStorageId(storage.getStorageId()))
            : () -> membership.declareLost(storage, exclusionCallback);
    new LossVerifier(membership, caller)
        .verifyLoss(
            storage,
            Result.forwardFailure(
                command::sendResult, _ -> guardExclusion(command, storage, exclusion)));
  }

  private void guardExclusion(Command command, BrokerIdentity storage, Runnable exclusion) {
    if (membership.isLost(storage)) {
      command.runIfAwaited(exclusion);
      return;
    }
    ExclusionIntents.Announcement announcement = intents.createAnnouncement(storage);
    Consumer<Result<Empty>> lastStep =
        check -> {
          if (check.isSuccess()) {
            command.runIfAwaited(() -> excludeIfValid(command, announcement, exclusion));
          } else {
            announcement.withdrawIntent();
            command.sendResult(Result.ofFailure(check.getFailure()));
          }
        };
    announcement.sendIntent(
        Result.forwardFailure(
            lastStep,
            intendedStorages -> {
              if (command.getRequest().getAcceptsShardLoss()) {
                lastStep.accept(Result.DONE);
              } else {
                new QuorumGuard(membership, caller)
                    .checkExclusion(
                        storage,
                        intendedStorages,
                        Result.forwardFailure(
                            lastStep,
                            _ ->
                                new LastCopyGuard(membership, caller, healthService)
                                    .checkExclusion(storage, intendedStorages, lastStep)));
              }
            }));
  }

  private static void excludeIfValid(
      Command command, ExclusionIntents.Announcement announcement, Runnable exclusion) {
    if (announcement.isValid()) {
      exclusion.run();
    } else {
      command.sendResult(
          Result.ofFailure(ErrorCode.TIMEOUT, "the checks of the request have expired; repeat it"));
    }
  }

  /** An exclusion stops its broker, so another one must store and gossip it. */
  private void forwardRequest(Command command, ManageBrokerRequest.Builder request) {
    List<Member> members = listAcceptingMembers(request.getBrokerId());
    if (members.isEmpty()) {
      command.sendResult(createShortageResult(request.getBrokerId(), 1, /* mayRetry= */ true));
    } else {
      caller
          .rpc()
          .call(
              Endpoint.ofControlLoop(members.getFirst().info()),
              OperatorMethods.MANAGE_BROKER,
              request.build(),
              FORWARDING_TIMEOUT_NANOS,
              command::sendResult);
    }
  }

  private List<Member> listAcceptingMembers(int excludedBrokerId) {
    return membership.listMembers().stream()
        .filter(member -> member.getBrokerId() != excludedBrokerId && member.acceptsSegments())
        .toList();
  }

  private Result<Empty> checkOtherMembers(int brokerId, BrokerState state) {
    int requiredCount = LocalBrokerState.getRequiredBrokerCount(state);
    return listAcceptingMembers(brokerId).size() >= requiredCount
        ? Result.DONE
        : createShortageResult(
            brokerId, requiredCount, /* mayRetry= */ state != BrokerState.DRAINING);
  }

  /**
   * With {@code mayRetry}, the failure is retryable if the return of brokers that are down would
   * end the shortage. A drain is refused at once, so that its caller knows that it had no effect.
   */
  private <T> Result<T> createShortageResult(int brokerId, int requiredCount, boolean mayRetry) {
    long activeCount =
        membership.listMembers().stream()
            .filter(member -> member.getBrokerId() != brokerId)
            .filter(member -> !membership.isLost(member.identity()))
            .filter(member ->
                member.state() == BrokerState.ACTIVE || member.state() == BrokerState.STOPPING)
            .count();
    boolean isTemporary = activeCount >= requiredCount || !membership.isReady();
    return Result.ofFailure(
        (mayRetry && isTemporary) || !membership.isReady()
            ? ErrorCode.REPLICA_UNAVAILABLE
            : ErrorCode.INVALID_REQUEST,
        "only %d other brokers accept segments, and %d are required; %s a broker first"
            .formatted(
                listAcceptingMembers(brokerId).size(),
                requiredCount,
                isTemporary ? "start, repair or add" : "add or activate"));
  }

  private void setState(
      SetBrokerStateRequest.Builder request, Consumer<Result<BrokerStatus>> callback) {
    caller.callBroker(
        request.getBrokerId(), BrokerStatusService.SET_BROKER_STATE, request.build(), callback);
  }

  private static BrokerStatusRequest createStatusRequest(int brokerId) {
    return BrokerStatusRequest.newBuilder().setBrokerId(brokerId).build();
  }

  private static SetBrokerStateRequest.Builder createStateRequest(
      int brokerId, BrokerState state, BrokerStatus observedStatus) {
    return SetBrokerStateRequest.newBuilder()
        .setBrokerId(brokerId)
        .setState(state)
        .setExpectedVersion(observedStatus.getStateVersion());
  }

  private static boolean isDrained(BrokerStatus status) {
    return status.getActiveReplicaCount() == 0
        && status.getLedShardCount() == 0
        && status.getPendingGroupCount() == 0;
  }

  private Result<ManageBrokerResponse> describeDrainProgress(int brokerId, BrokerStatus status) {
    Result<Empty> capacity = checkOtherMembers(brokerId, BrokerState.DRAINING);
    return isDrained(status)
        ? COMPLETE
        : describeRemainingWork(
            "%d active segments, %d led shards and %d groups to hand over%s"
                .formatted(
                    status.getActiveReplicaCount(),
                    status.getLedShardCount(),
                    status.getPendingGroupCount(),
                    capacity.isSuccess() ? "" : "; " + capacity.getFailure().getMessage()));
  }

  private static Result<ManageBrokerResponse> describeRemainingWork(String description) {
    return Result.ofValue(ManageBrokerResponse.newBuilder().setRemainingWork(description).build());
  }
}
