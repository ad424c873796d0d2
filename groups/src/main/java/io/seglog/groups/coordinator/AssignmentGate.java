package io.seglog.groups.coordinator;

import io.seglog.groups.statemachine.AssignableTopic;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a group may assign one topic, and what its classic leader must be told of it.
 *
 * <p>A Kafka consumer waits for the offsets of all its new partitions together. A topic whose shard
 * stays unavailable therefore becomes unassignable, which lets the other topics proceed.
 */
final class AssignmentGate {
  static final int FAILURES_UNTIL_UNASSIGNABLE = 2;

  /** A report can be lost, but an assignor may also omit a range on purpose. */
  private static final int MAX_GROWTH_REPORT_COUNT = 5;

  /** A report can be lost, but the group may also have dropped the topic on purpose. */
  private static final int MAX_RECREATION_REPORT_COUNT = 2;

  /** What the state machine does with the topic's ranges. */
  enum Action {
    ASSIGN,
    /** They stay with their KIP-848 owners, and get no new ones. */
    PIN,
    REVOKE
  }

  /** The last topic that was open here or at an earlier coordinator, unless it was deleted. */
  private @Nullable AssignableTopic topic;

  private TopicState state = new TopicState.Loading();
  private Action action = Action.REVOKE;

  /** How often a classic leader may still be told that it has not assigned an added range. */
  private int growthReportCount;

  private int recreationReportCount;

  /** Whether a request that only a rebalance lets proceed was refused during this outage. */
  private boolean isRebalanceRequired;

  /** Continues with what an earlier coordinator knew, until a session is open. */
  void restoreTopic(AssignableTopic restoredTopic, TopicState restoredState) {
    topic = restoredTopic;
    state = restoredState;
  }

  void updateState(TopicState newState) {
    state = newState;
    if (newState instanceof TopicState.Open(OpenTopic open)) {
      // A new topic counts as grown: a classic leader may know any earlier range count of its name.
      if (!open.topic().equals(topic)) {
        requestGrowthCheck();
      }
      topic = open.topic();
      isRebalanceRequired = false;
    } else if (newState instanceof TopicState.Absent || newState instanceof TopicState.Closed) {
      topic = null;
    }
  }

  Optional<AssignableTopic> findTopic() {
    return Optional.ofNullable(topic);
  }

  boolean isAssignable() {
    return topic != null && state.getFailureCount() < FAILURES_UNTIL_UNASSIGNABLE;
  }

  Action getAction() {
    return action;
  }

  /** {@code defersRevocation} tells whether KIP-848 members should keep ranges in an outage. */
  Action updateAction(boolean defersRevocation) {
    if (action != Action.REVOKE
        && state.isShardUnavailable()
        && !isRebalanceRequired
        && defersRevocation) {
      action = Action.PIN;
    } else {
      action = isAssignable() ? Action.ASSIGN : Action.REVOKE;
    }
    return action;
  }

  /** Returns whether this is the first such call during a shard outage. */
  boolean requireRebalance() {
    boolean isFirst = state.isShardUnavailable() && !isRebalanceRequired;
    isRebalanceRequired |= isFirst;
    return isFirst;
  }

  boolean isRebalanceRequired() {
    return isRebalanceRequired && state.isShardUnavailable();
  }

  boolean hasUnassignedRanges() {
    return growthReportCount > 0 && isAssignable();
  }

  void requestGrowthCheck() {
    growthReportCount = MAX_GROWTH_REPORT_COUNT;
  }

  /** Returns whether the leader needs another report of the range count. */
  boolean recordGrowthCheck(boolean isCountCurrent) {
    growthReportCount = isCountCurrent ? 0 : growthReportCount - 1;
    return !isCountCurrent;
  }

  void setAwaitsRecreation(boolean awaitsRecreation) {
    recreationReportCount = awaitsRecreation ? MAX_RECREATION_REPORT_COUNT : 0;
  }

  boolean hasRecreationReport() {
    return recreationReportCount > 0;
  }

  /** Returns whether to report that the topic, to which no member subscribes, exists again. */
  boolean takeRecreationReport() {
    if (recreationReportCount == 0 || !isAssignable()) {
      return false;
    }
    recreationReportCount--;
    return true;
  }
}
