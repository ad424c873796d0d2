package io.seglog.membership.gossip.identity;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.table.MemberEntry;
import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.membership.gossip.transport.Disseminator;
import io.seglog.membership.gossip.transport.GossipCodec;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.LostStorage;
import io.seglog.protocol.message.MemberRecord;
import io.seglog.runtime.Host;
import java.util.random.RandomGenerator;

/** Owns the local broker's record, and decides when a change gets a new version and is gossiped. */
public final class LocalMember {
  private static final long MIN_ANNOUNCED_RATE_CHANGE_BYTES_PER_SECOND = 1 << 20;
  private static final int MIN_LOAD_ANNOUNCEMENT_TICKS = 8;

  private final BrokerIdentity identity;
  private final MemberTable table;
  private final Disseminator disseminator;
  private final Host host;
  private final RandomGenerator random;
  private BrokerLoad announcedLoad = BrokerLoad.getDefaultInstance();
  private BrokerState persistentState = BrokerState.ACTIVE;

  /** The version of the hints or the record from which {@code persistentState} was restored. */
  private long restoredVersion = -1;

  private boolean removalStarted;
  private volatile boolean joined;
  private volatile boolean admitted;
  private boolean announced;
  private boolean failed;

  public LocalMember(
      MemberRecord record,
      MemberTable table,
      Disseminator disseminator,
      Host host,
      RandomGenerator random) {
    if (!GossipCodec.isValidRecord(record)) {
      throw new IllegalArgumentException(
          "broker.id=%d needs a host, a nonzero port, and at most %d bytes for host, data center and rack"
              .formatted(record.getInfo().getBrokerId(), GossipCodec.MAX_BROKER_INFO_BYTES));
    }
    identity = record.getIdentity();
    this.table = table;
    this.disseminator = disseminator;
    this.host = host;
    this.random = random;
    table.putRecord(record);
  }

  public BrokerIdentity getIdentity() {
    return identity;
  }

  public int getBrokerId() {
    return identity.getBrokerId();
  }

  public boolean hasStorage(LostStorage lostStorage) {
    return new MemberTable.StorageKey(lostStorage).equals(new MemberTable.StorageKey(identity));
  }

  public MemberEntry getEntry() {
    return table.getEntry(getBrokerId());
  }

  /** Returns the state in which the broker starts next time. */
  public BrokerState getPersistentState() {
    return persistentState;
  }

  /** Returns whether other brokers may learn of this process. Thread-safe. */
  public boolean hasJoined() {
    return joined;
  }

  /** Returns whether this process has ever joined, even if it has withdrawn since. */
  boolean wasAnnounced() {
    return announced;
  }

  public boolean hasFailed() {
    return failed;
  }

  public void joinCluster() {
    joined = true;
    announced = true;
    announceRecord(getEntry().toRecordBuilder(), /* urgent= */ true);
  }

  /** Stops announcing this process, which has joined brokers that did not know its predecessor. */
  void withdrawFromCluster() {
    joined = false;
  }

  /** Returns whether the data directory has ever been a member of an initialized cluster. */
  public boolean isAdmitted() {
    return admitted;
  }

  public void markAdmitted() {
    admitted = true;
    endProvisionalState();
  }

  /** Announces a new record if the last one is provisional, and the directory no longer is. */
  public void endProvisionalState() {
    if (getEntry().provisional() && !isProvisional()) {
      announceRecord(getEntry().toRecordBuilder(), /* urgent= */ false);
    }
  }

  /** See {@code MemberRecord.provisional}. */
  public boolean isProvisional() {
    return !admitted && !table.hasLostStorage(getBrokerId());
  }

  public void failProcess(String message) {
    if (!failed) {
      failed = true;
      host.failProcess(new MembershipRefusedException(message));
    }
  }

  /** Makes the local record newer than {@code version}. Returns false if it already was. */
  public boolean supersedeVersion(long version) {
    if (version < getEntry().version()) {
      return false;
    }
    announceRecord(getEntry().toRecordBuilder().setVersion(version), /* urgent= */ true);
    return true;
  }

  public void setState(BrokerState state) {
    if (state != BrokerState.STOPPING) {
      persistentState = state;
    }
    if (state != getEntry().member().state()) {
      MemberRecord.Builder record = getEntry().toRecordBuilder().setState(state);
      announceRecord(
          state == BrokerState.STOPPING
              ? record.setRestartState(persistentState)
              : record.clearRestartState(),
          /* urgent= */ true);
    }
  }

  /** Adopts the state that this data directory had at {@code version}, unless a newer is known. */
  public void restoreState(BrokerState state, long version) {
    if (!joined && state != BrokerState.STOPPING && version > restoredVersion) {
      restoredVersion = version;
      setState(state);
    }
  }

  public boolean isRemovalStarted() {
    return removalStarted;
  }

  public void markRemovalStarted() {
    removalStarted = true;
  }

  public void setLoad(BrokerLoad load) {
    MemberRecord.Builder record = getEntry().toRecordBuilder().setLoad(load);
    if (!Member.hasSameDiskState(load, announcedLoad)) {
      announceRecord(record, /* urgent= */ true);
    } else if ((load.getTwoCopyBytes() == 0) != (announcedLoad.getTwoCopyBytes() == 0)) {
      announceRecord(record, /* urgent= */ false);
    } else {
      table.putRecord(record.build());
    }
  }

  /** The probability of 1/N limits the whole cluster to about one load rumor per tick. */
  public void handleTick() {
    if (isLargeChange(announcedLoad, getEntry().member().load())
        && random.nextInt(Math.max(MIN_LOAD_ANNOUNCEMENT_TICKS, table.getSize())) == 0) {
      announceRecord(getEntry().toRecordBuilder(), /* urgent= */ false);
    }
  }

  private void announceRecord(MemberRecord.Builder builder, boolean urgent) {
    MemberRecord record =
        builder.setVersion(builder.getVersion() + 1).setProvisional(isProvisional()).build();
    table.putRecord(record);
    announcedLoad = record.getLoad();
    if (joined) {
      disseminator.spreadMember(record, urgent);
    }
  }

  private static boolean isLargeChange(BrokerLoad previous, BrokerLoad current) {
    long lowerRate = Math.min(previous.getWriteBytesPerSecond(), current.getWriteBytesPerSecond());
    long higherRate = Math.max(previous.getWriteBytesPerSecond(), current.getWriteBytesPerSecond());
    return higherRate > 2 * lowerRate + MIN_ANNOUNCED_RATE_CHANGE_BYTES_PER_SECOND
        || current.getTwoCopyBytes() > 2 * previous.getTwoCopyBytes()
        || Math.abs(current.getFreeDiskBytes() - previous.getFreeDiskBytes())
            > current.getTotalDiskBytes() / 10;
  }
}
