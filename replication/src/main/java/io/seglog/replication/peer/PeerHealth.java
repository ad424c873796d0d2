package io.seglog.replication.peer;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.runtime.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps new segments off the peers that this loop has seen fail, before gossip reports them. */
public final class PeerHealth {
  private static final long SILENCE_EXCLUSION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MIN_EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MAX_EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(24);

  private record Exclusion(long incarnation, long endNanos, long durationNanos) {}

  private final Membership membership;
  private final Clock clock;
  private final Map<Integer, Exclusion> failuresByBrokerId = new HashMap<>();
  private final Map<Integer, Exclusion> silencesByBrokerId = new HashMap<>();

  PeerHealth(Membership membership, Clock clock) {
    this.membership = membership;
    this.clock = clock;
  }

  public boolean isExcluded(int brokerId) {
    return isInEffect(failuresByBrokerId.get(brokerId), brokerId)
        || isInEffect(silencesByBrokerId.get(brokerId), brokerId);
  }

  /**
   * Reports the time from a frame to its durable acknowledgement, or the age of a frame that still
   * awaits it. A long one makes other brokers measure both ends of the link.
   */
  public void reportRoundTrip(BrokerIdentity follower, long durationNanos) {
    if (durationNanos >= Membership.MIN_SLOW_DELAY_NANOS) {
      membership.reportSlowLink(follower.getBrokerId(), durationNanos);
    }
  }

  /** Excludes a peer for a few ticks. The caller repeats the report while the peer is silent. */
  public void reportSilence(BrokerIdentity peer) {
    excludePeer(silencesByBrokerId, peer, SILENCE_EXCLUSION_NANOS);
  }

  /** Excludes one incarnation of a peer, for twice as long if it fails again soon afterwards. */
  public void reportFailure(BrokerIdentity peer) {
    long durationNanos = MIN_EXCLUSION_NANOS;
    Exclusion previous = failuresByBrokerId.get(peer.getBrokerId());
    if (previous != null && previous.incarnation() == peer.getIncarnation()) {
      long sinceEndNanos = clock.getNanoTime() - previous.endNanos();
      if (sinceEndNanos < 0) {
        return;
      }
      if (sinceEndNanos < MAX_EXCLUSION_NANOS) {
        durationNanos = Math.min(2 * previous.durationNanos(), MAX_EXCLUSION_NANOS);
      }
    }
    excludePeer(failuresByBrokerId, peer, durationNanos);
  }

  private void excludePeer(
      Map<Integer, Exclusion> exclusions, BrokerIdentity peer, long durationNanos) {
    if (!isExcluded(peer.getBrokerId())) {
      membership.reportUnreachable(peer.getBrokerId());
    }
    exclusions.put(
        peer.getBrokerId(),
        new Exclusion(peer.getIncarnation(), clock.getNanoTime() + durationNanos, durationNanos));
  }

  private boolean isInEffect(@Nullable Exclusion exclusion, int brokerId) {
    if (exclusion == null || clock.getNanoTime() - exclusion.endNanos() >= 0) {
      return false;
    }
    Member member = membership.findMember(brokerId);
    return member == null || member.identity().getIncarnation() == exclusion.incarnation();
  }
}
