package io.seglog.groups.coordinator;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;

/** Detects whether other brokers were down together with this one, before its start. */
final class FullRestartDetector {
  private final Membership membership;

  /** From the member table of this broker's last run. Cleared once the broker has joined. */
  private final Map<Integer, Long> incarnationsByPeerId = new HashMap<>();

  private volatile boolean mayFollowFullRestart;

  /** Call this before the broker has received any gossip. */
  FullRestartDetector(Membership membership, EventLoop eventLoop) {
    this.membership = membership;
    for (Member member : membership.listMembers()) {
      incarnationsByPeerId.put(member.getBrokerId(), member.identity().getIncarnation());
    }
    incarnationsByPeerId.remove(membership.getLocalMember().getBrokerId());
    membership.addConfirmedChangeListener(eventLoop, this::checkPeers);
  }

  /** Thread-safe. */
  boolean mayFollowFullRestart() {
    return mayFollowFullRestart;
  }

  private void checkPeers() {
    if (incarnationsByPeerId.isEmpty()) {
      return;
    }
    if (!membership.hasLiveMajority()
        || membership.listMembers().stream().anyMatch(this::hasRestarted)) {
      mayFollowFullRestart = true;
    }
    if (membership.isReady()) {
      incarnationsByPeerId.clear();
    }
  }

  private boolean hasRestarted(Member member) {
    Long incarnation = incarnationsByPeerId.get(member.getBrokerId());
    return incarnation != null && incarnation != member.identity().getIncarnation();
  }
}
