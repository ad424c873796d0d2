package io.seglog.metadata.hosting;

import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RecoveryState;
import io.seglog.protocol.message.raft.ShardMemberStatus;
import io.seglog.protocol.message.raft.ShardReplicaStatus;
import io.seglog.raft.RaftNode;
import java.util.List;
import java.util.function.Predicate;

/** Describes a shard replica for an operator. */
final class ReplicaStatuses {
  private ReplicaStatuses() {}

  static ShardReplicaStatus describeReplica(ShardReplica<?> replica) {
    RaftNode node = replica.getNode();
    ShardReplicaStatus.Builder status =
        ShardReplicaStatus.newBuilder()
            .setShardId(replica.getShardId())
            .setTerm(node.getTerm())
            .setCommitIndex(node.getCommitIndex())
            .setLastIndex(node.getLastIndex())
            .addAllMembers(node.describeMembers());
    MemberId leader = node.findLeaderId();
    if (replica.findStopReason() != null) {
      status.setProblem("the replica has stopped because " + replica.findStopReason());
    } else if (leader != null) {
      status.setLeaderId(leader.getBrokerId());
    } else if (!node.canCampaign()) {
      status.setProblem("the replica is not an up-to-date voter, and waits for a leader");
    } else if (node.isQuorumReachable()) {
      status.setProblem("an election is in progress");
    } else {
      explainMissingQuorum(status);
    }
    return status.build();
  }

  private static void explainMissingQuorum(ShardReplicaStatus.Builder status) {
    List<ShardMemberStatus> voters =
        status.getMembersList().stream().filter(ShardMemberStatus::getVoter).toList();
    List<Integer> awaited =
        selectBrokerIds(voters, voter -> !voter.getReachable() && !voter.getLost());
    List<Integer> restarted = selectReachableIds(voters, RecoveryState.RECOVERING);
    List<Integer> incomplete = selectReachableIds(voters, RecoveryState.INCOMPLETE);
    List<Integer> lost = selectBrokerIds(voters, ShardMemberStatus::getLost);
    var problem =
        new StringBuilder(
            "no quorum: %d of %d voters are reachable and recovered"
                .formatted(
                    selectReachableIds(voters, RecoveryState.RECOVERED).size(), voters.size()));
    if (!restarted.isEmpty()) {
      problem.append(
          "; brokers " + restarted + " restarted, so they count only if all voters answer");
    }
    if (!incomplete.isEmpty()) {
      problem.append("; brokers " + incomplete + " have damaged, missing or restored Raft files");
    }
    if (!lost.isEmpty()) {
      problem.append("; the disks of brokers " + lost + " are lost");
    }
    if (!awaited.isEmpty()) {
      problem.append("; start or reconnect brokers " + awaited);
    }
    if (!awaited.isEmpty()
        && 2 * (awaited.size() + incomplete.size() + lost.size()) < voters.size()) {
      problem.append(", or run `seglog broker declare-lost` for each whose disk is gone for good");
    } else {
      problem.append(
          "; if half or more of the voters cannot return intact, run `seglog shard recover %d --accept-data-loss`"
              .formatted(status.getShardId()));
    }
    status.setProblem(problem.toString()).addAllAwaitedBrokerIds(awaited);
  }

  private static List<Integer> selectReachableIds(
      List<ShardMemberStatus> voters, RecoveryState state) {
    return selectBrokerIds(
        voters, voter -> voter.getReachable() && voter.getRecoveryState() == state);
  }

  private static List<Integer> selectBrokerIds(
      List<ShardMemberStatus> voters, Predicate<ShardMemberStatus> filter) {
    return voters.stream()
        .filter(filter)
        .map(voter -> voter.getMember().getBrokerId())
        .sorted()
        .toList();
  }
}
