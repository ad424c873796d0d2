package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.BrokerStatus;
import io.seglog.protocol.message.BrokerStatusRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.SetBrokerStateRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Changes the state of the local broker by compare-and-set. Before it leaves the {@code ACTIVE}
 * state, it reports itself as leaving and then asks other brokers whether they stay. Of concurrent
 * changes, the last to start thus sees all others, and a refused one was never in effect.
 */
final class LocalBrokerState {
  private static final int MAX_ASKED_BROKER_COUNT = 8;
  private static final int MAX_COMMAND_ID_COUNT = 256;
  private static final Result<Empty> CONCURRENT_CHANGE =
      Result.ofFailure(ErrorCode.REPLICA_UNAVAILABLE, "another command has changed the broker");

  private final MembershipService membership;
  private final BrokerCaller caller;
  private final SequencedSet<Long> appliedCommandIds = new LinkedHashSet<>();

  /** Starts at the random incarnation, so that it also identifies the process and its disk. */
  private long version;

  private int pendingChangeCount;

  LocalBrokerState(MembershipService membership, BrokerCaller caller) {
    this.membership = membership;
    this.caller = caller;
    version = membership.getLocalMember().identity().getIncarnation();
  }

  /** Returns how many other brokers must accept segments while a broker is in {@code state}. */
  static int getRequiredBrokerCount(BrokerState state) {
    return switch (state) {
      case DECOMMISSIONING -> ReplicaSet.FULL_SIZE;
      case DRAINING -> ReplicaSet.FULL_SIZE - 1;
      default -> 0;
    };
  }

  BrokerStatus.Builder describeState() {
    Member member = membership.getLocalMember();
    return BrokerStatus.newBuilder()
        .setState(member.state())
        .setStorageId(member.identity().getStorageId())
        .setStateVersion(version)
        .setLeaving(pendingChangeCount > 0);
  }

  void setState(SetBrokerStateRequest request, Consumer<Result<Empty>> callback) {
    if (!membership.isReady()) {
      // The join may replace the state of a restored data directory by the cluster's record.
      callback.accept(
          Result.ofFailure(
              ErrorCode.REPLICA_UNAVAILABLE,
              "broker %d has not joined the cluster yet".formatted(request.getBrokerId())));
    } else if (request.hasExpectedVersion() && request.getExpectedVersion() != version) {
      callback.accept(CONCURRENT_CHANGE);
    } else if (request.getStartsRemoval()) {
      startRemoval(callback);
    } else if (membership.isRemovalStarted() && request.getState() != BrokerState.DECOMMISSIONING) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.INVALID_REQUEST,
              "the removal of broker %1$d can no longer be cancelled; to finish it, run: seglog broker decommission %1$d"
                  .formatted(request.getBrokerId())));
    } else if (appliedCommandIds.contains(request.getCommandId())
        && request.getState() != membership.getLocalMember().state()) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.INVALID_REQUEST,
              "the command was applied, and a later one has made broker %d %s"
                  .formatted(request.getBrokerId(), membership.getLocalMember().state())));
    } else {
      changeState(request.getState(), request.getCommandId(), callback);
    }
  }

  private void startRemoval(Consumer<Result<Empty>> callback) {
    if (pendingChangeCount > 0
        || membership.getLocalMember().state() != BrokerState.DECOMMISSIONING) {
      callback.accept(CONCURRENT_CHANGE);
    } else {
      membership.startRemoval(() -> callback.accept(Result.DONE));
    }
  }

  /** A request that changes nothing also gets a version, so that no earlier one can follow it. */
  private void changeState(BrokerState state, long commandId, Consumer<Result<Empty>> callback) {
    long changeVersion = ++version;
    boolean needsCheck = state != membership.getLocalMember().state();
    pendingChangeCount++;
    new PeerCheck(
            needsCheck ? getRequiredBrokerCount(state) : 0,
            check -> {
              pendingChangeCount--;
              callback.accept(check.flatMap(_ -> applyState(state, commandId, changeVersion)));
            })
        .askBrokers();
  }

  private Result<Empty> applyState(BrokerState state, long commandId, long changeVersion) {
    if (version != changeVersion || membership.getLocalMember().state() == BrokerState.STOPPING) {
      return CONCURRENT_CHANGE;
    }
    version++;
    membership.applyLocalState(state);
    if (commandId != 0
        && appliedCommandIds.add(commandId)
        && appliedCommandIds.size() > MAX_COMMAND_ID_COUNT) {
      appliedCommandIds.removeFirst();
    }
    return Result.DONE;
  }

  /** Waits for {@code requiredCount} other brokers to report that they are and stay active. */
  private final class PeerCheck {
    private final int requiredCount;
    private final Consumer<Result<Empty>> callback;
    private int pendingCallCount;
    private int stayingCount;

    PeerCheck(int requiredCount, Consumer<Result<Empty>> callback) {
      this.requiredCount = requiredCount;
      this.callback = callback;
    }

    void askBrokers() {
      if (requiredCount == 0) {
        callback.accept(Result.DONE);
        return;
      }
      List<Member> members = new ArrayList<>(membership.listMembers());
      members.removeIf(member -> caller.isLocal(member.getBrokerId()) || !member.acceptsSegments());
      Collections.shuffle(members, caller.rpc().getEnvironment().random());
      pendingCallCount = Math.min(members.size(), MAX_ASKED_BROKER_COUNT);
      failIfExhausted();
      for (Member member : members.subList(0, pendingCallCount)) {
        caller.callLastAddress(
            member,
            OperatorMethods.GET_BROKER_STATUS,
            BrokerStatusRequest.newBuilder().setBrokerId(member.getBrokerId()).build(),
            this::handleStatus);
      }
    }

    private void handleStatus(Result<BrokerStatus> status) {
      pendingCallCount--;
      boolean isStaying =
          status.isSuccess()
              && status.getValue().getState() == BrokerState.ACTIVE
              && !status.getValue().getLeaving();
      if (isStaying && ++stayingCount == requiredCount) {
        callback.accept(Result.DONE);
      }
      failIfExhausted();
    }

    /** The failure is retryable. Gossip tells a later attempt whether the shortage is permanent. */
    private void failIfExhausted() {
      if (pendingCallCount == 0 && stayingCount < requiredCount) {
        callback.accept(
            Result.ofFailure(
                ErrorCode.REPLICA_UNAVAILABLE,
                "only %d other brokers confirmed that they stay active, and %d are required"
                    .formatted(stayingCount, requiredCount)));
      }
    }
  }
}
