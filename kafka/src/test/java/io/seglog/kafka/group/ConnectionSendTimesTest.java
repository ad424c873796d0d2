package io.seglog.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.CommitSendTime;
import io.seglog.protocol.message.ForwardedGroupRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionSendTimesTest {
  private static final int BROKER_ID = 1;
  private static final long OFFSET_NANOS = 5000;

  private final ConnectionSendTimes sendTimes = new ConnectionSendTimes(3, 100, 90);

  @Test
  void addsNoSendTimeForUnknownClock() {
    recordClock(7, 0);

    assertThat(createRequest(BROKER_ID + 1).hasConnectionSendTime()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 400})
  void convertsToTimeThatIsNotLaterThanRealOne(long responseDelayNanos) {
    recordClock(7, responseDelayNanos);

    ForwardedGroupRequest request = createRequest(BROKER_ID);
    assertThat(request.getConnectionSendTime().getNanos())
        .isEqualTo(100 + OFFSET_NANOS - responseDelayNanos);
    assertThat(request.getCommitSendTime().getNanos())
        .isEqualTo(90 + OFFSET_NANOS - responseDelayNanos);
  }

  @ParameterizedTest
  @CsvSource({"7, 0", "8, 400"})
  void keepsConversionUntilCoordinatorRestarts(long incarnation, long expectedErrorNanos) {
    recordClock(7, 0);
    recordClock(incarnation, 400);

    CommitSendTime sendTime = createRequest(BROKER_ID).getConnectionSendTime();
    assertThat(sendTime.getCoordinatorIncarnation()).isEqualTo(incarnation);
    assertThat(sendTime.getNanos()).isEqualTo(100 + OFFSET_NANOS - expectedErrorNanos);
  }

  @Test
  void fencesUnansweredRequest() {
    recordClock(7, 0);
    ForwardedGroupRequest unanswered = createRequest(BROKER_ID);

    sendTimes.recordUnansweredRequest();

    ForwardedGroupRequest next = createRequest(BROKER_ID);
    assertThat(next.getConnectionSendTime().getNanos())
        .isGreaterThan(unanswered.getConnectionSendTime().getNanos());
    assertThat(next.getCommitSendTime().getNanos())
        .isGreaterThan(unanswered.getCommitSendTime().getNanos());
    assertThat(next.getCommitSendTime().getGatewayConnection().getStartNanos())
        .isGreaterThan(unanswered.getCommitSendTime().getGatewayConnection().getStartNanos());
  }

  @Test
  void renewsCommitSendTimeOnce() {
    recordClock(7, 0);

    sendTimes.recordSuccessfulCommit(300);
    sendTimes.recordSuccessfulCommit(400);

    assertThat(createRequest(BROKER_ID).getCommitSendTime().getNanos())
        .isEqualTo(300 + OFFSET_NANOS);
  }

  private void recordClock(long incarnation, long responseDelayNanos) {
    var reading =
        CommitSendTime.newBuilder()
            .setCoordinatorIncarnation(incarnation)
            .setNanos(200 + OFFSET_NANOS);
    sendTimes.recordClock(BROKER_ID, reading.build(), 200 + responseDelayNanos);
  }

  private ForwardedGroupRequest createRequest(int brokerId) {
    var request = ForwardedGroupRequest.newBuilder();
    sendTimes.addSendTimes(request, brokerId);
    return request.build();
  }
}
