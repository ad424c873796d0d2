package io.seglog.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.CommitTicket;
import io.seglog.protocol.message.ForwardedGroupRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionTicketsTest {
  private static final int BROKER_ID = 1;
  private static final long OFFSET_NANOS = 5000;

  private final ConnectionTickets tickets = new ConnectionTickets(100, 90);

  @Test
  void addsNoTicketForUnknownClock() {
    recordClock(7, 0);

    assertThat(createRequest(BROKER_ID + 1).hasConnectionTicket()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 400})
  void convertsToTimeThatIsNotLaterThanRealOne(long responseDelayNanos) {
    recordClock(7, responseDelayNanos);

    ForwardedGroupRequest request = createRequest(BROKER_ID);
    assertThat(request.getConnectionTicket().getNanos())
        .isEqualTo(100 + OFFSET_NANOS - responseDelayNanos);
    assertThat(request.getCommitTicket().getNanos())
        .isEqualTo(90 + OFFSET_NANOS - responseDelayNanos);
  }

  @ParameterizedTest
  @CsvSource({"7, 0", "8, 400"})
  void keepsConversionUntilCoordinatorRestarts(long incarnation, long expectedErrorNanos) {
    recordClock(7, 0);
    recordClock(incarnation, 400);

    CommitTicket ticket = createRequest(BROKER_ID).getConnectionTicket();
    assertThat(ticket.getCoordinatorIncarnation()).isEqualTo(incarnation);
    assertThat(ticket.getNanos()).isEqualTo(100 + OFFSET_NANOS - expectedErrorNanos);
  }

  @Test
  void fencesUnansweredRequest() {
    recordClock(7, 0);
    ForwardedGroupRequest unanswered = createRequest(BROKER_ID);

    tickets.recordUnansweredRequest();

    ForwardedGroupRequest next = createRequest(BROKER_ID);
    assertThat(next.getConnectionTicket().getNanos())
        .isGreaterThan(unanswered.getConnectionTicket().getNanos());
    assertThat(next.getCommitTicket().getNanos())
        .isGreaterThan(unanswered.getCommitTicket().getNanos());
  }

  @Test
  void renewsCommitTicketOnce() {
    recordClock(7, 0);

    tickets.recordSuccessfulCommit(300);
    tickets.recordSuccessfulCommit(400);

    assertThat(createRequest(BROKER_ID).getCommitTicket().getNanos()).isEqualTo(300 + OFFSET_NANOS);
  }

  private void recordClock(long incarnation, long responseDelayNanos) {
    var reading =
        CommitTicket.newBuilder()
            .setCoordinatorIncarnation(incarnation)
            .setNanos(200 + OFFSET_NANOS);
    tickets.recordClock(BROKER_ID, reading.build(), 200 + responseDelayNanos);
  }

  private ForwardedGroupRequest createRequest(int brokerId) {
    var request = ForwardedGroupRequest.newBuilder();
    tickets.addTickets(request, brokerId, 100);
    return request.build();
  }
}
