package io.seglog.systemtests.audit;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;

/** Checks a complete record against every {@link Rule}. */
final class PromiseChecker {
  /**
   * The client whose reads define each range's log. It reads after the last fault and append, or,
   * in a trimmed range, before each trim.
   */
  static final String FINAL_READER = "final-reader";

  private PromiseChecker() {}

  static Findings checkEvents(List<Event> events) {
    var findings = new Findings();
    selectEvents(events, Event.OnRange.class).stream()
        .collect(groupingBy(Event.OnRange::range))
        .forEach((range, rangeEvents) -> {
          if (Payloads.isCompacted(range)) {
            new CompactedRangeChecker(rangeEvents, findings).checkRange();
          } else {
            new RangeChecker(rangeEvents, findings).checkRange();
          }
        });
    selectEvents(events, Event.TopicOperation.class).stream()
        .collect(groupingBy(Event.TopicOperation::topic))
        .values()
        .forEach(operations -> new TopicChecker(operations, findings).checkTopic());
    for (Event.Join join : selectEvents(events, Event.Join.class)) {
      join.replicasBefore()
          .forEach((segment, before) -> {
            List<Integer> after = join.replicasAfter().get(segment);
            findings.checkRule(
                Rule.JOIN_MOVES_NO_DATA,
                before.equals(after),
                segment + " moved from " + before + " to " + after);
          });
    }
    selectEvents(events, Event.UnexpectedFailure.class)
        .forEach(failure -> findings.checkRule(Rule.FAILURES_ARE_TEMPORARY, false, failure));
    selectEvents(events, Event.Livelock.class)
        .forEach(livelock -> findings.checkRule(Rule.WRITERS_RECOVER, false, livelock));
    return findings;
  }

  static <T extends Event> List<T> selectEvents(List<? extends Event> events, Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
