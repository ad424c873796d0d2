package io.seglog.membership;

import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Liveness;

/**
 * The local view of one broker. It may be stale, so it decides only when to try something.
 *
 * @param livenessSinceNanos local clock reading when {@code liveness} or the incarnation changed
 */
public record Member(
    BrokerIdentity identity,
    BrokerInfo info,
    Liveness liveness,
    long livenessSinceNanos,
    BrokerState state,
    BrokerLoad load) {
  /** Compares the parts of two loads whose changes every broker must learn at once. */
  public static boolean hasSameDiskState(BrokerLoad first, BrokerLoad second) {
    return first.getRefusesSegments() == second.getRefusesSegments()
        && first.getDiskFull() == second.getDiskFull()
        && first.getRefusesProducers() == second.getRefusesProducers()
        && first.getMemoryExhausted() == second.getMemoryExhausted()
        && first.getRefusesRanges() == second.getRefusesRanges()
        && first.getAtRangeLimit() == second.getAtRangeLimit()
        && first.getAtShardStateLimit() == second.getAtShardStateLimit()
        && first.getHistoryLimitBytes() == second.getHistoryLimitBytes()
        && first.getStorageFailed() == second.getStorageFailed()
        && first.getUnconnectable() == second.getUnconnectable()
        && first.hasDegradation() == second.hasDegradation()
        && first.getHasCutLink() == second.getHasCutLink()
        && first.getAccessPolicyLags() == second.getAccessPolicyLags()
        && first.getCannotWriteShards() == second.getCannotWriteShards()
        && first.getHasInvalidSecurityFile() == second.getHasInvalidSecurityFile()
        && first.getStorageDown() == second.getStorageDown()
        && first.getReplicasAudited() == second.getReplicasAudited();
  }

  public boolean differsOnlyInSuspicion(Member other) {
    return identity.equals(other.identity)
        && isDead() == other.isDead()
        && state == other.state
        && hasSameDiskState(load, other.load);
  }

  public int getBrokerId() {
    return identity.getBrokerId();
  }

  public boolean isDead() {
    return liveness == Liveness.DEAD;
  }

  /** Returns whether new segments should be placed on this broker. */
  public boolean acceptsSegments() {
    return liveness == Liveness.ALIVE && mayAcceptSegments();
  }

  /** Returns whether peers find this broker much slower than others, or cannot connect to it. */
  public boolean isDegraded() {
    return load.hasDegradation();
  }

  /** Returns whether this broker should get work that another broker could do as well. */
  public boolean acceptsLoad() {
    return acceptsSegments() && !isDegraded();
  }

  /** Returns whether this broker should become the leader of another range. */
  public boolean acceptsRanges() {
    return acceptsLoad() && !load.getAtRangeLimit();
  }

  /** Like {@link #acceptsSegments}, but also true while the broker is only suspected. */
  public boolean mayAcceptSegments() {
    return !isDead() && state == BrokerState.ACTIVE && !load.getRefusesSegments();
  }
}
