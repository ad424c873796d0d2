package io.seglog.runtime.limits;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private final MemoryBudget budget = new MemoryBudget(100);

  @Test
  void leavesMemoryToOtherAccounts() {
    assertThat(budget.getAccount("first").openReservation().tryGrow(75)).isTrue();

    assertThat(budget.getAccount("first").openReservation().tryGrow(1)).isFalse();
    assertThat(budget.getAccount("second").openReservation().tryGrow(25)).isTrue();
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
