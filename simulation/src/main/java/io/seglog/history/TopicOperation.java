package io.seglog.history;

import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A create, delete or lookup. Without a result, it may take effect at any later time, or never. */
public final class TopicOperation {
  enum Type {
    CREATE,
    DELETE,
    LOOKUP
  }

  enum Outcome {
    UNKNOWN,
    SUCCEEDED,
    /** A create found the topic present, or a delete or lookup found it absent. */
    REJECTED,
    /** Failed without an effect, and without a statement about the topic. */
    FAILED
  }

  private final TopicHistory topic;
  private final Type type;
  private final List<TopicId> idsObservedBeforeStart;
  private final int deletionCountAtStart;
  private @Nullable TopicId topicId;
  private Outcome outcome = Outcome.UNKNOWN;

  TopicOperation(
      TopicHistory topic,
      Type type,
      @Nullable TopicId topicId,
      List<TopicId> idsObservedBeforeStart) {
    this.topic = topic;
    this.type = type;
    this.topicId = topicId;
    this.idsObservedBeforeStart = idsObservedBeforeStart;
    deletionCountAtStart = topic.getDeletionCount();
  }

  /** Records the id that was created, found or deleted. Only a delete by name may pass null. */
  public void recordSuccess(@Nullable TopicId resultId) {
    synchronized (topic) {
      topicId = resultId;
      outcome = Outcome.SUCCEEDED;
      topic.completeOperation(this);
    }
  }

  /** Records any failure, including TOPIC_EXISTS, UNKNOWN_TOPIC and an unknown outcome. */
  public void recordFailure(Failure failure) {
    if (Failures.isOutcomeUnknown(failure)) {
      return;
    }
    ErrorCode rejection = type == Type.CREATE ? ErrorCode.TOPIC_EXISTS : ErrorCode.UNKNOWN_TOPIC;
    synchronized (topic) {
      outcome = failure.getCode() == rejection ? Outcome.REJECTED : Outcome.FAILED;
      topic.completeOperation(this);
    }
  }

  @Override
  public String toString() {
    return type + (topicId == null ? "" : "(" + topicId + ")") + " " + outcome;
  }

  Type getType() {
    return type;
  }

  int getDeletionCountAtStart() {
    return deletionCountAtStart;
  }

  Outcome getOutcome() {
    return outcome;
  }

  @Nullable TopicId getTopicId() {
    return topicId;
  }

  /** Returns the id that this operation proves to have existed. */
  @Nullable TopicId getObservedId() {
    return outcome == Outcome.SUCCEEDED ? topicId : null;
  }

  /** Returns the ids that no longer exist when this operation has completed. */
  List<TopicId> listConfirmedDeletions() {
    List<TopicId> deletedIds = new ArrayList<>();
    if (outcome == Outcome.SUCCEEDED || (outcome == Outcome.REJECTED && type == Type.LOOKUP)) {
      deletedIds.addAll(idsObservedBeforeStart);
      deletedIds.remove(topicId);
    }
    if (type == Type.DELETE && topicId != null && outcome != Outcome.FAILED) {
      deletedIds.add(topicId);
    }
    return deletedIds;
  }
}
