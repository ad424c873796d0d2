package io.seglog.runtime.rpc;

import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.runtime.metrics.Metrics;
import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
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
  /** The id in a data directory of release 0.1, and of a peer that has announced none. */
  public static final long UNVERSIONED = 0;

  /** The process has met no initialized broker, and so holds no topic or shard. */
  public static final long NONE = 1;

  /** Release 0.1 initialized the cluster, whose shard 0 has not yet supplied an id. */
  public static final long PENDING = 2;

  private static final Logger LOG = LoggerFactory.getLogger(Initialization.class);

  /** Makes an id durable. Blocks, at most twice in the life of a data directory. */
  public interface Store {
    void writeId(long id) throws IOException;
  }

  private volatile Predicate<BrokerIdentity> isKnownStorage = _ -> false;
  private final long planHash;
  private final Store store;
  private final LongAdder mismatchCount;
  private volatile long id;

  /** {@code planHash} identifies the stored plan of {@code cluster init}, and is 0 without one. */
  public Initialization(long storedId, long planHash, Store store, Metrics metrics) {
    this.planHash = planHash;
    id = upgradeId(storedId);
    this.store = store;
    mismatchCount =
        metrics.registerCounter(
            "initialization_mismatches",
            "Connections and datagrams refused because the peer has another initialization.");
  }

  /** Creates the state of a process without a disk. */
  public static Initialization createVolatile(Metrics metrics) {
    return new Initialization(NONE, /* planHash= */ 0, _ -> {}, metrics);
  }

  /** Returns the id for a new cluster. It is positive, so that no upgraded cluster adopts it. */
  public static long generateId(RandomGenerator random) {
    return random.nextLong(PENDING + 1, Long.MAX_VALUE);
  }

  /** Returns the id that replaces {@link #PENDING}. It is negative. */
  public static long generateUpgradeId(RandomGenerator random) {
    return random.nextLong(Long.MIN_VALUE, 0);
  }

  /** Returns whether a directory with {@code storedId} may be of a cluster of release 0.1. */
  public static boolean needsPlanHash(long storedId) {
    return storedId < 0 || upgradeId(storedId) == PENDING;
  }

  public long getId() {
    return id;
  }

  /** Returns whether release 0.1 initialized the cluster. */
  public boolean isFromFirstRelease() {
    return needsPlanHash(id);
  }

  public long getPlanHash() {
    return planHash;
  }

  /** {@code isKnownStorage} tells, on any thread, whether a directory is a member's or lost. */
  public void setKnownStorages(Predicate<BrokerIdentity> isKnownStorage) {
    this.isKnownStorage = isKnownStorage;
  }

  /**
   * Returns whether a broker that contacts this one must be refused before {@link #admitBroker}.
   * Every cluster of release 0.1 starts with the id {@link #PENDING}, so a match that depends on it
   * needs equal plans or, if one is absent, a known data directory. A broker with {@link #NONE}
   * waits for the final id, because it could otherwise connect two such clusters.
   */
  public boolean isForeignBroker(long peerId, long peerPlanHash, BrokerIdentity peer) {
    long localId = id;
    if (localId != PENDING && upgradeId(peerId) != PENDING) {
      return false;
    }
    boolean hasSameOrigin =
        (planHash != 0 && peerPlanHash != 0) ? planHash == peerPlanHash : isKnownStorage.test(peer);
    return localId == NONE || peerId == NONE || !checkMatch(hasSameOrigin, peerId);
  }

  /**
   * Returns whether messages of a broker with {@code peerId} may be processed. If that id
   * supersedes the local one, it is durably adopted first.
   */
  public boolean admitBroker(long peerId) {
    if (supersedes(upgradeId(peerId), id) && !adoptId(upgradeId(peerId))) {
      return false;
    }
    return admitClient(upgradeId(peerId));
  }

  /**
   * Like {@link #admitBroker}, but never adopts {@code peerId}, and admits a client without an id.
   */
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
