package io.seglog.server.operations;

import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.raft.DescribeShardReplicasResponse;
import io.seglog.protocol.message.raft.ShardMemberStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Checks the members that a shard's leader reported just after a linearizable read. Only those that
 * answer that read's round count as reachable: an earlier message may be from a process that has
 * since lost its power, and whose successor cannot vote yet.
 */
final class VoterCheck {
  private static final long FIRST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(320);

  private final BrokerCaller caller;
  private final int shardId;
  private final int leaderId;
  private final Consumer<List<ShardMemberStatus>> callback;
  private long requiredRound = -1;
  private long delayNanos = FIRST_DELAY_NANOS;

  /** {@code callback} gets an empty list if the leader does not answer. */
  VoterCheck(
      BrokerCaller caller, int shardId, int leaderId, Consumer<List<ShardMemberStatus>> callback) {
    this.caller = caller;
    this.shardId = shardId;
    this.leaderId = leaderId;
    this.callback = callback;
  }

  private void describeMembers() {
    caller.callBroker(
        leaderId,
        ClientMethods.DESCRIBE_SHARD_REPLICAS,
        Empty.getDefaultInstance(),
        result -> checkMembers(result.isSuccess() ? listMembers(result.getValue()) : List.of()));
  }

  /** Asks the leader again only if a voter in {@code members} has not answered yet. */
  void checkMembers(List<ShardMemberStatus> members) {
    if (requiredRound < 0) {
      requiredRound = members.stream().mapToLong(ShardMemberStatus::getReadRound).max().orElse(0);
    }
    if (delayNanos <= MAX_DELAY_NANOS && members.stream().anyMatch(this::isUnconfirmed)) {
      caller.rpc().getEnvironment().eventLoop().schedule(delayNanos, this::describeMembers);
      delayNanos *= 2;
      return;
    }
    callback.accept(
        members.stream()
            .map(member ->
                isUnconfirmed(member) ? member.toBuilder().setReachable(false).build() : member)
            .toList());
  }

  private boolean isUnconfirmed(ShardMemberStatus member) {
    return member.getVoter() && member.getReachable() && member.getReadRound() < requiredRound;
  }

  private List<ShardMemberStatus> listMembers(DescribeShardReplicasResponse response) {
    return response.getReplicasList().stream()
        .filter(replica -> replica.getShardId() == shardId)
        .flatMap(replica -> replica.getMembersList().stream())
        .toList();
  }
}
