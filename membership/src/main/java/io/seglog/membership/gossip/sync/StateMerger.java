package io.seglog.membership.gossip.sync;

import io.seglog.membership.gossip.detection.FailureDetector;
import io.seglog.membership.gossip.identity.IdentityConflictResolver;
import io.seglog.membership.gossip.identity.LocalMember;
import io.seglog.membership.gossip.table.MemberEntry;
import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.membership.gossip.table.SettingTable;
import io.seglog.membership.gossip.table.ShardTable;
import io.seglog.membership.gossip.transport.Disseminator;
import io.seglog.membership.gossip.transport.GossipCodec;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GossipDatagram;
import io.seglog.protocol.message.GossipState;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.LostStorage;
import io.seglog.protocol.message.MemberRecord;
import io.seglog.protocol.message.SyncGossipStateResponse;
import io.seglog.runtime.rpc.Endpoint;

/**
 * The rules by which received state replaces local state. Another broker's DEAD verdict on a known
 * member is never adopted, because that broker may have been the isolated one.
 */
public final class StateMerger {
  private final LocalMember local;
  private final MemberTable table;
  private final ShardTable shards;
  private final SettingTable settings;
  private final Disseminator disseminator;
  private final FailureDetector detector;
  private final IdentityConflictResolver conflictResolver;

  public StateMerger(
      LocalMember local,
      MemberTable table,
      ShardTable shards,
      SettingTable settings,
      Disseminator disseminator,
      FailureDetector detector,
      IdentityConflictResolver conflictResolver) {
    this.local = local;
    this.table = table;
    this.shards = shards;
    this.settings = settings;
    this.disseminator = disseminator;
    this.detector = detector;
    this.conflictResolver = conflictResolver;
  }

  /** Merges a datagram's rumors and sender, and gossips whatever is new. */
  public void mergeDatagram(GossipDatagram datagram) {
    mergeState(datagram.getState(), /* isRumor= */ true);
    MemberRecord record = datagram.getSender();
    mergeRecord(record, /* isRumor= */ true);
    MemberEntry entry = table.findEntry(record.getIdentity().getBrokerId());
    if (entry != null
        && entry.isAlive()
        && entry.getBrokerId() != local.getBrokerId()
        && hasStorageConflict(entry, record)) {
      // Relays confirm a probe by broker id, so the other process would keep this record alive.
      detector.suspectMember(entry);
    } else if (entry != null
        && entry.hasIdentity(record.getIdentity())
        && entry.version() == record.getVersion()
        && !entry.member().load().equals(record.getLoad())) {
      table.putRecord(entry.toRecordBuilder().setLoad(record.getLoad()).build());
    }
  }

  /** Merges part of another broker's tables. Most members have it, so it is not gossiped. */
  void mergeSyncedState(GossipState state) {
    mergeState(state, /* isRumor= */ false);
  }

  /** Validates and merges the state of {@code response}, and returns its responder. */
  public Result<BrokerIdentity> mergeResponse(SyncGossipStateResponse response) {
    if (!GossipCodec.isValidState(response.getState())) {
      return Result.ofFailure(
          ErrorCode.DATA_DAMAGED, "response has a member or shard with an invalid field");
    }
    mergeSyncedState(response.getState());
    return Result.ofValue(response.getResponder());
  }

  public void mergeLostStorage(LostStorage lostStorage, boolean isRumor) {
    if (local.hasStorage(lostStorage)) {
      local.failProcess(
          "the data directory of broker.id=%d (storageId=%x) was %s. If the broker has since run on another directory, such as the mount point of this one, start it on that again. Otherwise start with another, empty data directory to rejoin, and keep this one until seglog cluster status is healthy."
              .formatted(
                  lostStorage.getBrokerId(),
                  lostStorage.getStorageId(),
                  lostStorage.getRemoved() ? "removed from the cluster" : "declared lost"));
    } else if (table.addLostStorage(lostStorage)) {
      if (isRumor) {
        disseminator.spreadLostStorage(lostStorage);
      }
      local.endProvisionalState();
    }
  }

  public void mergeSetting(ClusterSetting setting, boolean isRumor) {
    if (settings.storeSetting(setting) && isRumor) {
      disseminator.spreadSetting(setting);
    }
  }

