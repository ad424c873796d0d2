package io.seglog.history;

import static java.util.Objects.requireNonNull;

import io.seglog.history.TopicOperation.Outcome;
import io.seglog.protocol.TopicId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether the operations on one name are linearizable against a register that is empty or
 * holds a topic id, and never holds an id again after its deletion.
 *
 * <p>It replays the events, and keeps every configuration that explains them. An operation that
 * changes the register takes effect as late as possible, and one that does not, as soon as it
 * matches. The cost is thus exponential only in the count of concurrent successful changes.
 * Operations with an unknown outcome are interchangeable, so they are only counted.
 */
final class LinearizabilityChecker {
  private static final TopicId ABSENT = new TopicId(0, 0);

  /** A topic from a create with an unknown outcome, whose id no operation has returned yet. */
  private static final TopicId UNIDENTIFIED = new TopicId(0, 1);

  private static final int REPORTED_EVENT_COUNT = 16;

  /** A register value, the running operations that took effect, and the unknown ones that did. */
  private record Configuration(
      TopicId value, Set<TopicOperation> applied, int unknownCreateCount, int unknownDeleteCount) {}

  private final Set<TopicOperation> runningOperations = new HashSet<>();
  private final Set<TopicId> idsWithUnknownDelete = new HashSet<>();

  /** Ids that an unidentified topic cannot have, since their creation is accounted for. */
  private final Set<TopicId> assignedIds = new HashSet<>();

  private Set<Configuration> configurations = Set.of(new Configuration(ABSENT, Set.of(), 0, 0));
  private int unknownCreateCount;
  private int unknownDeleteByNameCount;

  private LinearizabilityChecker() {}

  /** Describes the first inexplicable result. {@code events} has an operation's start and end. */
  static Optional<String> findViolation(List<TopicOperation> events) {
    var checker = new LinearizabilityChecker();
    events.stream()
        .filter(event -> event.getType() == TopicOperation.Type.CREATE)
        .forEach(checker::assignId);
    Set<TopicOperation> startedOperations = new HashSet<>();
    for (int i = 0; i < events.size(); i++) {
      TopicOperation operation = events.get(i);
      if (startedOperations.add(operation)) {
        checker.startOperation(operation);
      } else if (operation.getOutcome() != Outcome.FAILED && !checker.endOperation(operation)) {
        return Optional.of(describeEvents(events.subList(0, i + 1)));
      }
    }
    return Optional.empty();
  }

  private static String describeEvents(List<TopicOperation> events) {
    var text = new StringBuilder("has no sequential order that explains the last of these events:");
    for (int i = Math.max(0, events.size() - REPORTED_EVENT_COUNT); i < events.size(); i++) {
      int startIndex = events.indexOf(events.get(i));
      text.append(
          "\n  %s #%d %s".formatted(startIndex == i ? "start" : "end", startIndex, events.get(i)));
    }
    return text.toString();
  }

  private void assignId(TopicOperation operation) {
    if (operation.getObservedId() != null) {
      assignedIds.add(operation.getObservedId());
    }
  }

  private void startOperation(TopicOperation operation) {
    if (operation.getOutcome() == Outcome.FAILED) {
      return;
    }
    if (operation.getOutcome() != Outcome.UNKNOWN) {
      runningOperations.add(operation);
    } else if (operation.getType() == TopicOperation.Type.CREATE) {
      unknownCreateCount++;
    } else if (operation.getTopicId() != null) {
      idsWithUnknownDelete.add(operation.getTopicId());
    } else if (operation.getType() == TopicOperation.Type.DELETE) {
      unknownDeleteByNameCount++;
    }
  }

  /** Keeps the configurations in which {@code operation} took effect; returns whether any exist. */
  private boolean endOperation(TopicOperation operation) {
    Set<Configuration> visited = new HashSet<>();
    Deque<Configuration> frontier = new ArrayDeque<>(configurations);
    configurations = new HashSet<>();
    while (!frontier.isEmpty()) {
      Configuration current = applyMatchingReads(frontier.remove());
      if (current.applied().contains(operation)) {
        Set<TopicOperation> applied = new HashSet<>(current.applied());
        applied.remove(operation);
        configurations.add(
            new Configuration(
                current.value(),
                applied,
                current.unknownCreateCount(),
                current.unknownDeleteCount()));
      } else if (visited.add(current)) {
        addSuccessors(current, frontier);
      }
    }
    runningOperations.remove(operation);
    assignId(operation);
    return !configurations.isEmpty();
  }

  private Configuration applyMatchingReads(Configuration start) {
    Configuration current = start;
    for (TopicOperation operation : runningOperations) {
      if (!current.applied().contains(operation) && isMatchingRead(operation, current.value())) {
        current = applyOperation(current, operation, current.value());
      }
    }
    return current;
  }

  private static boolean isMatchingRead(TopicOperation operation, TopicId value) {
    TopicId topicId = operation.getTopicId();
    if (operation.getOutcome() == Outcome.SUCCEEDED) {
      return operation.getType() == TopicOperation.Type.LOOKUP && value.equals(topicId);
    }
    if (operation.getType() == TopicOperation.Type.CREATE) {
      return !value.equals(ABSENT);
    }
    return topicId == null ? value.equals(ABSENT) : !value.equals(topicId);
  }

  private void addSuccessors(Configuration current, Deque<Configuration> frontier) {
    for (TopicOperation operation : runningOperations) {
      if (operation.getOutcome() == Outcome.SUCCEEDED
          && !current.applied().contains(operation)
          && canSucceed(operation, current)) {
        TopicId value =
            operation.getType() == TopicOperation.Type.DELETE
                ? ABSENT
                : requireNonNull(operation.getTopicId());
        frontier.add(applyOperation(current, operation, value));
      }
    }
    int createCount = current.unknownCreateCount();
    int deleteCount = current.unknownDeleteCount();
    if (current.value().equals(ABSENT)) {
      if (createCount < unknownCreateCount) {
        frontier.add(
            new Configuration(UNIDENTIFIED, current.applied(), createCount + 1, deleteCount));
      }
    } else if (idsWithUnknownDelete.contains(current.value())) {
      frontier.add(new Configuration(ABSENT, current.applied(), createCount, deleteCount));
    } else if (deleteCount < unknownDeleteByNameCount) {
      frontier.add(new Configuration(ABSENT, current.applied(), createCount, deleteCount + 1));
    }
  }

  private boolean canSucceed(TopicOperation operation, Configuration current) {
    TopicId topicId = operation.getTopicId();
    if (operation.getType() == TopicOperation.Type.CREATE) {
      return current.value().equals(ABSENT);
    }
    if (topicId == null) {
      return !current.value().equals(ABSENT);
    }
    return current.value().equals(topicId)
        || (current.value().equals(UNIDENTIFIED)
            && !assignedIds.contains(topicId)
            && current.applied().stream()
                .noneMatch(other -> topicId.equals(other.getObservedId())));
  }

  private static Configuration applyOperation(
      Configuration current, TopicOperation operation, TopicId value) {
    Set<TopicOperation> applied = new HashSet<>(current.applied());
    applied.add(operation);
    return new Configuration(
        value, applied, current.unknownCreateCount(), current.unknownDeleteCount());
  }
}
