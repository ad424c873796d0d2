package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.metadata.hosting.placement.ShardPlacement;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RecoveryState;
import io.seglog.protocol.message.raft.ShardMemberStatus;
import io.seglog.protocol.message.raft.ShardReplicaStatus;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Tells from the voters' own views which shards can still reach a quorum. It needs no leader. */
record QuorumGuard(MembershipService membership, BrokerCaller caller) {
  /** Short, because a status report that has waited for the shards waits for this too. */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * Fails if the exclusion of {@code storage} leaves a shard without a majority or without a voter.
   * The failure is retryable if that depends on the exclusion of {@code intendedStorages}.
   */
  void checkExclusion(
      BrokerIdentity storage,
      List<BrokerIdentity> intendedStorages,
      Consumer<Result<Empty>> callback) {
    MemberId excluded = ShardPlacement.toMemberId(storage);
    List<MemberId> concurrent =
        intendedStorages.stream()
            .map(ShardPlacement::toMemberId)
            .filter(voter -> !voter.equals(excluded))
            .toList();
    List<ShardInfo> shards =
        membership.getShardMap().listShards().stream()
            .filter(shard ->
                !membership.isLost(storage)
                    && shard.getVoterIdsList().contains(storage.getBrokerId()))
            .toList();
    listUsableVoters(
        shards,
        votersByShard -> {
          List<Integer> shardIds =
              votersByShard.stream()
                  .filter(voters -> voters.needsVoter(excluded, List.of()))
                  .map(Voters::shardId)
                  .toList();
          if (shardIds.isEmpty()
              && votersByShard.stream()
                  .anyMatch(voters -> voters.needsVoter(excluded, concurrent))) {
            callback.accept(
                Result.ofFailure(
                    ErrorCode.REPLICA_UNAVAILABLE,
                    "another voter of a shard of broker %d is being declared lost; repeat the request"
                        .formatted(storage.getBrokerId())));
            return;
          }
          callback.accept(
              shardIds.isEmpty()
                  ? Result.DONE
                  : Result.ofFailure(
                      ErrorCode.INVALID_REQUEST,
                      "this disk of broker %d is the last chance of a quorum, or the last log, of shards %s. Start the broker on it if you can; a backup of it does not count toward a quorum. Otherwise run for each shard: seglog shard recover ID --accept-data-loss. To exclude the disk first, add --accept-data-loss"
                          .formatted(storage.getBrokerId(), HealthReport.formatIds(shardIds))));
        });
  }

  /**
   * The voters of one shard.
   *
   * @param usable those that are neither lost nor, while no leader can repair them, incomplete
   */
  record Voters(int shardId, int count, List<MemberId> usable) {
    boolean canReachQuorum() {
      return usable.size() > count / 2;
    }

    /** Any of {@code concurrentVoters} may be excluded first. */
    boolean needsVoter(MemberId voter, List<MemberId> concurrentVoters) {
      long minSize = usable.stream().filter(other -> !concurrentVoters.contains(other)).count();
      int quorumSize = count / 2 + 1;
      return usable.contains(voter)
          && ((minSize <= quorumSize && quorumSize <= usable.size()) || minSize == 1);
    }
  }

  void listUsableVoters(List<ShardInfo> shards, Consumer<List<Voters>> callback) {
    FanOut.<Member, List<ShardReplicaStatus>>collectValues(
        shards.stream()
            .flatMap(shard -> shard.getVoterIdsList().stream())
            .distinct()
            .flatMap(brokerId -> Stream.ofNullable(membership.findMember(brokerId)))
            .filter(voter -> voter.liveness() == Liveness.ALIVE)
            .toList(),
        (voter, done) ->
            caller
                .rpc()
                .call(
                    Endpoint.ofControlLoop(voter.info()),
                    ClientMethods.DESCRIBE_SHARD_REPLICAS,
                    Empty.getDefaultInstance(),
                    TIMEOUT_NANOS,
                    result ->
                        done.accept(
                            result.isSuccess() ? result.getValue().getReplicasList() : List.of())),
        replies -> {
          List<ShardReplicaStatus> statuses = replies.stream().flatMap(List::stream).toList();
          callback.accept(shards.stream().map(shard -> describeVoters(shard, statuses)).toList());
        });
  }

  /** The shard map has no storage ids, so a replica's configuration takes precedence. */
  private Voters describeVoters(ShardInfo shard, List<ShardReplicaStatus> statuses) {
    Optional<ShardReplicaStatus> newest =
        statuses.stream()
            .filter(
                status -> status.getShardId() == shard.getShardId() && status.getMembersCount() > 0)
            .max(
                Comparator.comparingLong(ShardReplicaStatus::getTerm)
                    .thenComparingLong(ShardReplicaStatus::getLastIndex));
    if (newest.isEmpty()) {
      return new Voters(
          shard.getShardId(),
          shard.getVoterIdsCount(),
          shard.getVoterIdsList().stream()
              .flatMap(brokerId -> Stream.ofNullable(membership.findMember(brokerId)))
              .map(member -> ShardPlacement.toMemberId(member.identity()))
              .filter(voter -> !isLost(voter))
              .toList());
    }
    List<ShardMemberStatus> voters =
        newest.get().getMembersList().stream().filter(ShardMemberStatus::getVoter).toList();
    return new Voters(
        shard.getShardId(),
        voters.size(),
        voters.stream()
            .filter(voter -> !voter.getLost() && !isLost(voter.getMember()))
            .filter(voter -> newest.get().hasLeaderId() || !isIncomplete(voter))
            .map(ShardMemberStatus::getMember)
            .toList());
  }

  private static boolean isIncomplete(ShardMemberStatus voter) {
    return voter.hasRecoveryState() && voter.getRecoveryState() == RecoveryState.INCOMPLETE;
  }

  private boolean isLost(MemberId voter) {
    return membership.isLost(ShardPlacement.toBrokerIdentity(voter));
  }
}
