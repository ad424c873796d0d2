package io.seglog.client.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.Clock;
import io.seglog.runtime.system.SystemHost;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BufferBudgetTest {
  private static final long MIB = 1 << 20;
  private static final long SLOW_NANOS = 2 * BacklogLimit.WINDOW_NANOS;

  @Test
  void limitsBacklogOnlyFromThirdSlowWindowUntilNothingIsDelayed() {
    var limit = new BacklogLimit();
    limit.recordWindow(4 * MIB, SLOW_NANOS);
    limit.recordWindow(4 * MIB, SLOW_NANOS);
    assertThat(limit.isExceeded(60 * MIB)).isFalse();

    limit.recordWindow(4 * MIB, SLOW_NANOS);
    assertThat(limit.isExceeded(4 * MIB)).isFalse();
    assertThat(limit.isExceeded(5 * MIB)).isTrue();

    limit.recordWindow(6 * MIB, 0);
    assertThat(limit.isExceeded(5 * MIB)).isFalse();
    limit.recordWindow(6 * MIB, 0);
    assertThat(limit.isExceeded(60 * MIB)).isFalse();
  }

  @Test
  void backlogLimitDelaysRecordWithoutRefusingIt() {
    var budget = new BufferBudget(64 * MIB);
    for (int count = 0; count < 3; count++) {
      assertThat(budget.tryReserve("orders", MIB / 2)).isNull();
      budget.recordWindow(MIB, SLOW_NANOS);
    }
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(50);
    try (var host = new SystemHost(_ -> {})) {
      Clock clock = host.createEnvironment("test").clock();
      long startNanos = clock.getNanoTime();

      assertThat(budget.awaitReservation("orders", 100, timeoutNanos, clock)).isNull();

      assertThat(clock.getNanoTime() - startNanos).isGreaterThanOrEqualTo(timeoutNanos);
    }
  }
}
