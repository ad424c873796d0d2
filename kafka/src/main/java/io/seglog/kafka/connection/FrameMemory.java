package io.seglog.kafka.connection;

import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.limits.MemoryBudget.Reservation;
import io.seglog.runtime.limits.MemoryBudget.Threshold;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Grants, in arrival order, the memory for the large frames that the connections of one loop
 * receive or that wait for {@code request.memory.bytes}.
 */
public final class FrameMemory {
  /** Leaves memory for other principals, and for frames that outlast their reservation. */
  private static final Threshold NEW_FRAME = new Threshold(3 / 4.0, 1 / 2.0);

  private record Waiter(Reservation reservation, long sizeBytes, Runnable callback) {}

  private final MemoryBudget budget;
  private final Map<Reservation, Waiter> waitersByReservation = new LinkedHashMap<>();

  public FrameMemory(long limitBytes) {
    budget = new MemoryBudget(limitBytes);
  }

  MemoryBudget getBudget() {
    return budget;
  }

  /** Runs {@code callback}, possibly inline, once the empty {@code reservation} covers a frame. */
  void reserveFrame(Reservation reservation, int frameBytes, Runnable callback) {
    waitersByReservation.put(
        reservation, new Waiter(reservation, computeCharge(frameBytes), callback));
    grantReservations();
  }

  /** Makes {@code reservation} cover a frame that has been received, or returns false. */
  boolean tryRetainFrame(Reservation reservation, int frameBytes) {
    return reservation.getSizeBytes() > 0 || reservation.tryGrow(computeCharge(frameBytes));
  }

  /** Releases {@code reservation}, or cancels its wait. */
  void releaseFrame(Reservation reservation) {
    if (reservation.getSizeBytes() > 0 || waitersByReservation.remove(reservation) != null) {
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
    grantedWaiters.forEach(waiter -> waitersByReservation.remove(waiter.reservation()));
    grantedWaiters.forEach(waiter -> waiter.callback().run());
  }
}
