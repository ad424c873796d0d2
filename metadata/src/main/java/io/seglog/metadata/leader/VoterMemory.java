package io.seglog.metadata.leader;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.metadata.hosting.ShardGroup;
import io.seglog.protocol.message.BrokerLoad;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * What gossip reports of a shard's voters. Each holds the whole state, and may have a smaller heap.
 */
record VoterMemory(Membership membership, ShardGroup<?> group) {
  boolean isAnyExhausted() {
    return membership.isMemoryExhausted() || hasLiveVoter(BrokerLoad::getMemoryExhausted);
  }

  boolean isAnyAtShardStateLimit() {
    return hasLiveVoter(BrokerLoad::getAtShardStateLimit);
  }

  /** Also true if only the sum of a voter's shards, logs and replicas is at its limit. */
  boolean isAnyAtDurableStateLimit() {
    return hasLiveVoter(load ->
        load.getAtShardStateLimit() || (load.getRefusesSegments() && load.getMemoryExhausted()));
  }

  /** Includes the voters that are down, which will load the histories with a snapshot. */
  long getMinHistoryLimitBytes() {
    return group.getShardInfo().getVoterIdsList().stream()
        .map(membership::findMember)
        .filter(Objects::nonNull)
        .mapToLong(member -> member.load().getHistoryLimitBytes())
        .filter(limitBytes -> limitBytes > 0)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private boolean hasLiveVoter(Predicate<BrokerLoad> filter) {
    for (int brokerId : group.getShardInfo().getVoterIdsList()) {
      Member member = membership.findMember(brokerId);
      if (member != null && !member.isDead() && filter.test(member.load())) {
        return true;
      }
    }
    return false;
  }
}
