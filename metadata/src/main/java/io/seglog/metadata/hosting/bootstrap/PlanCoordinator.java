package io.seglog.metadata.hosting.bootstrap;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.ShardMap;
import io.seglog.metadata.hosting.placement.ShardPlacement;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.InitializeClusterRequest;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.raft.ClusterPlan;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.PlanAcceptorState;
import io.seglog.protocol.message.raft.PlanRequest;
import io.seglog.protocol.message.raft.PlanResponse;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.Backoff;
import io.seglog.runtime.rpc.Initialization;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves INITIALIZE_CLUSTER as a Paxos proposer. A new cluster has no agreed set of acceptors, so
 * each phase needs every broker that this one considers live. Two attempts then agree if they have
 * a single broker with an intact disk in common.
 */
public final class PlanCoordinator {
  private static final Backoff CONFLICT_BACKOFF = Backoff.ofMillis(20, 2000);
  private static final int MAX_CONFLICT_COUNT = 8;
  private static final int MAX_BALLOT_STEP = 1000;
  private static final long ELECTION_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Gossip suspects a failed voter within this many polls. */
  private static final int MAX_ELECTION_POLL_COUNT = 80;

  private static final Logger LOG = LoggerFactory.getLogger(PlanCoordinator.class);

  private final RpcNode rpcNode;
  private final Environment environment;
  private final Membership membership;
  private final ShardMap shardMap;
  private final LongAdder adoptedPlanCount;
  private final List<RpcCall<InitializeClusterRequest, Empty>> waitingCalls = new ArrayList<>();
  private List<Member> participants = List.of();
  private long ballot;
  private int conflictCount;

  public PlanCoordinator(RpcNode rpcNode, Membership membership, ShardMap shardMap) {
    this.rpcNode = rpcNode;
    this.membership = membership;
    this.shardMap = shardMap;
    environment = rpcNode.getEnvironment();
    adoptedPlanCount =
        environment
            .metrics()
            .registerCounter(
                "cluster_plans_adopted", "Initializations that resumed an earlier one.");
  }

  /** A request that arrives during an attempt gets the result of that attempt. */
  public void handleRequest(RpcCall<InitializeClusterRequest, Empty> call) {
    InitializeClusterRequest request = call.getRequest();
    if (request.getShardCount() < 0 || request.getShardCount() > ClusterPlans.MAX_SHARD_COUNT) {
      call.sendFailure(
          ErrorCode.INVALID_REQUEST,
          "shard_count=%d must be in [1, %d], or 0 for the default"
              .formatted(request.getShardCount(), ClusterPlans.MAX_SHARD_COUNT));
      return;
    }
    waitingCalls.add(call);
    if (waitingCalls.size() == 1) {
      conflictCount = 0;
      startAttempt();
    }
  }

  private void startAttempt() {
    if (!shardMap.listShards().isEmpty()) {
      finishCalls(Result.DONE);
      return;
    }
    List<Member> knownBrokers =
        membership.listMembers().stream()
            .filter(broker -> !membership.isLost(broker.identity()))
            .toList();
    participants = knownBrokers.stream().filter(broker -> !broker.isDead()).toList();
    int requiredCount =
        Math.max(
            Math.max(ShardPlacement.MIN_VOTER_COUNT, knownBrokers.size() / 2 + 1),
            waitingCalls.getFirst().getRequest().getMinBrokerCount());
    if (participants.size() < requiredCount) {
      refuseCalls(
          "initialization needs %d live brokers, and %d are live"
              .formatted(requiredCount, participants.size()));
      return;
    }
    ballot += 1 + environment.random().nextInt(MAX_BALLOT_STEP);
    runPhase(PlanRequest.newBuilder().setPhase(PlanRequest.Phase.PREPARE), this::selectPlan);
  }

