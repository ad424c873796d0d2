package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.InspectShardLogsRequest;
import io.seglog.protocol.message.InspectShardLogsResponse;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.ShardLogInspection;
import io.seglog.protocol.message.StorageLossAssessment;
import io.seglog.protocol.message.raft.DescribeShardReplicasResponse;
import io.seglog.protocol.message.raft.RecoveryState;
import io.seglog.protocol.message.raft.ShardMemberStatus;
import io.seglog.protocol.message.raft.ShardReplicaStatus;
import io.seglog.runtime.loop.FanOut;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Tells a broker with an empty data directory whether the cluster can do without its old one. */
record StorageLossAssessor(
    MembershipService membership, BrokerCaller caller, ClusterHealthService healthService) {
  static final RpcMethod<BrokerIdentity, StorageLossAssessment> ASSESS_STORAGE_LOSS =
      new RpcMethod<>(
          MessageType.ASSESS_STORAGE_LOSS, BrokerIdentity.parser(), StorageLossAssessment.parser());

  /** Of two equal logs, one that needs the directory is greater. */
  static final Comparator<ShardLogInspection> LOG_ORDER =
      Comparator.<ShardLogInspection>comparingLong(log -> log.getLastPosition().getTerm())
          .thenComparingLong(log -> log.getLastPosition().getIndex())
          .thenComparing(ShardLogInspection::getNeedsStorage);

  void assessLoss(BrokerIdentity storage, Consumer<Result<StorageLossAssessment>> callback) {
    if (!membership.isReady()) {
      callback.accept(Result.ofFailure(ErrorCode.UNREACHABLE, "the broker has not joined"));
      return;
    }
    healthService.getHealth(
        List.of(storage.getBrokerId()),
        Result.forwardFailure(callback, health -> assessHealth(storage, health, callback)));
  }

  private void assessHealth(
      BrokerIdentity storage,
      ClusterHealth health,
      Consumer<Result<StorageLossAssessment>> callback) {
    boolean otherBrokersDown =
        membership.listMembers().stream()
            .anyMatch(member ->
                member.getBrokerId() != storage.getBrokerId()
                    && member.liveness() != Liveness.ALIVE
                    && !membership.isLost(member.identity()));
    Consumer<String> respond =
        blocker ->
            callback.accept(
                Result.ofValue(
                    StorageLossAssessment.newBuilder()
                        .setBlocker(blocker)
                        .setOtherBrokersDown(otherBrokersDown)
                        .setUnused(
                            health.getStorageIdsCount() > 0
                                && !health.getStorageIdsList().contains(storage.getStorageId()))
                        .build()));
    // Gossip may still report the directory's last process as alive.
    if (health.getCounts().getUnreadableCount() > 0
        || health.getSoleCopyStorageIdsList().contains(storage.getStorageId())) {
      respond.accept("some sealed segments have no copy on a live broker");
    } else if (health.getUnauditedBrokerIdsList().stream()
        .anyMatch(brokerId -> brokerId != storage.getBrokerId())) {
      respond.accept("restarted brokers have not yet reported which replicas they lack");
    } else if (health.getCounts().getStalledCount() > 0) {
      // An interrupted recovery can leave the only copy on a broker that no segment lists.
      respond.accept("some active segments cannot be recovered");
    } else if (otherBrokersDown && health.getUnavailableShardIdsCount() > 0) {
      respond.accept("other brokers are down too, and some shards have no quorum");
    } else {
      checkVoters(storage, health.getUnavailableShardIdsList(), respond);
    }
  }

  /**
   * After all voters have restarted, a shard waits for the missing one, and only its exclusion ends
   * that wait. It is safe if every other voter still has its disk, and their logs show that no
   * segment needs the missing one.
   */
  private void checkVoters(
      BrokerIdentity storage, List<Integer> unavailableShardIds, Consumer<String> callback) {
    List<Integer> voterIds =
        membership.getShardMap().listShards().stream()
            .filter(shard -> unavailableShardIds.contains(shard.getShardId()))
            .flatMap(shard -> shard.getVoterIdsList().stream())
            .filter(brokerId -> brokerId != storage.getBrokerId())
            .distinct()
            .filter(brokerId -> {
              Member member = membership.findMember(brokerId);
              return member != null && !membership.isLost(member.identity());
            })
            .toList();
    FanOut.<Integer, DescribeShardReplicasResponse>collectResults(
        voterIds,
        (brokerId, done) ->
            caller.callBroker(
                brokerId, ClientMethods.DESCRIBE_SHARD_REPLICAS, Empty.getDefaultInstance(), done),
        result -> {
          if (result.isFailure()) {
            callback.accept("a voter of a shard without a quorum does not answer");
            return;
          }
          List<ShardReplicaStatus> replicas =
              result.getValue().stream()
                  .flatMap(response -> response.getReplicasList().stream())
                  .toList();
          listCurrentReplicas(replicas).stream()
              .filter(replica ->
                  unavailableShardIds.contains(replica.getShardId())
                      && isSecondLoss(storage, replica))
              .findFirst()
              .map(replica ->
                  "shard %d has no quorum, and has already lost a voter"
                      .formatted(replica.getShardId()))
              .ifPresentOrElse(
                  callback,
                  () -> inspectLogs(storage, unavailableShardIds, voterIds, replicas, callback));
        });
  }

  private void inspectLogs(
      BrokerIdentity storage,
      List<Integer> shardIds,
      List<Integer> voterIds,
      List<ShardReplicaStatus> replicas,
      Consumer<String> callback) {
    InspectShardLogsRequest request =
        ShardLogInspector.createRequest(
                storage.getStorageId(),
                shardIds.stream()
                    .map(shardId ->
                        Objects.requireNonNull(membership.getShardMap().findShard(shardId)))
                    .toList())
            .build();
    FanOut.<Integer, InspectShardLogsResponse>collectResults(
        voterIds,
        (brokerId, done) ->
            caller.callBroker(brokerId, ShardLogInspector.INSPECT_SHARD_LOGS, request, done),
        result ->
            callback.accept(
                result.isSuccess()
                    ? findLogBlocker(shardIds, replicas, result.getValue())
                    : "a voter of a shard without a quorum has not inspected its log"));
  }

  /** The newest log of the other voters has every committed entry. */
  static String findLogBlocker(
      List<Integer> shardIds,
      List<ShardReplicaStatus> replicas,
      List<InspectShardLogsResponse> responses) {
    // A log that has stopped its replica or fails to replay may be the newest.
    for (int shardId : shardIds) {
      long logCount =
          replicas.stream()
              .filter(replica -> replica.getShardId() == shardId && replica.getLastIndex() > 0)
              .count();
      long inspectedCount =
          responses.stream()
              .flatMap(response -> response.getShardsList().stream())
              .filter(log -> log.getShardId() == shardId && log.getLastPosition().getIndex() > 0)
              .count();
      if (inspectedCount < logCount) {
        return "a voter cannot replay its log of shard " + shardId;
      }
    }
    Map<Integer, ShardLogInspection> newestByShard =
        responses.stream()
            .flatMap(response -> response.getShardsList().stream())
            .collect(
                Collectors.toMap(
                    ShardLogInspection::getShardId,
                    inspection -> inspection,
                    BinaryOperator.maxBy(LOG_ORDER)));
    if (newestByShard.values().stream().anyMatch(ShardLogInspection::getNeedsStorage)) {
      return "some sealed segments have no copy on a live broker, or active ones cannot be"
          + " recovered";
    }
    return newestByShard.keySet().containsAll(shardIds)
        ? ""
        : "no voter has the log of a shard without a quorum";
  }

  /** A replica whose log ends below another's commit index can list voters that have long left. */
  static List<ShardReplicaStatus> listCurrentReplicas(List<ShardReplicaStatus> replicas) {
    Map<Integer, Long> commitIndexesByShard =
        replicas.stream()
            .collect(
                Collectors.toMap(
                    ShardReplicaStatus::getShardId, ShardReplicaStatus::getCommitIndex, Math::max));
    return replicas.stream()
        .filter(replica ->
            replica.getLastIndex() >= commitIndexesByShard.getOrDefault(replica.getShardId(), 0L))
        .toList();
  }

  /** A voter that was removed from the cluster holds no segments, so only its vote is missing. */
  private boolean isSecondLoss(BrokerIdentity storage, ShardReplicaStatus replica) {
    List<ShardMemberStatus> voters =
        replica.getMembersList().stream().filter(ShardMemberStatus::getVoter).toList();
    List<Integer> lostIds =
        voters.stream()
            .filter(voter ->
                voter.getLost() && voter.getMember().getBrokerId() != storage.getBrokerId())
            .map(voter -> voter.getMember().getBrokerId())
            .toList();
    long incompleteCount =
        voters.stream()
            .filter(voter ->
                voter.getMember().getBrokerId() != storage.getBrokerId()
                    && !voter.getLost()
                    && voter.getReachable()
                    && voter.getRecoveryState() == RecoveryState.INCOMPLETE)
            .count();
    return voters.stream()
            .anyMatch(voter -> voter.getMember().getStorageId() == storage.getStorageId())
        && (2 * (lostIds.size() + incompleteCount + 1) >= voters.size()
            || lostIds.stream().anyMatch(id -> membership.findMember(id) != null));
  }
}
