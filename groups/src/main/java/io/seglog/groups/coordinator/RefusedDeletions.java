package io.seglog.groups.coordinator;

import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.message.CommitSendTime;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.LruCache;
import java.util.List;
import java.util.UUID;
import java.util.function.ToLongFunction;

/**
 * Lets the retry of a refused group deletion succeed, in constant memory per group. {@link
 * CommitOrderCache} alone cannot, because a group may have more topics than it has entries.
 *
 * <p>Every write needs a session. If each session of the retry directly succeeds one of the refused
 * attempt, no offset has changed since that attempt.
 */
final class RefusedDeletions {
  private static final int ENTRY_SIZE_BYTES = 1024;

  /** No offset changed from {@code nanos} until the end of the sessions in {@code digest}. */
  private record Refusal(long digest, long nanos) {}

  private final LruCache<String, Refusal> refusalsByGroup;

  RefusedDeletions(Environment environment, long maxSizeBytes) {
    refusalsByGroup =
        new LruCache<>(
            environment, Math.max(ENTRY_SIZE_BYTES, maxSizeBytes), _ -> ENTRY_SIZE_BYTES);
  }

  /** Returns whether {@code sendTime} follows a refusal since which no offset has changed. */
  boolean allowsDeletion(String group, List<OffsetSession> sessions, CommitSendTime sendTime) {
    Refusal refusal = refusalsByGroup.findValue(group);
    return refusal != null
        && sendTime.getNanos() - refusal.nanos() >= 0
        && refusal.digest() == computeDigest(sessions, OffsetSession::getPreviousEpoch);
  }

  /** Call this only for {@code sessions} that close without a write. */
  void recordRefusal(String group, List<OffsetSession> sessions, long nowNanos) {
    Refusal previous = refusalsByGroup.findValue(group);
    boolean isUnchanged =
        previous != null
            && previous.digest() == computeDigest(sessions, OffsetSession::getPreviousEpoch);
    refusalsByGroup.putValue(
        group,
        new Refusal(
            computeDigest(sessions, session -> session.getWriter().getEpoch()),
            previous != null && isUnchanged ? previous.nanos() : nowNanos));
  }

  /** Hashes each topic id with an epoch. The result is independent of the order. */
  private static long computeDigest(
      List<OffsetSession> sessions, ToLongFunction<OffsetSession> epochGetter) {
    return sessions.stream()
        .map(session ->
            session.getWriter().toBuilder().setEpoch(epochGetter.applyAsLong(session)).build())
        .mapToLong(writer -> UUID.nameUUIDFromBytes(writer.toByteArray()).getLeastSignificantBits())
        .sum();
  }
}
