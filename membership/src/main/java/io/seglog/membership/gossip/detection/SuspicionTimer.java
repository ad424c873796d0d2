package io.seglog.membership.gossip.detection;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.table.MemberEntry;
import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Liveness;
import io.seglog.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/**
 * Declares a SUSPECT member DEAD if no refutation arrives in time and it also ignores this broker's
 * own pings. Every broker thus confirms a failure independently, and a missed rumor kills nobody.
 */
public final class SuspicionTimer {
  private static final int BASE_TIMEOUT_TICKS = 14;
  private static final int CONFIRMATION_PING_COUNT = 2;
  private static final int PING_TIMEOUT_TICKS = 3;
  private static final int MAX_PINGS_PER_TICK = 16;

  private static final class Countdown {
    final BrokerIdentity suspect;
    double remainingTicks;
    int pingCount;

    Countdown(BrokerIdentity suspect, double remainingTicks) {
      this.suspect = suspect;
      this.remainingTicks = remainingTicks;
    }
  }

  private final MemberTable table;
  private final FailureDetector detector;
  private final LocalHealth health;
  private final Map<Integer, Countdown> countdownsById = new LinkedHashMap<>();
  private final LongAdder deathCount;

  public SuspicionTimer(
      MemberTable table, FailureDetector detector, LocalHealth health, Environment environment) {
    this.table = table;
    this.detector = detector;
    this.health = health;
    deathCount =
        environment
            .metrics()
            .registerCounter("gossip_members_declared_dead", "Suspicions that were not refuted.");
    table.getListeners().addListener(environment.eventLoop(), this::handleMemberChange);
  }

  public void handleTick() {
    int multiplier = health.getMultiplier();
    int pingBudget = MAX_PINGS_PER_TICK / multiplier;
    // Listeners never run inline, so table changes do not modify the map during this iteration.
    for (Map.Entry<Integer, Countdown> suspect : countdownsById.entrySet()) {
      Countdown countdown = suspect.getValue();
      countdown.remainingTicks -= 1.0 / multiplier;
      MemberEntry entry = countdown.remainingTicks > 0 ? null : table.findEntry(suspect.getKey());
      if (entry == null || entry.member().liveness() != Liveness.SUSPECT) {
        continue;
      }
      if (countdown.pingCount == CONFIRMATION_PING_COUNT) {
        deathCount.increment();
        table.setLiveness(entry, Liveness.DEAD);
      } else if (pingBudget > 0) {
        pingBudget--;
        countdown.pingCount++;
        countdown.remainingTicks = PING_TIMEOUT_TICKS;
        detector.sendPing(entry);
      }
    }
  }

  private void handleMemberChange(Member member) {
    if (member.liveness() == Liveness.SUSPECT) {
      // A refutation needs a number of rounds that is logarithmic in the cluster size.
      double timeoutTicks = BASE_TIMEOUT_TICKS * Math.max(1, Math.log10(table.getSize()));
      countdownsById.put(member.getBrokerId(), new Countdown(member.identity(), timeoutTicks));
      return;
    }
    Countdown countdown = countdownsById.remove(member.getBrokerId());
    // A broker that has restarted was suspected correctly.
    if (countdown != null && !member.isDead() && countdown.suspect.equals(member.identity())) {
      health.recordRefutedSuspicion(member.getBrokerId(), table.getSize());
    }
  }
}
