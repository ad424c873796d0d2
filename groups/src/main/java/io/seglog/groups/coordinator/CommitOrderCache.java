package io.seglog.groups.coordinator;

import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.message.GroupEpoch;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.LruCache;

/**
 * Carries each {@link CommitOrder} from a closed offset session to the next one. A missing entry is
 * safe: the next session then refuses every send time from before its start.
 */
final class CommitOrderCache {
  private record Key(String group, String topic) {}

  private record Entry(GroupEpoch writer, CommitOrder order, long sizeBytes) {}

  private final LruCache<Key, Entry> entries;

  CommitOrderCache(Environment environment, long maxSizeBytes) {
    entries = new LruCache<>(environment, maxSizeBytes, Entry::sizeBytes);
  }

  /** Call this when {@code session} closes, unless another broker continues it. */
  void storeOrder(String topic, OffsetSession session, CommitOrder order) {
    GroupEpoch writer = session.getWriter();
    long sizeBytes = order.estimateSizeBytes() + 2L * (writer.getSerializedSize() + topic.length());
    entries.putValue(
        new Key(writer.getKey().getGroup(), topic), new Entry(writer, order, sizeBytes));
  }

  /** Returns the order for {@code session}, which has opened just before {@code nowNanos}. */
  CommitOrder takeOrder(String topic, OffsetSession session, long nowNanos) {
    var key = new Key(session.getWriter().getKey().getGroup(), topic);
    Entry entry = entries.findValue(key);
    entries.removeValue(key);
    if (entry != null
        && entry
            .writer()
            .equals(session.getWriter().toBuilder().setEpoch(session.getPreviousEpoch()).build())) {
      return entry.order();
    }
    if (entry != null && !session.hasPredecessor()) {
      // The topic was created again, or the offsets have expired.
      entry.order().recordRecreation(nowNanos);
      return entry.order();
    }
    return new CommitOrder(
        session.hasPredecessor()
            ? new CommitOrder.Takeover(nowNanos, session.getIdleMillis())
            : null);
  }
}
