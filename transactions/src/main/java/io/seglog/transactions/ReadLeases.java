package io.seglog.transactions;

import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ReadLease;
import io.seglog.protocol.message.TransactionalIdRecord;
import io.seglog.runtime.Clock;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This process's leases on the values that it has written. While one lasts, the value's current
 * number is open: this process drops the lease before it proposes a change, and any other awaits
 * its expiry before it ends that number.
 */
final class ReadLeases {
  static final long DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Tolerates monotonic clocks whose rates differ by a quarter. */
  static final long EXPIRY_DELAY_NANOS = DURATION_NANOS * 5 / 4;

  /** More than a producer can make during {@link #EXPIRY_DELAY_NANOS}. */
  private static final int LEASELESS_CHANGE_COUNT = 4096;

  private record Entry(IdState state, long startNanos, long startMillis, boolean isChosen) {}

  private final Clock clock;
  private final BrokerIdentity holder;

  /** Ordered by start. */
  private final SequencedMap<String, Entry> entriesById = new LinkedHashMap<>();

  private long sequence;

  ReadLeases(Clock clock, BrokerIdentity holder) {
    this.clock = clock;
    this.holder = holder;
  }

  /** Returns {@code state} with a request to its lease's holder not to take further ones. */
  static IdState suspendLeases(IdState state) {
    return state.withRecord(
        state.record().toBuilder().setLeaselessChangeCount(LEASELESS_CHANGE_COUNT));
  }

  /** Returns whether another process may still answer reads under the lease of {@code state}. */
  boolean hasForeignLease(IdState state, @Nullable ReadLease expiredLease) {
    ReadLease lease = state.record().getLease();
    return state.record().hasLease()
        && lease.getIncarnation() != holder.getIncarnation()
        && !Objects.equals(lease, expiredLease);
  }

  /**
   * Must precede the proposal of each change. Returns {@code next} with the lease that it must
   * have.
   *
   * @param expiredLease a lease whose expiry the change has awaited
   */
  IdState prepareChange(IdState next, boolean requestsLease, @Nullable ReadLease expiredLease) {
    entriesById.remove(next.transactionalId());
    if (hasForeignLease(next, expiredLease)) {
      return next;
    }
    TransactionalIdRecord.Builder record = next.record().toBuilder().clearLease();
    record.setLeaselessChangeCount(
        expiredLease == null ? Math.max(0, record.getLeaselessChangeCount() - 1) : 0);
    if (!requestsLease || record.getLeaselessChangeCount() > 0) {
      return next.withRecord(record);
    }
    IdState leased =
        next.withRecord(
            record.setLease(
                ReadLease.newBuilder()
                    .setBrokerId(holder.getBrokerId())
                    .setIncarnation(holder.getIncarnation())
                    .setSequence(++sequence)));
    while (!entriesById.isEmpty() && isExpired(entriesById.firstEntry().getValue())) {
      entriesById.pollFirstEntry();
    }
    entriesById.put(
        next.transactionalId(),
        new Entry(leased, clock.getNanoTime(), clock.getEpochMillis(), /* isChosen= */ false));
    return leased;
  }

  /** Enables the lease of the chosen {@code state}, unless a later change has been proposed. */
  void confirmChange(IdState state) {
    entriesById.computeIfPresent(
        state.transactionalId(),
        (_, entry) ->
            entry.state().record().getLease().equals(state.record().getLease())
                ? new Entry(
                    entry.state(), entry.startNanos(), entry.startMillis(), /* isChosen= */ true)
                : entry);
  }

  /** Returns a state whose current number is open. It may lack other processes' additions. */
  Optional<IdState> findLeasedState(String transactionalId) {
    return Optional.ofNullable(entriesById.get(transactionalId))
        .filter(entry -> entry.isChosen() && !isExpired(entry))
        .map(Entry::state);
  }

  /** The monotonic clock stops while the machine is suspended, but the wall clock continues. */
  private boolean isExpired(Entry entry) {
    return clock.getNanoTime() - entry.startNanos() >= DURATION_NANOS
        || TimeUnit.MILLISECONDS.toNanos(clock.getEpochMillis() - entry.startMillis())
            >= DURATION_NANOS;
  }
}