  private void mergeState(GossipState state, boolean isRumor) {
    // Lost ids go first: they decide between two records of one broker.
    state.getLostStoragesList().forEach(lostStorage -> mergeLostStorage(lostStorage, isRumor));
    state.getShardsList().forEach(isRumor ? shards::mergeShard : shards::storeShard);
    state.getMembersList().forEach(record -> mergeRecord(record, isRumor));
    state.getSettingsList().forEach(setting -> mergeSetting(setting, isRumor));
    state.getSuspicionsList().forEach(detector::mergeSuspicion);
  }

  private void mergeRecord(MemberRecord record, boolean isRumor) {
    if (local.hasFailed()) {
      return;
    }
    BrokerIdentity identity = record.getIdentity();
    MemberEntry known = table.findEntry(identity.getBrokerId());
    LostStorage lostStorage = table.findLostStorage(identity);
    if (identity.getBrokerId() == local.getBrokerId()) {
      mergeLocalRecord(record);
    } else if (lostStorage != null) {
      // Records of lost members converge too, or the checksums would differ permanently.
      if (!lostStorage.getRemoved()
          && (known == null || (isLost(known) && isNewer(record, known)))) {
        table.putRecord(record.toBuilder().setLiveness(Liveness.DEAD).build());
      }
    } else if (record.getProvisional() && table.hasLostStorage(identity.getBrokerId())) {
      // It predates the exclusion. A running process learns of that, and announces a new record.
      return;
    } else if (known == null) {
      storeRecord(record, isRumor, /* urgent= */ false);
    } else if (hasStorageConflict(known, record)) {
      // Answering a datagram with a datagram could loop; an ACK already reports the conflict.
      if (!isRumor) {
        detector.sendPingWithRecord(known);
      }
    } else if (isNewer(record, known) || isLost(known)) {
      replaceEntry(known, record, isRumor);
    } else if (!isRumor
        && known.hasIdentity(identity)
        && known.version() == record.getVersion()
        && known.isAlive() != isAlive(record)) {
      detector.verifyLiveness(known);
    }
  }

  private void mergeLocalRecord(MemberRecord record) {
    if (!record.getIdentity().equals(local.getIdentity())) {
      conflictResolver.resolveConflict(record);
    } else if (!isAlive(record)) {
      detector.refuteSuspicion(record.getVersion());
    }
  }

  /** The order of incarnations has no meaning; it only makes all brokers break a tie alike. */
  private boolean isNewer(MemberRecord record, MemberEntry known) {
    return record.getVersion() > known.version()
        || (record.getVersion() == known.version()
            && record.getIdentity().getIncarnation() > known.member().identity().getIncarnation());
  }

  private boolean isLost(MemberEntry entry) {
    return table.isLost(entry.member().identity());
  }

  private void replaceEntry(MemberEntry known, MemberRecord record, boolean isRumor) {
    if (isAlive(record)) {
      // Joins, restarts and load changes can come from every broker at once, so they are not
      // urgent.
      storeRecord(
          record,
          isRumor,
          known.hasIdentity(record.getIdentity()) && MemberTable.isReportedChange(known, record));
    } else {
      Liveness liveness = known.member().isDead() ? Liveness.DEAD : Liveness.SUSPECT;
      table.putRecord(record.toBuilder().setLiveness(liveness).build());
    }
  }

  /**
   * Returns whether {@code record} has another storage id at the address of {@code known}. The
   * known record is then kept until the process at that address declares one of the two lost: if it
   * were replaced first, a crash of that process would leave no trace of the old storage id.
   */
  private boolean hasStorageConflict(MemberEntry known, MemberRecord record) {
    return known.member().identity().getStorageId() != record.getIdentity().getStorageId()
        && known.getAddress().equals(Endpoint.ofControlLoop(record.getInfo()).address())
        && !isLost(known);
  }

  private void storeRecord(MemberRecord record, boolean isRumor, boolean urgent) {
    table.putRecord(record);
    if (isRumor) {
      disseminator.spreadMember(record, urgent);
    }
  }

  private static boolean isAlive(MemberRecord record) {
    return record.getLiveness() == Liveness.ALIVE;
  }
}
