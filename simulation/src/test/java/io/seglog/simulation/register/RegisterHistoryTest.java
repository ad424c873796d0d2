package io.seglog.simulation.register;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegisterHistoryTest {
  /** Each step is {@code input>output}. It has an unknown outcome after {@code ?}. */
  @ParameterizedTest
  @CsvSource({
    "0>1 1>1 1>2 2>0 0>0 0>3, true",
    "0>1 1>2? 1>1 2>2, true",
    "0>1 1>2? 2>0? 0>0, true",
    "0>1? 0>2 2>0 1>1, true",
    "0>1 1>2 1>1, false",
    "0>1 1>2 1>3, false",
    "0>1 0>0, false",
    "0>1 1>0 1>1, false",
    "0>1 1>2? 2>2 1>1, false",
    "0>1 0>0 1>0?, false",
    "0>1? 0>2 1>1, false",
    "7>7, false"
  })
  void judgesSequentialHistory(String steps, boolean isLinearizable) {
    var history = new RegisterHistory();
    for (String step : steps.split(" ", -1)) {
      int index = history.addStep(step.charAt(0) - '0', step.charAt(2) - '0', history.takeTime());
      if (!step.endsWith("?")) {
        history.confirmStep(index);
      }
    }
    assertThat(history.findViolation().isEmpty()).isEqualTo(isLinearizable);
  }
}
