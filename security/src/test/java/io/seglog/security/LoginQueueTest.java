package io.seglog.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoginQueueTest {
  /** The letter of a login is its host. */
  @ParameterizedTest
  @CsvSource({
    "a1 a2 b1, a1 b1 a2, ''",
    "a1 a2 a3 a4 a5, a1 a2 a3, a4 a5",
    "a1 a2 a3 b1 c1, a1 b1 c1, a3 a2",
    "a1 b1 c1 d1, a1 b1 c1, d1"
  })
  void servesHostsRoundRobinWithinItsCapacity(
      String logins, String expectedChecks, String expectedRefusals) {
    var workerTasks = new ArrayList<Runnable>();
    var queue = new LoginQueue(workerTasks::add, 3);
    // The second pass shows that the first has released its capacity.
    for (int pass = 0; pass < 2; pass++) {
      List<String> checks = new ArrayList<>();
      List<String> refusals = new ArrayList<>();
      for (String login : logins.split(" ", -1)) {
        queue.submitCheck(
            login.substring(0, 1), () -> checks.add(login), () -> refusals.add(login));
      }
      assertThat(checks).isEmpty();
      workerTasks.forEach(Runnable::run);
      workerTasks.clear();

      assertThat(String.join(" ", checks)).isEqualTo(expectedChecks);
      assertThat(String.join(" ", refusals)).isEqualTo(expectedRefusals);
    }
  }
}
