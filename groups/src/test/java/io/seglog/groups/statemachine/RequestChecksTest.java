package io.seglog.groups.statemachine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.Pattern;
import java.util.List;
import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.junit.jupiter.api.Test;

class RequestChecksTest {
  @Test
  void refusesPatternsThatOverflowTheStack() {
    for (String pattern : createRecursivePatterns(4000)) {
      assertThatThrownBy(() -> RequestChecks.checkPatternSize(pattern))
          .isInstanceOf(InvalidRegularExpression.class);
    }
  }

  @Test
  void acceptsPatternsAtTheOperatorLimit() {
    for (String pattern : createRecursivePatterns(500)) {
      RequestChecks.checkPatternSize(pattern);
      assertThat(Pattern.matches(pattern, "a")).isTrue();
    }
  }

  private static List<String> createRecursivePatterns(int operatorCount) {
    return List.of(
        "(".repeat(operatorCount) + "a" + ")".repeat(operatorCount),
        "a?".repeat(operatorCount),
        "^".repeat(operatorCount) + "a",
        "\\b".repeat(operatorCount) + "a");
  }
}
