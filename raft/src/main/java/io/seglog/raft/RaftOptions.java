package io.seglog.raft;

/**
 * The limits of a {@link RaftNode}.
 *
 * @param minCompactionBytes size of applied entries below which no snapshot is created
 * @param maxAppendBytes size of the entries in one message, unless it has a single entry
 */
public record RaftOptions(long minCompactionBytes, long maxAppendBytes) {
  /** Returns the limit on entries that were sent to one follower and are not durable there. */
  long getMaxInFlightBytes() {
    return 4 * maxAppendBytes;
  }

  /** Returns the limit on local entries that are uncommitted or not durable. */
  long getMaxBacklogBytes() {
    return 16 * maxAppendBytes;
  }
}
