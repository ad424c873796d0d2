package io.seglog.raft;

/** Timeouts, counted in calls of {@link RaftNode#onTick}. None of them affects safety. */
public final class RaftTimeouts {
  /** Silence of the leader after which the voter of rank 0 campaigns. Each rank adds one tick. */
  public static final int ELECTION_TICKS = 7;

  static final int HEARTBEAT_TICKS = 2;

  /**
   * A follower refuses pre-votes for this long after a message from its leader. It is well below
   * {@link #ELECTION_TICKS}, so that a voter whose ticks are late accepts the first candidate.
   */
  static final int LEADER_STICKINESS_TICKS = 5;

  /** Silence after which a member counts as unreachable, also for check-quorum. */
  static final int UNREACHABLE_TICKS = 12;

  /** Time after which a leader abandons a leadership transfer and accepts proposals again. */
  static final int TRANSFER_TICKS = 4;

  private RaftTimeouts() {}
}
