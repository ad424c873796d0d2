package io.seglog.metadata.routing;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardRequest;
import io.seglog.protocol.message.ShardResponse;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Tracks the leader of one shard, from the shard map and from responses. While the leader is
 * unknown or silent, it probes the voters: they know a new leader before gossip does, and a probe
 * adds no work to a leader that is merely slow.
 */
final class LeaderLocator {

  private static final int SILENT_TICKS_BEFORE_PROBE = 8;

  /**
   * An outage that outlasts an election is probed only on every {@code SLOW_PROBE_TICKS}th tick.
   */
  private static final int FAST_PROBE_TICKS = 120;

  private static final int SLOW_PROBE_TICKS = 10;

  /** A silent leader that gossip does not suspect is probably only slow. */
  private static final int UNSUSPECTED_PROBE_TICKS = 40;

  /** Gossip can be later than an election, so the first probes of any silence are closer. */
  private static final int ELECTION_TICKS = 80;

  /** Limit, per outage, on the probes that follow a failed call without waiting for a tick. */
  private static final int MAX_EARLY_PROBE_COUNT = 3;

  private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int NO_LEADER = -1;

  private final RpcNode rpc;
  private final Membership membership;
  private final ProbeLimiter probeLimiter;
  private final Runnable leaderListener;
  private final LongAdder probeCount;
  private final ForwardedLeaderRoute forwardedRoute;
  private ShardInfo shard;
  private int leaderId = NO_LEADER;
  private long leaderTerm = -1;
  private int silentTickCount;
  private int remainingEarlyProbeCount = MAX_EARLY_PROBE_COUNT;
  private int nextVoterIndex;

  /** {@code leaderListener} runs whenever a hint names a leader to try. */
  LeaderLocator(
      RpcNode rpc,
      Membership membership,
      ProbeLimiter probeLimiter,
      ShardInfo shard,
      Runnable leaderListener) {
    this.probeLimiter = probeLimiter;
    this.rpc = rpc;
    this.membership = membership;
    this.shard = shard;
    forwardedRoute = new ForwardedLeaderRoute(rpc, membership);
    this.leaderListener = leaderListener;
    nextVoterIndex = rpc.getEnvironment().random().nextInt(1 << 16);
    probeCount =
        rpc.getEnvironment()
            .metrics()
            .registerCounter(
                "shard_leader_probes", "Probes for the unknown or silent leader of a shard.");
    if (shard.hasLeaderId()) {
      leaderId = shard.getLeaderId();
      leaderTerm = shard.getTerm();
    }
  }

  boolean hasLeader() {
    return leaderId != NO_LEADER;
  }

  int getLeaderId() {
    return leaderId;
  }

  /** Called when the first operation starts to wait. */
  void startMonitoring() {
    silentTickCount = 0;
  }

  void onShardChange(ShardInfo newShard) {
    shard = newShard;
    if (shard.hasLeaderId()) {
      considerHint(shard.getTerm(), shard.getLeaderId(), !hasLeader());
    }
  }

  /** Sends a request to the leader, which must be known. A refusal is reported as a failure. */
  void callLeader(List<Operation> operations, Consumer<Result<ShardResponse>> callback) {
    int targetId = leaderId;
    long targetTerm = leaderTerm;
    Consumer<Result<ShardResponse>> handler =
        response -> {
          Result<ShardResponse> result =
              response.flatMap(
                  value -> value.hasRefusal() ? Result.ofFailure(value.getRefusal()) : response);
          if (leaderId == targetId && result.isSuccess()) {
            silentTickCount = 0;
            remainingEarlyProbeCount = MAX_EARLY_PROBE_COUNT;
          } else if (leaderId == targetId && leaderTerm == targetTerm) {
            leaderId = NO_LEADER;
          }
          // Only a newer term counts here, or two stale members could redirect to each other
          // forever.
          considerResponse(response, false);
          probeEarly();
          callback.accept(result);
        };
    if (!forwardedRoute.tryCall(
        targetId, createRequest(operations), REQUEST_TIMEOUT_NANOS, handler)) {
      callBroker(
          targetId,
          operations,
          REQUEST_TIMEOUT_NANOS,
          response -> {
            if (response.isFailure()) {
              forwardedRoute.recordDirectFailure(targetId);
            }
            handler.accept(response);
          });
    }
  }

