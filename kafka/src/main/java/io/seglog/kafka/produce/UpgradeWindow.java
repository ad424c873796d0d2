package io.seglog.kafka.produce;

import io.seglog.kafka.cluster.RangeServices;
import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.metadata.state.Range;
import io.seglog.runtime.Clock;
import java.util.concurrent.TimeUnit;

/**
 * The time in which a batch that a leader of release 0.1 let others overtake may still be resent.
 * It is created when the broker starts, because the first Kafka client may come after the upgrade.
 */
public final class UpgradeWindow {
  private final Membership membership;
  private final Clock clock;
  private long endNanos;
  private boolean wasUpgrading;

  /** Call it on {@code loop}. */
  public UpgradeWindow(RangeServices loop) {
    membership = loop.context().membership();
    clock = loop.context().environment().clock();
    endNanos = clock.getNanoTime();
    wasUpgrading = !membership.areAllMembersUpgraded();
    membership.addListener(loop.getEventLoop(), this::handleMemberChange);
  }

  boolean isOpen() {
    return clock.getNanoTime() - endNanos < 0 || !membership.areAllMembersUpgraded();
  }

  private void handleMemberChange(Member member) {
    if (wasUpgrading || !member.isUpgraded()) {
      endNanos =
          clock.getNanoTime() + TimeUnit.SECONDS.toNanos(Range.MIN_PRODUCER_RETENTION_SECONDS);
    }
    wasUpgrading = !membership.areAllMembersUpgraded();
  }
}
