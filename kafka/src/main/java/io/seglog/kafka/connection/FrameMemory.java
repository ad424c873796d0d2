package io.seglog.kafka.connection;

import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.limits.MemoryBudget.Account;
import io.seglog.runtime.limits.MemoryBudget.Reservation;
import io.seglog.runtime.limits.MemoryBudget.Threshold;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Grants, in arrival order, the memory for the frames that the connections of one loop receive or
 * that wait for {@code request.memory.bytes}. Two separate pools bypass that queue. The batch pool
 * keeps small and medium frames from queuing behind large ones. The priority pool keeps a frame
 * that is expected to arrive fast from queuing behind slow senders.
 */
public final class FrameMemory {
  /** A frame up to this size has a reservation only while it arrives, unless it is a Produce. */
  static final int MAX_SMALL_FRAME_BYTES = 64 << 10;

  /** A frame above this size is large. */
  static final int MAX_MEDIUM_FRAME_BYTES = 256 << 10;

  /** The fraction of the limit up to which a small frame may fill the batch pool. */
  private static final double SMALL_FRAME_FRACTION = 1 / 8.0;

  /** Lower, so that medium frames that wait for request memory cannot block small ones. */
  private static final double MEDIUM_FRAME_FRACTION = 1 / 16.0;

  /** Leaves memory for other principals, and for frames that outlast their reservation. */
  private static final Threshold NEW_FRAME = new Threshold(3 / 4.0, 1 / 2.0);

  /** How fast the earlier frames of a connection arrived. */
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
      Account account,
      Reservation reservation,
      long sizeBytes,
      SenderSpeed speed,
      Runnable callback) {}

  /** Memory outside the budget. The reservations of its frames stay empty. */
  private final class Pool {
    private final Map<Reservation, Long> sizesByReservation = new HashMap<>();
    private long usedBytes;

    boolean tryAddFrame(Waiter waiter, double limitFraction) {
      if (usedBytes + waiter.sizeBytes() > budget.getLimitBytes() * limitFraction) {
        return false;
      }
      usedBytes += waiter.sizeBytes();
      sizesByReservation.put(waiter.reservation(), waiter.sizeBytes());
      return true;
    }

    boolean containsFrame(Reservation reservation) {
      return sizesByReservation.containsKey(reservation);
    }

    boolean removeFrame(Reservation reservation) {
      Long sizeBytes = sizesByReservation.remove(reservation);
      if (sizeBytes == null) {
        return false;
      }
      usedBytes -= sizeBytes;
      return true;
    }
  }

  private final MemoryBudget budget;
  private final Map<Reservation, Waiter> waitersByReservation = new LinkedHashMap<>();
  private final Pool batchPool = new Pool();
  private final Pool priorityPool = new Pool();

  public FrameMemory(long limitBytes) {
    budget = new MemoryBudget(limitBytes);
  }

  MemoryBudget getBudget() {
    return budget;
  }

  /** Runs {@code callback}, possibly inline, once the empty {@code reservation} covers a frame. */
  void reserveFrame(
      Account account,
      Reservation reservation,
      int frameBytes,
      SenderSpeed speed,
      Runnable callback) {
    waitersByReservation.put(
        reservation, new Waiter(account, reservation, computeCharge(frameBytes), speed, callback));
    grantReservations();
  }

  /** Makes {@code reservation} cover a large frame that has been received, or returns false. */
  boolean tryRetainFrame(Reservation reservation, int frameBytes) {
    return reservation.getSizeBytes() > 0
        || priorityPool.containsFrame(reservation)
        || reservation.tryGrow(computeCharge(frameBytes));
  }

  /** Releases {@code reservation}, or cancels its wait. */
  void releaseFrame(Reservation reservation) {
    if (batchPool.removeFrame(reservation) || priorityPool.removeFrame(reservation)) {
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
    Set<Account> fullAccounts = new HashSet<>();
    for (Waiter waiter : waitersByReservation.values()) {
      // Only other principals overtake a frame, and only while its own is at its limit. A larger
      // frame therefore cannot starve.
      if (fullAccounts.contains(waiter.account())) {
        continue;
      }
      if (budget.getReservedBytes() + waiter.sizeBytes()
          > budget.getLimitBytes() * NEW_FRAME.budgetFraction()) {
        break;
      }
      if (waiter.reservation().tryGrowWithin(waiter.sizeBytes(), NEW_FRAME)) {
        grantedWaiters.add(waiter);
      } else {
        fullAccounts.add(waiter.account());
      }
    }
    for (Waiter waiter : waitersByReservation.values()) {
      if (waiter.reservation().getSizeBytes() == 0 && tryAddToPool(waiter)) {
        grantedWaiters.add(waiter);
      }
    }
    grantedWaiters.forEach(waiter -> waitersByReservation.remove(waiter.reservation()));
    grantedWaiters.forEach(waiter -> waiter.callback().run());
  }

  private boolean tryAddToPool(Waiter waiter) {
    double batchFraction =
        waiter.sizeBytes() <= MAX_SMALL_FRAME_BYTES ? SMALL_FRAME_FRACTION : MEDIUM_FRAME_FRACTION;
    return (waiter.sizeBytes() <= MAX_MEDIUM_FRAME_BYTES
            && batchPool.tryAddFrame(waiter, batchFraction))
        || priorityPool.tryAddFrame(waiter, waiter.speed().priorityFraction);
  }
}
