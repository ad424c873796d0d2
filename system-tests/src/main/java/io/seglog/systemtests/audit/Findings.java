package io.seglog.systemtests.audit;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts the checks of each rule, and keeps the evidence of its violations. */
final class Findings {
  private static final int MAX_PRINTED_EXAMPLES = 20;

  private final Map<Rule, Long> checkCounts = new EnumMap<>(Rule.class);
  private final Map<Rule, List<Object>> violations = new EnumMap<>(Rule.class);

  void checkRule(Rule rule, boolean satisfied, Object evidence) {
    checkCounts.merge(rule, 1L, Long::sum);
    if (!satisfied) {
      violations.computeIfAbsent(rule, _ -> new ArrayList<>()).add(evidence);
    }
  }

  Set<Rule> getViolatedRules() {
    return violations.keySet();
  }

  String formatReport() {
    var report = new StringBuilder();
    for (Rule rule : Rule.values()) {
      List<Object> evidence = violations.getOrDefault(rule, List.of());
      report.append(
          "%,12d checks %,9d violations  %s%n"
              .formatted(checkCounts.getOrDefault(rule, 0L), evidence.size(), rule));
      evidence.stream()
          .limit(MAX_PRINTED_EXAMPLES)
          .forEach(example -> report.append("    %s%n".formatted(example)));
    }
    return report.toString();
  }
}
