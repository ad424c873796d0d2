package io.seglog.runtime.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private final MemoryBudget budget = new MemoryBudget(100);

  @Test
  void removesUnreferencedAccountAndItsName() {
    var budget = new MemoryBudget(100);
    String name = "oauth:".repeat(2);
    var nameReference = new WeakReference<>(name);
    budget.getAccount(name).openReservation().release();
    name = null;
    System.gc();
    budget.getAccount("second").openReservation().release();
    System.gc();
    assertThat(nameReference.refersTo(null)).isTrue();
  }

  @Test
  void leavesMemoryToOtherAccounts() {
    MemoryBudget.Reservation reservation = budget.getAccount("first").openReservation();
    assertThat(reservation.tryGrow(75)).isTrue();
    System.gc();

    assertThat(budget.getAccount("first").openReservation().tryGrow(1)).isFalse();
    assertThat(budget.getAccount("second").openReservation().tryGrow(25)).isTrue();
    assertThat(reservation.getSizeBytes()).isEqualTo(75);
    assertThat(budget.getReservedBytes()).isEqualTo(100);
  }

  @Test
  void restoresAccountAfterRefusalAndRelease() {
    MemoryBudget.Reservation otherUse = budget.openReservation();
    otherUse.resize(50);
    MemoryBudget.Reservation reservation = budget.createAccount().openReservation();

    assertThat(reservation.tryGrow(75)).isFalse();
    otherUse.release();
    assertThat(reservation.tryGrow(75)).isTrue();
    reservation.release();
    assertThat(reservation.tryGrow(75)).isTrue();
  }
}
