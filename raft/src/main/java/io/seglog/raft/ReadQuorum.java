package io.seglog.raft;

import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RecoveryState;
import java.util.HashMap;
import java.util.Map;

/**
 * The followers that answered the latest ReadIndex round first, up to a quorum. Only they get the
 * next round, which halves its messages. This affects no count of replies, and so not safety.
 */
final class ReadQuorum {
  /** All followers get a round at this interval, so that a faster one can replace a member. */
  private static final int SELECTION_INTERVAL_TICKS = 10;

  private final LocalMember local;
  private final Map<MemberId, RecoveryState> statesByMember = new HashMap<>();
  private int ticksSinceSelection;

  ReadQuorum(LocalMember local) {
    this.local = local;
  }

  void onTick() {
    ticksSinceSelection = Math.min(SELECTION_INTERVAL_TICKS, ticksSinceSelection + 1);
  }

  /** Records a reply to the latest round. */
  void recordReply(MemberId member, RecoveryState state) {
    if (Configurations.isVoter(local.log.getConfiguration(), member) && !isComplete()) {
      statesByMember.put(member, state);
    }
  }

  /** Requests a heartbeat from each receiver of a new round. Returns false if that omits none. */
  boolean startRound(Map<MemberId, Replicator> replicatorsByMember) {
    boolean partial = ticksSinceSelection < SELECTION_INTERVAL_TICKS && isComplete();
    replicatorsByMember.forEach((member, replicator) -> {
      if (!partial || statesByMember.containsKey(member)) {
        replicator.requestHeartbeat();
      }
    });
    if (!partial) {
      ticksSinceSelection = 0;
    }
    statesByMember.clear();
    return partial;
  }

  private boolean isComplete() {
    return local
        .getQuorum()
        .hasRecoveredMajority(
            voter -> voter.equals(local.id) ? local.getRecoveryState() : statesByMember.get(voter));
  }
}
