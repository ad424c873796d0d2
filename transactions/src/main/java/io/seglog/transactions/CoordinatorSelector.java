package io.seglog.transactions;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.Rendezvous;
import io.seglog.protocol.Hashes;
import io.seglog.runtime.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Selects the preferred coordinator of a hash, by rendezvous hashing. Any broker can decide a
 * transaction, so a disagreement costs only time. Confined to one loop.
 */
final class CoordinatorSelector {
  private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_CACHED_COUNT = 4096;

  private final Membership membership;
  private final Clock clock;

  /** A selection visits every member, and each transaction needs one per range. */
  private final Map<Integer, Member> coordinatorsByHash = new HashMap<>();

  private long clearedAtNanos;

  CoordinatorSelector(Membership membership, Clock clock) {
    this.membership = membership;
    this.clock = clock;
    clearedAtNanos = clock.getNanoTime();
  }

  Member selectCoordinator(int hash) {
    long nowNanos = clock.getNanoTime();
    if (nowNanos - clearedAtNanos > MAX_AGE_NANOS || coordinatorsByHash.size() > MAX_CACHED_COUNT) {
      coordinatorsByHash.clear();
      clearedAtNanos = nowNanos;
    }
    return coordinatorsByHash.computeIfAbsent(
        hash, _ -> Rendezvous.selectCoordinator(membership, Hashes.mixBits(hash)));
  }

  boolean isLocal(Member member) {
    return member.getBrokerId() == membership.getLocalMember().getBrokerId();
  }
}
