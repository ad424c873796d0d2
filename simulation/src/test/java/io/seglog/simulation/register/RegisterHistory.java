package io.seglog.simulation.register;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides whether the history of one register is linearizable. Each call of an update's function is
 * a compare-and-set that writes a unique value or {@link #ABSENT}. It must take effect if the
 * update returned its result, and may otherwise take effect at any later time.
 */
final class RegisterHistory {
  static final long ABSENT = 0;
  private static final long UNKNOWN = Long.MAX_VALUE;
  private static final int REPORTED_STEP_COUNT = 12;

  /** A read has equal values. Times are positions in the order of all events. */
  record Step(long input, long output, long startTime, long endTime) {}

  private record State(long value, BitSet appliedSteps) {}

  private final List<Step> steps = new ArrayList<>();
  private long time;

  long takeTime() {
    return ++time;
  }

  /** Returns the index for {@link #confirmStep}. */
  int addStep(long input, long output, long startTime) {
    steps.add(new Step(input, output, startTime, UNKNOWN));
    return steps.size() - 1;
  }

  void confirmStep(int index) {
    Step step = steps.get(index);
    steps.set(index, new Step(step.input(), step.output(), step.startTime(), takeTime()));
  }

  void addRead(long value, long startTime) {
    confirmStep(addStep(value, value, startTime));
  }

  /** Searches depth first for an order of all required steps. */
  Optional<String> findViolation() {
    Set<Step> requiredSet = findRequiredSteps();
    List<Step> required =
        requiredSet.stream()
            .sorted(Comparator.comparingLong(Step::startTime).thenComparingLong(Step::endTime))
            .toList();
    // A creation that nobody observed can only lead back to ABSENT, so it explains nothing.
    Map<Long, List<Step>> optionalByInput =
        steps.stream()
            .filter(step -> !requiredSet.contains(step) && step.input() != ABSENT)
            .collect(Collectors.groupingBy(Step::input));
    var visited = new HashSet<State>();
    var stack = new ArrayDeque<>(List.of(new State(ABSENT, new BitSet())));
    int maxAppliedCount = 0;
    while (!stack.isEmpty()) {
      State state = stack.pop();
      BitSet applied = state.appliedSteps();
      if (applied.cardinality() == required.size()) {
        return Optional.empty();
      }
      if (!visited.add(state)) {
        continue;
      }
      maxAppliedCount = Math.max(maxAppliedCount, applied.cardinality());
      long deadline = UNKNOWN;
      var successors = new ArrayList<State>();
      boolean hasMatchingRead = false;
      for (int index = applied.nextClearBit(0);
          index < required.size() && required.get(index).startTime() < deadline && !hasMatchingRead;
          index = applied.nextClearBit(index + 1)) {
        Step step = required.get(index);
        deadline = Math.min(deadline, step.endTime());
        if (step.input() == state.value()) {
          hasMatchingRead = step.output() == step.input();
          var next = (BitSet) applied.clone();
          next.set(index);
          successors.add(new State(step.output(), next));
        }
      }
      if (hasMatchingRead) {
        // Applying a read as early as possible excludes no order.
        stack.push(successors.getLast());
        continue;
      }
      for (Step step : optionalByInput.getOrDefault(state.value(), List.of())) {
        if (step.startTime() < deadline) {
          successors.add(new State(step.output(), applied));
        }
      }
      successors.reversed().forEach(stack::push);
    }
    return Optional.of(
        "no sequential order explains "
            + required.stream()
                .skip(Math.max(0, maxAppliedCount - REPORTED_STEP_COUNT / 2))
                .limit(REPORTED_STEP_COUNT)
                .toList());
  }

  /** Returns the confirmed steps, and those that wrote the input of a required one. */
  private Set<Step> findRequiredSteps() {
    var writersByValue = new HashMap<Long, Step>();
    steps.stream()
        .filter(step -> step.output() != ABSENT && step.output() != step.input())
        .forEach(step -> writersByValue.put(step.output(), step));
    var required = new HashSet<Step>();
    for (Step confirmed : steps) {
      Step step = confirmed.endTime() == UNKNOWN ? null : confirmed;
      while (step != null && required.add(step)) {
        step = writersByValue.get(step.input());
      }
    }
    return required;
  }
}
