package io.seglog.membership.gossip.table;

/**
 * The topology version that placement follows. Each change rebuilds the rings on a data loop, in
 * time linear in the cluster size, so a large cluster admits its new members in batches.
 */
public final class PlacementVersion {
  /** A smaller table admits each member at once. */
  private static final int MEMBERS_PER_INTERVAL_TICK = 500;

  /** Growth by this part of the table is admitted at once, as when the local broker joins. */
  private static final int MAX_PENDING_SHARE_DIVISOR = 10;

  private final MemberTable table;
  private long admittedCount;
  private long elapsedTicks;

  public PlacementVersion(MemberTable table) {
    this.table = table;
  }

  /** Thread-safe. */
  public synchronized long getVersion() {
    int size = table.getSize();
    long additionCount = table.getAdditionCount();
    if (additionCount > admittedCount
        && (elapsedTicks >= size / MEMBERS_PER_INTERVAL_TICK
            || additionCount - admittedCount > size / MAX_PENDING_SHARE_DIVISOR)) {
      admittedCount = additionCount;
      elapsedTicks = 0;
    }
    return admittedCount + table.getOtherTopologyChangeCount();
  }

  public synchronized void handleTick() {
    elapsedTicks++;
  }
}
