package io.seglog.membership.gossip;

import io.seglog.membership.Member;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Liveness;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Handles a storage id that a Raft configuration or a segment names but no member table has, as
 * after a power loss that preceded every hint write. It is presented as a predecessor to the broker
 * that now has its broker id, whose {@link IdentityConflictResolver} declares it lost.
 */
final class UnknownStorageReporter {
  /** Lets gossip first correct a stale local table, or stop a process with a duplicate id. */
  private static final int REPORT_INTERVAL_TICKS = 32;

  private static final int MAX_PENDING_COUNT = 1024;

  private final MemberTable table;
  private final FailureDetector detector;
  private final IdentityConflictResolver conflictResolver;
  private final int localId;
  private final Map<MemberTable.StorageKey, Integer> ageTicksByStorage = new ConcurrentHashMap<>();

  UnknownStorageReporter(
      int localId,
      MemberTable table,
      FailureDetector detector,
      IdentityConflictResolver conflictResolver) {
    this.localId = localId;
    this.table = table;
    this.detector = detector;
    this.conflictResolver = conflictResolver;
  }

  /** Records the storage id of {@code broker} if its member has another one. Thread-safe. */
  void checkStorage(BrokerIdentity broker) {
    MemberEntry entry = table.findEntry(broker.getBrokerId());
    if (entry != null
        && entry.member().identity().getStorageId() != broker.getStorageId()
        && broker.getStorageId() != 0
        && ageTicksByStorage.size() < MAX_PENDING_COUNT) {
      ageTicksByStorage.putIfAbsent(new MemberTable.StorageKey(broker), 0);
    }
  }

  void handleTick() {
    ageTicksByStorage.keySet().forEach(this::advanceReport);
  }

  private void advanceReport(MemberTable.StorageKey key) {
    // The incarnation is unknown; any nonzero value that differs between storage ids serves.
    BrokerIdentity identity =
        BrokerIdentity.newBuilder()
            .setBrokerId(key.brokerId())
            .setStorageId(key.storageId())
            .setIncarnation(key.storageId())
            .build();
    MemberEntry current = table.findEntry(key.brokerId());
    if (current == null || table.isKnownStorage(identity)) {
      ageTicksByStorage.remove(key);
    } else if (current.isAlive()
        && ageTicksByStorage.merge(key, 1, Integer::sum) % REPORT_INTERVAL_TICKS == 0) {
      Member member = current.member();
      var predecessor =
          new MemberEntry(
              new Member(identity, member.info(), Liveness.DEAD, 0, member.state(), member.load()),
              0);
      if (key.brokerId() == localId) {
        conflictResolver.resolveConflict(predecessor.toRecord());
      } else {
        detector.sendPingWithRecord(predecessor);
      }
    }
  }
}