  private void selectPlan(List<PlanResponse> promises) {
    PlanAcceptorState newest =
        promises.stream()
            .map(PlanResponse::getState)
            .max(Comparator.comparingLong(PlanAcceptorState::getAcceptedBallot))
            .orElseThrow();
    // The promises have made this broker adopt the id of any participant.
    long localId = rpcNode.getInitialization().getId();
    boolean hasId = localId != Initialization.NONE && localId != Initialization.PENDING;
    if (newest.hasAcceptedPlan()
        && (!hasId || newest.getAcceptedPlan().getInitializationId() == localId)) {
      adoptedPlanCount.increment();
      proposePlan(newest.getAcceptedPlan());
    } else if (hasId || promises.stream().anyMatch(PlanResponse::getKnowsAnyShard)) {
      refuseCalls("the cluster has shards already, and no live broker knows all of them");
    } else {
      List<Member> brokers = new ArrayList<>(participants);
      // In id order, consecutive shards would share their racks.
      Collections.shuffle(brokers, environment.random());
      proposePlan(
          ClusterPlans.createPlan(brokers, waitingCalls.getFirst().getRequest().getShardCount())
              .toBuilder()
              .setInitializationId(
                  localId == Initialization.NONE
                      ? Initialization.generateId(environment.random())
                      : localId)
              .build());
    }
  }

  private void proposePlan(ClusterPlan plan) {
    runPhase(
        PlanRequest.newBuilder().setPhase(PlanRequest.Phase.ACCEPT).setPlan(plan),
        _ -> commitPlan(plan));
  }

  private void commitPlan(ClusterPlan plan) {
    LOG.info("Creating {} shards on {} brokers", plan.getShardsCount(), participants.size());
    runPhase(
        PlanRequest.newBuilder().setPhase(PlanRequest.Phase.COMMIT).setPlan(plan),
        _ -> awaitElections(plan, MAX_ELECTION_POLL_COUNT));
  }

  /** If most voters of a shard have restarted since the plan, its first election needs them all. */
  private void awaitElections(ClusterPlan plan, int remainingPollCount) {
    List<Integer> absentIds =
        plan.getShardsList().stream()
            .flatMap(shard -> shard.getVotersList().stream())
            .filter(this::isAbsent)
            .map(MemberId::getBrokerId)
            .distinct()
            .sorted()
            .toList();
    if (!shardMap.listShards().isEmpty() || (absentIds.isEmpty() && remainingPollCount == 0)) {
      finishCalls(Result.DONE);
    } else if (absentIds.isEmpty()) {
      environment
          .eventLoop()
          .schedule(
              ELECTION_POLL_INTERVAL_NANOS, () -> awaitElections(plan, remainingPollCount - 1));
    } else {
      finishCalls(
          Result.ofFailure(
              ErrorCode.OUTCOME_UNKNOWN,
              "the new shards wait for brokers %s; start each on its data directory or, if that is lost, run: seglog broker declare-lost ID; then repeat the request"
                  .formatted(absentIds)));
    }
  }

  private boolean isAbsent(MemberId voter) {
    Member member = membership.findMember(voter.getBrokerId());
    var storage =
        BrokerIdentity.newBuilder()
            .setBrokerId(voter.getBrokerId())
            .setStorageId(voter.getStorageId())
            .build();
    return !membership.isLost(storage)
        && (member == null
            || member.liveness() != Liveness.ALIVE
            || member.identity().getStorageId() != voter.getStorageId());
  }

  private void runPhase(PlanRequest.Builder request, Consumer<List<PlanResponse>> nextStep) {
    PlanBroadcast.sendRequest(
        rpcNode,
        participants,
        request.setBallot(ballot).build(),
        result -> {
          if (result.isFailure()) {
            finishCalls(Result.ofFailure(result.getFailure()));
          } else if (result.getValue().stream().anyMatch(PlanResponse::getKnowsAllShards)) {
            finishCalls(Result.DONE);
          } else if (result.getValue().stream().anyMatch(PlanResponse::getRejected)) {
            retryAfterConflict(result.getValue());
          } else {
            nextStep.accept(result.getValue());
          }
        });
  }

  private void retryAfterConflict(List<PlanResponse> responses) {
    for (PlanResponse response : responses) {
      ballot = Math.max(ballot, response.getState().getPromisedBallot());
    }
    if (conflictCount == MAX_CONFLICT_COUNT) {
      finishCalls(
          Result.ofFailure(
              ErrorCode.OUTCOME_UNKNOWN, "another broker is initializing the cluster"));
      return;
    }
    long delayNanos = CONFLICT_BACKOFF.computeDelayNanos(conflictCount++, environment.random());
    environment.eventLoop().schedule(delayNanos, this::startAttempt);
  }

  private void refuseCalls(String message) {
    finishCalls(Result.ofFailure(ErrorCode.SHARD_UNAVAILABLE, message));
  }

  private void finishCalls(Result<Empty> result) {
    waitingCalls.forEach(call -> call.sendResult(result));
    waitingCalls.clear();
    participants = List.of();
  }
}
