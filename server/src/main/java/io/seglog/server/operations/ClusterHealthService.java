package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerSelection;
import io.seglog.protocol.message.BrokerStatusRequest;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.ClusterHealthRequest;
import io.seglog.protocol.message.GetShardHealth;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ShardHealth;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.FanOut;
import io.seglog.server.ControlLoop;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Asks every shard for the state of its segments and of its Raft group. */
public final class ClusterHealthService {
  private static final long SHARD_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** Limits the detailed brokers of all pending shard requests, about 3 MB of their answers. */
  static final int MAX_PENDING_DETAIL_COUNT = 1 << 17;

  private final ControlLoop control;
  private final BrokerCaller caller;
  private final SharedHealthCheck sharedScan;

  public ClusterHealthService(ControlLoop control) {
    this.control = control;
    caller = new BrokerCaller(control.rpc(), control.membership());
    sharedScan = new SharedHealthCheck(control.environment().eventLoop(), this::scanShards);
  }

  /** The result has the segment counts and storage ids of {@code detailedBrokerIds}. */
  public void getHealth(List<Integer> detailedBrokerIds, Consumer<Result<ClusterHealth>> callback) {
    getHealth(
        ClusterHealthRequest.newBuilder()
            .setDetailedBrokers(BrokerSelection.newBuilder().addAllBrokerIds(detailedBrokerIds))
            .build(),
        callback);
  }

  void getHealth(ClusterHealthRequest request, Consumer<Result<ClusterHealth>> callback) {
    sharedScan.getHealth(request, callback);
  }

  private void scanShards(ClusterHealthRequest request, Consumer<Result<ClusterHealth>> callback) {
    List<ShardInfo> shards = control.membership().getShardMap().listShards();
    if (shards.isEmpty()) {
      callback.accept(Result.ofFailure(Operations.SHARD_MAP_INCOMPLETE));
      return;
    }
    // A shard's answer includes the reports of an audit only if that ended before the question.
    collectAudits(audits ->
        inspectShards(
            shards,
            request,
            new HealthReport(control.membership(), control.rpc().getRefusedBrokers(), audits),
            result -> {
              // A shard that has split since the start has not answered, but is not unavailable.
              if (control.membership().getShardMap().listShards().size() != shards.size()) {
                scanShards(request, callback);
              } else {
                callback.accept(result);
              }
            }));
  }

  /** Asks only the brokers whose complete audit gossip has not reported. */
  private void collectAudits(Consumer<Map<Integer, Set<Integer>>> callback) {
    Map<Integer, Set<Integer>> shardIdsByBroker = new TreeMap<>();
    FanOut.<Member, Boolean>collectValues(
        control.membership().listMembers().stream()
            .filter(member ->
                !member.load().getReplicasAudited()
                    && !member.isDead()
                    && !control.membership().isLost(member.identity()))
            .toList(),
        (member, done) ->
            caller.callBroker(
                member.getBrokerId(),
                OperatorMethods.GET_BROKER_STATUS,
                BrokerStatusRequest.newBuilder().setBrokerId(member.getBrokerId()).build(),
                result -> {
                  shardIdsByBroker.put(
                      member.getBrokerId(),
                      result.isSuccess()
                          ? Set.copyOf(result.getValue().getAuditedShardIdsList())
                          : Set.of());
                  done.accept(true);
                }),
        _ -> callback.accept(shardIdsByBroker));
  }

  private void inspectShards(
      List<ShardInfo> shards,
      ClusterHealthRequest request,
      HealthReport report,
      Consumer<Result<ClusterHealth>> callback) {
    var limiter =
        new ConcurrencyLimiter(control.environment().eventLoop(), computeShardWindowSize(request));
    FanOut.<ShardInfo, Boolean>collectValues(
        shards,
        (shard, done) ->
            limiter.startOrQueueTask(
                taskDone -> inspectShard(shard, request, report, () -> taskDone.accept(true)),
                done),
        _ ->
            new QuorumGuard(control.membership(), caller)
                .listUsableVoters(
                    shards.stream().filter(report::isUnavailable).toList(),
                    voters -> {
                      voters.forEach(report::addUnavailableVoters);
                      callback.accept(Result.ofValue(report.buildHealth()));
                    }));
  }

  private int computeShardWindowSize(ClusterHealthRequest request) {
    int detailCount =
        request.hasDetailedBrokers()
            ? request.getDetailedBrokers().getBrokerIdsCount()
            : control.membership().getMemberCount();
    return Math.ceilDiv(MAX_PENDING_DETAIL_COUNT, Math.max(1, detailCount));
  }

  void getShardHealth(
      ShardInfo shard, GetShardHealth.Builder request, Consumer<Result<ShardHealth>> callback) {
    control
        .router()
        .submitOperation(
            Operation.newBuilder()
                .setGetShardHealth(request.setShardId(shard.getShardId()))
                .setIntervalEpoch(shard.getIntervalEpoch())
                .build(),
            SHARD_TIMEOUT_NANOS,
            result -> callback.accept(result.map(OperationResult::getShardHealth)));
  }

  private void inspectShard(
      ShardInfo shard,
      ClusterHealthRequest clusterRequest,
      HealthReport report,
      Runnable callback) {
    var request = GetShardHealth.newBuilder();
    if (clusterRequest.hasDetailedBrokers()) {
      request.setDetailedBrokers(clusterRequest.getDetailedBrokers());
    }
    getShardHealth(
        shard,
        request,
        result -> {
          if (result.isFailure()) {
            report.addUnavailableShard(shard);
            callback.run();
            return;
          }
          ShardHealth health = result.getValue();
          new VoterCheck(
                  caller,
                  shard.getShardId(),
                  health.getLeaderId(),
                  members -> {
                    report.addShard(shard, health, members);
                    callback.run();
                  })
              .checkMembers(health.getMembersList());
        });
  }
}
