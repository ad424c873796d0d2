package io.seglog.metadata.leader;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.metadata.hosting.ShardGroup;
import io.seglog.protocol.message.BrokerLoad;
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
