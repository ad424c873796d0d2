package io.seglog.kafka.fetch;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.connection.ClientNetwork;
import io.seglog.kafka.gateway.ReplicaLocator;
import io.seglog.membership.Member;
import io.seglog.protocol.RangeId;
import io.seglog.runtime.limits.LruCache;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Sends the consumers of one loop to a follower in their data center (KIP-392). A consumer that
 * returns from there without progress is served here for a growing time, so it always advances.
 */
final class ReplicaRedirects {
  static final int NO_REPLICA = -1;

  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int BYTES_PER_ENTRY = 192;

  private record Key(long sessionNumber, RangeId rangeId) {}

  /** The last redirect. {@code retryNanos} is set once the consumer has returned at that offset. */
  private record Attempt(int brokerId, long offset, long delayNanos, @Nullable Long retryNanos) {}

  private final AdapterContext context;
  private final LruCache<Key, Attempt> attemptsByKey;
  private final LongAdder redirectCount;
  private long sessionCount;

  ReplicaRedirects(AdapterContext context) {
    this.context = context;
    attemptsByKey =
        new LruCache<>(
            context.getEnvironment(), context.getLoopMemoryBytes() / 4, _ -> BYTES_PER_ENTRY);
    redirectCount =
        context.registerCounter(
            "kafka_replica_redirects", "Partitions sent to a follower in the consumer's rack.");
  }

  long allocateSessionNumber() {
    return sessionCount++;
  }

  /** Returns the replica in {@code datacenter} that should serve {@code read}, or NO_REPLICA. */
  int selectReplica(
      long sessionNumber, ClientNetwork network, String datacenter, PartitionRead read) {
    int brokerId =
        ReplicaLocator.findReplicaId(context.getMembership(), read.route, datacenter)
            .orElse(NO_REPLICA);
    Member replica = brokerId == NO_REPLICA ? null : context.getMembership().findMember(brokerId);
    // Only the leader answers for an offset that is out of range.
    if (replica == null
        || !network.hasListener(replica)
        || read.offset < read.startOffset
        || read.offset > read.commitOffset) {
      return NO_REPLICA;
    }
    var key = new Key(sessionNumber, read.cursor.getRangeId());
    Attempt last = attemptsByKey.findValue(key);
    long delayNanos = 0;
    if (last != null && last.brokerId() == brokerId) {
      Long retryNanos = last.retryNanos();
      if (retryNanos == null && last.offset() == read.offset) {
        delayNanos = Math.clamp(2 * last.delayNanos(), MIN_DELAY_NANOS, MAX_DELAY_NANOS);
        attemptsByKey.putValue(
            key,
            new Attempt(brokerId, read.offset, delayNanos, context.getNanoTime() + delayNanos));
        return NO_REPLICA;
      }
      if (retryNanos != null && context.getNanoTime() - retryNanos < 0) {
        return NO_REPLICA;
      }
      delayNanos = retryNanos == null ? 0 : last.delayNanos();
    }
    attemptsByKey.putValue(key, new Attempt(brokerId, read.offset, delayNanos, null));
    redirectCount.increment();
    return brokerId;
  }
}
