package io.seglog.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.CommitSendTime;
import io.seglog.protocol.message.GatewayConnection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemberCommitOrderTest {
  private final MemberCommitOrder order = new MemberCommitOrder();

  /** The connection of the last commit opened at 100, which its gateway has converted to 50. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the same connection, 1, 100, 50, true",
    "a later connection to the same gateway, 1, 101, 40, true",
    "an earlier connection to the same gateway, 1, 99, 99, false",
    "an earlier connection to another gateway, 2, 99, 99, false",
    "a connection to another gateway after the commit, 2, 300, 300, true"
  })
  void ordersGatewayConnectionsBeforeAndAfterMove(
      String description, long gateway, long startNanos, long convertedNanos, boolean isAdmitted) {
    assertThat(order.admitCommit(createSendTime(1, 100, 50), 200)).isTrue();
    var successor = new MemberCommitOrder();
    successor.commitConnection = order.commitConnection;
    successor.recordTakeover(250);
    CommitSendTime sendTime = createSendTime(gateway, startNanos, convertedNanos);

    assertThat(order.admitCommit(sendTime, 400)).isEqualTo(isAdmitted);
    assertThat(successor.admitCommit(sendTime, 400)).isEqualTo(isAdmitted);
  }

  @Test
  void refusesGatewayConnectionAfterDirectCommit() {
    assertThat(order.admitCommit(createSendTime(1, 100, 100), 200)).isTrue();
    assertThat(order.admitCommit(CommitSendTime.newBuilder().setNanos(300).build(), 400)).isTrue();

    assertThat(order.admitCommit(createSendTime(1, 100, 100), 500)).isFalse();
  }

  private static CommitSendTime createSendTime(long gateway, long startNanos, long convertedNanos) {
    return CommitSendTime.newBuilder()
        .setNanos(convertedNanos)
        .setGatewayConnection(
            GatewayConnection.newBuilder().setGatewayIncarnation(gateway).setStartNanos(startNanos))
        .build();
  }
}
