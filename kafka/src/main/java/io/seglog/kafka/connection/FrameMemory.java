package io.seglog.kafka.connection;

import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.limits.MemoryBudget.Reservation;
import io.seglog.runtime.limits.MemoryBudget.Threshold;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Grants, in arrival order, the memory for the large frames that the connections of one loop
 * receive or that wait for {@code request.memory.bytes}. A frame that is expected to arrive fast
 * may instead use a separate priority pool, so that it does not queue behind slow senders.
 */
public final class FrameMemory {
  /** Leaves memory for other principals, and for frames that outlast their reservation. */
  private static final Threshold NEW_FRAME = new Threshold(3 / 4.0, 1 / 2.0);

  /** How fast the earlier large frames of a connection arrived. */
  enum SenderSpeed {
    SLOW(0),
    UNKNOWN(1 / 16.0),
    FAST(1 / 8.0);

    /** The fraction of the limit up to which such a sender may fill the priority pool. */
    private final double priorityFraction;

    SenderSpeed(double priorityFraction) {
      this.priorityFraction = priorityFraction;
    }
  }

  private record Waiter(
      Reservation reservation, long sizeBytes, SenderSpeed speed, Runnable callback) {}

  private final MemoryBudget budget;
  private final Map<Reservation, Waiter> waitersByReservation = new LinkedHashMap<>();

  /** The frames in the priority pool, whose reservations stay empty. */
  private final Map<Reservation, Long> prioritySizesByReservation = new HashMap<>();

  private long priorityBytes;

  public FrameMemory(long limitBytes) {
    budget = new MemoryBudget(limitBytes);
  }

  MemoryBudget getBudget() {
    return budget;
  }

  /** Runs {@code callback}, possibly inline, once the empty {@code reservation} covers a frame. */
  void reserveFrame(Reservation reservation, int frameBytes, SenderSpeed speed, Runnable callback) {
    waitersByReservation.put(
        reservation, new Waiter(reservation, computeCharge(frameBytes), speed, callback));
    grantReservations();
  }

  /** Makes {@code reservation} cover a frame that has been received, or returns false. */
  boolean tryRetainFrame(Reservation reservation, int frameBytes) {
    return reservation.getSizeBytes() > 0
        || prioritySizesByReservation.containsKey(reservation)
        || reservation.tryGrow(computeCharge(frameBytes));
  }

  /** Releases {@code reservation}, or cancels its wait. */
  void releaseFrame(Reservation reservation) {
    Long prioritySizeBytes = prioritySizesByReservation.remove(reservation);
    if (prioritySizeBytes != null) {
      priorityBytes -= prioritySizeBytes;
      grantReservations();
    } else if (reservation.getSizeBytes() > 0 || waitersByReservation.remove(reservation) != null) {
      reservation.release();
      grantReservations();
    }
  }

  private long computeCharge(int frameBytes) {
    return Math.min(frameBytes, budget.getLimitBytes() / 2);
  }

  private void grantReservations() {
    List<Waiter> grantedWaiters = new ArrayList<>();
    for (Waiter waiter : waitersByReservation.values()) {
      // Only a frame whose principal is at its limit is overtaken, so a larger one cannot starve.
      if (budget.getReservedBytes() + waiter.sizeBytes()
          > budget.getLimitBytes() * NEW_FRAME.budgetFraction()) {
        break;
      }
      if (waiter.reservation().tryGrowWithin(waiter.sizeBytes(), NEW_FRAME)) {
        grantedWaiters.add(waiter);
      }
    }
    for (Waiter waiter : waitersByReservation.values()) {
      if (waiter.reservation().getSizeBytes() == 0 && tryReservePriorityBytes(waiter)) {
        grantedWaiters.add(waiter);
      }
    }
    grantedWaiters.forEach(waiter -> waitersByReservation.remove(waiter.reservation()));
    grantedWaiters.forEach(waiter -> waiter.callback().run());
  }

  private boolean tryReservePriorityBytes(Waiter waiter) {
    if (priorityBytes + waiter.sizeBytes()
        > budget.getLimitBytes() * waiter.speed().priorityFraction) {
      return false;
    }
    priorityBytes += waiter.sizeBytes();
    prioritySizesByReservation.put(waiter.reservation(), waiter.sizeBytes());
    return true;
  }
}
