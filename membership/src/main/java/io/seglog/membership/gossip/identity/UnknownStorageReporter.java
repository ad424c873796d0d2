package io.seglog.membership.gossip.identity;

import io.seglog.membership.gossip.table.MemberTable;
import io.seglog.membership.gossip.table.MemberTable.StorageKey;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.runtime.metrics.Metrics;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warns about a storage id that a Raft configuration or a segment names, but that no member has.
 * Its address is unknown, so only an operator can tell a lost disk from an unreachable one.
 */
public final class UnknownStorageReporter {
  private static final Logger LOG = LoggerFactory.getLogger(UnknownStorageReporter.class);

  /** Lets gossip first correct a stale local table, or stop a process with a duplicate id. */
  private static final int REPORT_DELAY_TICKS = 200;

  private static final int MAX_PENDING_COUNT = 16;

  private final MemberTable table;
  private final Map<StorageKey, Integer> ageTicksByStorage = new ConcurrentHashMap<>();
  private final LongAdder reportCount;

  public UnknownStorageReporter(MemberTable table, Metrics metrics) {
    this.table = table;
    reportCount =
        metrics.registerCounter(
            "gossip_unknown_storages", "Warnings about a data directory that no member has.");
  }

  /** Thread-safe. */
  public void checkStorage(BrokerIdentity broker) {
    var key = new StorageKey(broker);
    if (!table.isKnownStorage(key)
        && key.storageId() != 0
        && ageTicksByStorage.size() < MAX_PENDING_COUNT) {
      ageTicksByStorage.putIfAbsent(key, 0);
    }
  }

  public void handleTick() {
    ageTicksByStorage.keySet().forEach(this::advanceReport);
  }

  private void advanceReport(StorageKey key) {
    if (table.isKnownStorage(key)) {
      ageTicksByStorage.remove(key);
    } else if (ageTicksByStorage.merge(key, 1, Integer::sum) == REPORT_DELAY_TICKS) {
      ageTicksByStorage.remove(key);
      reportCount.increment();
      LOG.warn(
          "a shard or segment names a data directory that no member has; if it is permanently"
              + " lost, run: seglog broker declare-lost {} --storage-id {}",
          key.brokerId(),
          Long.toHexString(key.storageId()));
    }
  }
}
