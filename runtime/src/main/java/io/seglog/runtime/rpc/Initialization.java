package io.seglog.runtime.rpc;

import io.seglog.runtime.metrics.Metrics;
import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Identifies the {@code cluster init} that a broker or client belongs to. Two groups of brokers
 * with one {@code cluster.id} can each be initialized, and their shards would deny each other's
 * topics. A process therefore adopts the first id that it meets, and ignores peers with any other.
 * Thread-safe.
 */
public final class Initialization {
  /** The id of a broker of release 0.1, which sends none. */
  public static final long UNVERSIONED = 0;

  /** The process has met no initialized broker, and so holds no topic or shard. */
  public static final long NONE = 1;

  /** The cluster has had brokers of release 0.1, and gets its id once all are upgraded. */
  public static final long PENDING = 2;

  private static final Logger LOG = LoggerFactory.getLogger(Initialization.class);

  /** Makes an id durable. Blocks, at most twice in the life of a data directory. */
  public interface Store {
    void writeId(long id) throws IOException;
  }

  private final Store store;
  private final LongAdder mismatchCount;
  private volatile long id;

  public Initialization(long storedId, Store store, Metrics metrics) {
    id = upgradeId(storedId);
    this.store = store;
    mismatchCount =
        metrics.registerCounter(
            "initialization_mismatches",
            "Connections and datagrams refused because the peer has another initialization.");
  }

  /** Creates the state of a process without a disk. */
  public static Initialization createVolatile(Metrics metrics) {
    return new Initialization(NONE, _ -> {}, metrics);
  }

  /** Returns the id for a new cluster. It is positive, so that no upgraded cluster adopts it. */
  public static long generateId(RandomGenerator random) {
    return random.nextLong(PENDING + 1, Long.MAX_VALUE);
  }

  /** Returns the id that replaces {@link #PENDING}. It is negative. */
  public static long generateUpgradeId(RandomGenerator random) {
    return random.nextLong(Long.MIN_VALUE, 0);
  }

  public long getId() {
    return id;
  }

  /**
   * Returns whether messages of a broker with {@code peerId} may be processed. If that id
   * supersedes the local one, it is durably adopted first.
   */
  public boolean admitBroker(long peerId) {
    if (supersedes(upgradeId(peerId), id) && !adoptId(upgradeId(peerId))) {
      return false;
    }
    return peerId == UNVERSIONED ? checkMatch(id == PENDING, peerId) : admitClient(peerId);
  }

  /** Like {@link #admitBroker}, but never adopts {@code peerId}, and admits release 0.1. */
  boolean admitClient(long peerId) {
    long localId = id;
    return checkMatch(
        peerId == localId
            || peerId == UNVERSIONED
            || supersedes(localId, peerId)
            || supersedes(peerId, localId),
        peerId);
  }

  String formatMismatch(long peerId) {
    return "a peer with initializationId=%016x is not part of initializationId=%016x; the two belong to different runs of cluster init"
        .formatted(peerId, id);
  }

  private boolean checkMatch(boolean matches, long peerId) {
    if (!matches) {
      mismatchCount.increment();
      // Logging at powers of two keeps repeated attempts out of the log.
      if (Long.bitCount(mismatchCount.sum()) == 1) {
        LOG.warn(formatMismatch(peerId));
      }
    }
    return matches;
  }

  /** Returns false if the id could not be stored. */
  private synchronized boolean adoptId(long newId) {
    if (supersedes(newId, id)) {
      try {
        store.writeId(newId);
      } catch (IOException e) {
        LOG.warn("cannot store initializationId={}: {}", Long.toHexString(newId), e.toString());
        return false;
      }
      id = newId;
    }
    return true;
  }

  private static boolean supersedes(long newId, long oldId) {
    return oldId == NONE ? newId != NONE : oldId == PENDING && newId < 0;
  }

  private static long upgradeId(long id) {
    return id == UNVERSIONED ? PENDING : id;
  }
}