  /** Called at each tick while an operation waits for the leader. */
  void runTick() {
    silentTickCount++;
    int intervalTicks =
        silentTickCount < ELECTION_TICKS ? SILENT_TICKS_BEFORE_PROBE : UNSUSPECTED_PROBE_TICKS;
    boolean needsProbe =
        !hasLeader()
            || silentTickCount % intervalTicks == 0
            || (silentTickCount >= SILENT_TICKS_BEFORE_PROBE && !isUnsuspected(leaderId));
    if (needsProbe
        && (silentTickCount < FAST_PROBE_TICKS || silentTickCount % SLOW_PROBE_TICKS == 0)) {
      probeNextVoter();
    }
  }

  private void probeEarly() {
    if (!hasLeader() && remainingEarlyProbeCount > 0) {
      remainingEarlyProbeCount--;
      probeNextVoter();
    }
  }

  private void probeNextVoter() {
    List<Integer> liveVoterIds =
        shard.getVoterIdsList().stream()
            .filter(voterId -> voterId != leaderId && isUnsuspected(voterId))
            .toList();
    List<Integer> voterIds = liveVoterIds.isEmpty() ? shard.getVoterIdsList() : liveVoterIds;
    if (voterIds.isEmpty()) {
      return;
    }
    int voterId = voterIds.get(Math.floorMod(nextVoterIndex++, voterIds.size()));
    if (probeLimiter.tryStartProbe(voterId)) {
      probeCount.increment();
      callBroker(
          voterId,
          List.of(),
          PROBE_TIMEOUT_NANOS,
          response -> {
            probeLimiter.endProbe(voterId);
            if (response.isSuccess() && response.getValue().hasLeaderId()) {
              forwardedRoute.recordFollower(voterId, response.getValue().getLeaderId());
            }
            considerResponse(response, !hasLeader());
            if (response.isFailure()) {
              probeEarly();
            }
          });
    }
  }

  private boolean isUnsuspected(int brokerId) {
    Member member = membership.findMember(brokerId);
    return member != null && member.liveness() == Liveness.ALIVE;
  }

  private void considerResponse(Result<ShardResponse> response, boolean acceptsSameTerm) {
    if (response.isSuccess() && response.getValue().hasLeaderId()) {
      considerHint(
          response.getValue().getTerm(), response.getValue().getLeaderId(), acceptsSameTerm);
    }
  }

  private void considerHint(long term, int brokerId, boolean acceptsSameTerm) {
    if (term > leaderTerm || (acceptsSameTerm && term == leaderTerm)) {
      leaderTerm = term;
      leaderId = brokerId;
      leaderListener.run();
    }
  }

  private void callBroker(
      int brokerId,
      List<Operation> operations,
      long timeoutNanos,
      Consumer<Result<ShardResponse>> callback) {
    Member member = membership.findMember(brokerId);
    if (member == null) {
      Result<ShardResponse> result =
          Result.ofFailure(
              ErrorCode.UNREACHABLE, "brokerId=" + brokerId + " is not a known member");
      rpc.getEnvironment().eventLoop().execute(() -> callback.accept(result));
      return;
    }
    rpc.call(
        Endpoint.ofControlLoop(member.info()),
        Operations.SHARD_REQUEST,
        createRequest(operations).build(),
        timeoutNanos,
        callback);
  }

  private ShardRequest.Builder createRequest(List<Operation> operations) {
    return ShardRequest.newBuilder().setShardId(shard.getShardId()).addAllOperations(operations);
  }
}
