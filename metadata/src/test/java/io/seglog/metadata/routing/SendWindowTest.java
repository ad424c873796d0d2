package io.seglog.metadata.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendWindowTest {
  private SendWindow window = new SendWindow(/* isDeferrable= */ false);

  @ParameterizedTest
  @CsvSource({"0,1024", "4,256", "4000,8"})
  void dividesInitialSizeAmongBrokers(int brokerCount, int expectedSize) {
    sendFullWindow(true, 1);

    window.reset(brokerCount);

    assertThat(window.getFreeCount()).isEqualTo(expectedSize);
  }

  @Test
  void admitsNothingUntilHalfIsFree() {
    window.startRequest(4);
    assertThat(window.getFreeCount()).isEqualTo(4);
    window.startRequest(1);
    assertThat(window.getFreeCount()).isZero();
  }

  /** The first round trip, which sets the base, doubles the size of 8. */
  @ParameterizedTest
  @CsvSource({
    "1,true,250,32",
    "1,true,251,16",
    "1,true,502,8",
    "600,true,600,32",
    "1,false,1,16",
    "1,false,3000,8"
  })
  void followsDelayAboveBaseRoundTrip(
      int baseMillis, boolean isAnswered, int roundTripMillis, int expectedSize) {
    sendFullWindow(true, baseMillis);

    assertThat(sendFullWindow(isAnswered, roundTripMillis)).isEqualTo(expectedSize);
  }

  @Test
  void takesNoBacklogForBaseRoundTrip() {
    window.reset(16);

    assertThat(sendFullWindow(true, 2000)).isEqualTo(32);
  }

  @Test
  void growsOnlyWhileUsedAndStaysWithinBounds() {
    window.startRequest(1);
    window.endRequest(1, /* isAnswered= */ true, 1);
    assertThat(window.getFreeCount()).isEqualTo(8);

    IntStream.range(0, 20).forEach(_ -> sendFullWindow(true, 1));
    assertThat(window.getFreeCount()).isEqualTo(8192);

    IntStream.range(0, 20).forEach(_ -> sendFullWindow(false, 3000));
    assertThat(window.getFreeCount()).isEqualTo(8);
  }

  @Test
  void deferrableWindowShrinksOnCongestionThatFollowsReset() {
    window = new SendWindow(/* isDeferrable= */ true);
    sendFullWindow(true, 5);

    window.reset(16);

    assertThat(sendFullWindow(true, 400)).isEqualTo(32);
  }

  @Test
  void deferrableWindowGrowsAgainWithMoreDistantLeader() {
    window = new SendWindow(/* isDeferrable= */ true);
    sendFullWindow(true, 5);

    IntStream.range(0, 60).forEach(_ -> sendFullWindow(true, 155));

    assertThat(window.getFreeCount()).isEqualTo(8192);
  }

  @Test
  void deferrableWindowKeepsBaseDuringItsOwnBacklog() {
    window = new SendWindow(/* isDeferrable= */ true);
    sendFullWindow(true, 5);

    IntStream.range(0, 60).forEach(_ -> sendFullWindow(true, 100));

    assertThat(window.getFreeCount()).isEqualTo(16);
  }

  /** Returns the size after the request. */
  private int sendFullWindow(boolean isAnswered, int roundTripMillis) {
    int operationCount = window.getFreeCount();
    window.startRequest(operationCount);
    window.endRequest(operationCount, isAnswered, MILLISECONDS.toNanos(roundTripMillis));
    return window.getFreeCount();
  }
}
