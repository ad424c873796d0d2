package io.seglog.systemtests.audit;

import io.seglog.systemtests.audit.Event.TopicOperation;
import io.seglog.systemtests.audit.Event.TopicResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the operations on one topic name are linearizable. It visits their starts and ends in
 * tick order, and keeps every state that some order of the operations so far can reach. A create or
 * delete with an unknown outcome may take effect once, at any time after its start.
 */
final class TopicChecker {
  private static final String NO_TOPIC = "none";

  /** The id of a topic from a create with an unknown outcome, until an answer reveals it. */
  private static final String UNKNOWN_ID = "unrevealed";

  /** The topic's id, and the running operations that have already taken effect. */
  private record State(String topicId, Set<TopicOperation> applied) {}

  /** Numbers of operations with an unknown outcome. */
  private record UnknownCounts(int createCount, int deleteCount) {}

  private final List<TopicOperation> operations;
  private final Findings findings;
  private final List<TopicOperation> running = new ArrayList<>();

  /** The ids that a create with an unknown outcome can no longer turn out to have. */
  private final Set<String> assignedIds = new HashSet<>();

  /**
   * The fewest unknown operations that reach each state. Creates and deletes alternate, so the
   * state fixes the difference of the two counts, and one path minimizes both.
   */
  private Map<State, UnknownCounts> states =
      new HashMap<>(Map.of(new State(NO_TOPIC, Set.of()), new UnknownCounts(0, 0)));

  private int unknownCreateCount;
  private int unknownDeleteCount;

  TopicChecker(List<TopicOperation> operations, Findings findings) {
    this.operations = operations;
    this.findings = findings;
  }

  void checkTopic() {
    var steps = new TreeMap<Long, Runnable>();
    for (TopicOperation operation : operations) {
      switch (operation.result()) {
        case CREATE_UNKNOWN -> steps.put(operation.startTick(), () -> unknownCreateCount++);
        case DELETE_UNKNOWN -> steps.put(operation.startTick(), () -> unknownDeleteCount++);
        default -> {
          steps.put(operation.startTick(), () -> running.add(operation));
          steps.put(operation.endTick(), () -> completeOperation(operation));
        }
      }
      if (operation.result() == TopicResult.CREATED && !assignedIds.add(operation.topicId())) {
        findings.checkRule(Rule.TOPIC_IS_LINEARIZABLE, false, "repeated id: " + operation);
      }
    }
    steps.values().forEach(Runnable::run);
  }

  private void completeOperation(TopicOperation operation) {
    expandStates();
    running.remove(operation);
    var remainingStates = new HashMap<State, UnknownCounts>();
    states.forEach((state, used) -> {
      var applied = new HashSet<>(state.applied());
      if (applied.remove(operation)) {
        remainingStates.put(new State(state.topicId(), applied), used);
      }
    });
    boolean linearizable = !remainingStates.isEmpty();
    findings.checkRule(Rule.TOPIC_IS_LINEARIZABLE, linearizable, operation);
    // An impossible answer is ignored, so that the later ones are still checked.
    if (linearizable) {
      states = remainingStates;
      assignedIds.add(operation.topicId());
    }
  }

  private void expandStates() {
    var queue = new ArrayDeque<>(Map.copyOf(states).entrySet());
    while (!queue.isEmpty()) {
      Map.Entry<State, UnknownCounts> entry = queue.remove();
      findSuccessors(entry.getKey(), entry.getValue())
          .forEach((state, used) -> {
            UnknownCounts previous = states.get(state);
            if (previous == null || used.createCount() < previous.createCount()) {
              states.put(state, used);
              queue.add(Map.entry(state, used));
            }
          });
    }
  }

  private Map<State, UnknownCounts> findSuccessors(State state, UnknownCounts used) {
    var successors = new HashMap<State, UnknownCounts>();
    boolean exists = !state.topicId().equals(NO_TOPIC);
    if (!exists && used.createCount() < unknownCreateCount) {
      successors.put(
          new State(UNKNOWN_ID, state.applied()),
          new UnknownCounts(used.createCount() + 1, used.deleteCount()));
    }
    if (exists && used.deleteCount() < unknownDeleteCount) {
      successors.put(
          new State(NO_TOPIC, state.applied()),
          new UnknownCounts(used.createCount(), used.deleteCount() + 1));
    }
    for (TopicOperation operation : running) {
      String nextId = state.applied().contains(operation) ? null : applyOperation(state, operation);
      if (nextId != null) {
        var applied = new HashSet<>(state.applied());
        applied.add(operation);
        successors.put(new State(nextId, applied), used);
      }
    }
    return successors;
  }

  /** Returns the topic id after {@code operation}, or null if {@code state} contradicts it. */
  private @Nullable String applyOperation(State state, TopicOperation operation) {
    String reportedId = operation.topicId();
    if (state.topicId().equals(NO_TOPIC)) {
      return switch (operation.result()) {
        case CREATED -> reportedId;
        case ABSENT -> NO_TOPIC;
        default -> null;
      };
    }
    if (operation.result() != TopicResult.PRESENT) {
      return operation.result() == TopicResult.DELETED ? NO_TOPIC : null;
    }
    if (reportedId.isEmpty() || reportedId.equals(state.topicId())) {
      return state.topicId();
    }
    boolean newId =
        !assignedIds.contains(reportedId)
            && state.applied().stream().noneMatch(other -> other.topicId().equals(reportedId));
    return newId && state.topicId().equals(UNKNOWN_ID) ? reportedId : null;
  }
}
