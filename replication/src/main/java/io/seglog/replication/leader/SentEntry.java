package io.seglog.replication.leader;

/** An entry of a replication frame that the follower acknowledges once it is durable. */
interface SentEntry {
  /** Runs after the rejections of the same acknowledgement have been applied. */
  void onAcknowledged(FollowerLink link);

  /** Runs instead of {@link #onAcknowledged} if the connection ends first. */
  default void onDiscarded() {}

  /** Returns the size of the entry's batches. */
  default int getBatchBytes() {
    return 0;
  }
}
