package io.seglog.kafka.produce;

import io.seglog.protocol.TopicId;
import java.util.function.Consumer;

/**
 * Counts the appends that one connection has in flight to one topic id, and that this broker
 * retries or has retained. If the id is deleted they move to the name's new id, which no later
 * batch may use first.
 */
final class SubmittedAppends {
  private final TopicId topicId;
  private final Consumer<PartitionAppend> resubmitter;
  private final Consumer<SubmittedAppends> completionListener;
  private int pendingCount;
  private boolean delaysLookup;

  SubmittedAppends(
      TopicId topicId,
      Consumer<PartitionAppend> resubmitter,
      Consumer<SubmittedAppends> completionListener) {
    this.topicId = topicId;
    this.resubmitter = resubmitter;
    this.completionListener = completionListener;
  }

  TopicId getTopicId() {
    return topicId;
  }

  /** Records that the name must be looked up once no append is in flight. */
  void delayLookup() {
    delaysLookup = true;
  }

  boolean delaysLookup() {
    return delaysLookup;
  }

  void addAppend() {
    pendingCount++;
  }

  void removeAppend() {
    if (--pendingCount == 0) {
      completionListener.accept(this);
    }
  }

  /** Removes an append that has found the id deleted. */
  void resubmitAppend(PartitionAppend append) {
    resubmitter.accept(append);
    removeAppend();
  }
}
