package io.seglog.runtime.rpc;

import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.runtime.metrics.Metrics;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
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

  /** What a broker knows of its cluster's data directories. Thread-safe. */
  public interface KnownStorages {
    /** Returns whether the local directory has been a member of an initialized cluster. */
    boolean isAdmitted();

    /** Returns whether this process has joined, after other brokers stored its record. */
    boolean isReady();

    /** Returns whether the directory of {@code broker} belongs to a member, or is lost. */
    boolean isKnownStorage(BrokerIdentity broker);
  }

  /** The directories that announced {@link #NONE} while the local id was {@link #PENDING}. */
  private final Set<Long> joiningStorageIds = ConcurrentHashMap.newKeySet();

  private volatile @Nullable KnownStorages knownStorages;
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

  public void setKnownStorages(KnownStorages storages) {
    knownStorages = storages;
  }

  /** Returns the id for peers. A broker claims {@link #PENDING} only once the members know it. */
  public long getAnnouncedId() {
    long localId = id;
    KnownStorages storages = knownStorages;
    return localId == PENDING && storages != null && !storages.isAdmitted() && !storages.isReady()
        ? NONE
        : localId;
  }

  /**
   * Returns whether {@code peer} must be refused before {@link #admitBroker}. Every cluster of
   * release 0.1 has the id {@link #PENDING}, so a match that depends on it also needs a known data
   * directory. A peer of release 0.1 cannot say whether it is new, and is never refused.
   */
  public boolean isForeignBroker(long peerId, BrokerIdentity peer) {
    long localId = id;
    if (localId == PENDING && peerId == NONE) {
      joiningStorageIds.add(peer.getStorageId());
    }
    boolean isAmbiguous =
        localId == PENDING ? peerId == PENDING || peerId < 0 : localId < 0 && peerId == PENDING;
    KnownStorages storages = knownStorages;
    return isAmbiguous
        && storages != null
        && storages.isAdmitted()
        && !checkMatch(
            storages.isKnownStorage(peer) || joiningStorageIds.contains(peer.getStorageId()),
            peerId);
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
