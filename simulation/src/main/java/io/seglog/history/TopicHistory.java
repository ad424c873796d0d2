package io.seglog.history;

import io.seglog.protocol.TopicId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The operations on one topic name. This object is also the lock of its ranges. */
public final class TopicHistory {
  private final History history;
  private final String name;
  private final Map<Integer, RangeHistory> rangesByIndex = new TreeMap<>();

  /** Each operation appears at its start, and again when it gets a result. */
  private final List<TopicOperation> events = new ArrayList<>();

  private final Map<TopicId, Integer> deletionIndexesById = new HashMap<>();
  private final Set<TopicId> observedIds = new LinkedHashSet<>();
  private boolean deleteAttempted;

  TopicHistory(History history, String name) {
    this.history = history;
    this.name = name;
  }

  public synchronized RangeHistory getRange(int rangeIndex) {
    return rangesByIndex.computeIfAbsent(rangeIndex, index -> new RangeHistory(this, index));
  }

  public TopicOperation beginCreate() {
    return beginOperation(TopicOperation.Type.CREATE, null);
  }

  /** Starts a delete of an id that a recorded operation returned, or with null, of the name. */
  public TopicOperation beginDelete(@Nullable TopicId topicId) {
    return beginOperation(TopicOperation.Type.DELETE, topicId);
  }

  public TopicOperation beginLookup() {
    return beginOperation(TopicOperation.Type.LOOKUP, null);
  }

  /** Records UNKNOWN_TOPIC for an append or read that started after the topic was created. */
  public synchronized void recordUnknownTopic() {
    if (!deleteAttempted) {
      addViolation(Violation.Kind.NOT_LINEARIZABLE, "reported absent, but never deleted");
    }
  }

  /** Returns whether a completed operation has proven that {@code topicId} is deleted. */
  public synchronized boolean isDeleted(TopicId topicId) {
    return deletionIndexesById.containsKey(topicId);
  }

  void completeOperation(TopicOperation operation) {
    events.add(operation);
    TopicId observedId = operation.getObservedId();
    if (observedId != null && !isDeleted(observedId)) {
      observedIds.add(observedId);
    }
    if (observedId != null
        && operation.getType() == TopicOperation.Type.LOOKUP
        && getDeletionIndex(observedId) < operation.getDeletionCountAtStart()) {
      addViolation(Violation.Kind.NOT_LINEARIZABLE, "lookup found deleted topicId=" + observedId);
      return;
    }
    for (TopicId deletedId : operation.listConfirmedDeletions()) {
      observedIds.remove(deletedId);
      deletionIndexesById.putIfAbsent(deletedId, deletionIndexesById.size());
    }
  }

  int getDeletionCount() {
    return deletionIndexesById.size();
  }

  /** Returns how many deletions were proven before that of {@code topicId}, or the maximum int. */
  int getDeletionIndex(TopicId topicId) {
    return deletionIndexesById.getOrDefault(topicId, Integer.MAX_VALUE);
  }

  int allocateStreamId() {
    return history.allocateStreamId();
  }

  void addViolation(Violation.Kind kind, String message) {
    history.addViolation(kind, "topic=" + name + " " + message);
  }

  synchronized void beginFinalReads() {
    rangesByIndex.values().forEach(RangeHistory::beginFinalReads);
  }

  synchronized void checkHistory() {
    LinearizabilityChecker.findViolation(events)
        .ifPresent(message -> addViolation(Violation.Kind.NOT_LINEARIZABLE, message));
    rangesByIndex.values().forEach(RangeHistory::checkHistory);
  }

  private synchronized TopicOperation beginOperation(
      TopicOperation.Type type, @Nullable TopicId topicId) {
    deleteAttempted |= type == TopicOperation.Type.DELETE;
    var operation = new TopicOperation(this, type, topicId, List.copyOf(observedIds));
    events.add(operation);
    return operation;
  }
}
