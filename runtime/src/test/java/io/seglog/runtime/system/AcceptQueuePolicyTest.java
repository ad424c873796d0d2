package io.seglog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AcceptQueuePolicyTest {
  private final AcceptQueuePolicy policy = new AcceptQueuePolicy();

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
}
