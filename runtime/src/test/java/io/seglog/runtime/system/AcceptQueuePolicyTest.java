package io.seglog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AcceptQueuePolicyTest {
  private int backlog = AcceptQueuePolicy.UNLIMITED_BACKLOG;
  private final AcceptQueuePolicy policy = new AcceptQueuePolicy(value -> backlog = value);

  @Test
  void limitsBacklogToTheAdmissionRateFromCollapseUntilTheQueueIsShort() {
    for (int count = 0; count < 15; count++) {
      policy.shouldDiscard(/* closedByPeer= */ true, 2000, 0);
    }
    assertThat(backlog).isEqualTo(AcceptQueuePolicy.UNLIMITED_BACKLOG);
    policy.shouldDiscard(/* closedByPeer= */ true, 2000, 0);
    assertThat(backlog).isEqualTo(128);

    admitConnections(/* startMillis= */ 0, /* endMillis= */ 5000, /* waitMillis= */ 400);
    assertThat(backlog).as("backlog at 1,000 admissions per second").isBetween(390, 410);

    admitConnections(/* startMillis= */ 5000, /* endMillis= */ 7100, /* waitMillis= */ 1);
    assertThat(backlog).isEqualTo(AcceptQueuePolicy.UNLIMITED_BACKLOG);
  }

  @Test
  void keepsWaitingClientsAndThoseThatClosedEarly() {
    assertThat(policy.shouldDiscard(/* closedByPeer= */ true, 900, 0)).isFalse();
    assertThat(policy.shouldDiscard(/* closedByPeer= */ false, 20_000, 0)).isFalse();
  }

  @Test
  void discardsOldConnectionsOnlyWhileAllClientsTimeOut() {
    assertThat(policy.shouldDiscard(/* closedByPeer= */ true, 2000, 0)).isTrue();
    assertThat(policy.shouldDiscard(/* closedByPeer= */ false, 1100, 0)).isFalse();

    for (int count = 0; count < 16; count++) {
      assertThat(policy.shouldDiscard(/* closedByPeer= */ true, 2000, 0)).isTrue();
    }
    assertThat(policy.shouldDiscard(/* closedByPeer= */ false, 1100, 0)).isTrue();
    assertThat(policy.shouldDiscard(/* closedByPeer= */ false, 900, 0)).isFalse();

    long laterNanos = TimeUnit.SECONDS.toNanos(3);
    assertThat(policy.shouldDiscard(/* closedByPeer= */ false, 1100, laterNanos)).isFalse();
  }

  private void admitConnections(long startMillis, long endMillis, long waitMillis) {
    for (long millis = startMillis; millis < endMillis; millis++) {
      long nowNanos = TimeUnit.MILLISECONDS.toNanos(millis);
      assertThat(policy.shouldDiscard(/* closedByPeer= */ false, waitMillis, nowNanos)).isFalse();
    }
  }
}
