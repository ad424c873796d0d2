package io.seglog.client.consumer;

import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.Failure;

/** Reading one range has failed for good, and that range is no longer assigned. */
public final class AssignmentException extends SeglogException {
  private static final long serialVersionUID = 1;

  private final String topic;
  private final int rangeIndex;
  private final int recreationCount;

  AssignmentException(TopicRange range, Failure failure) {
    super(
        failure.toBuilder()
            .setMessage(
                "range " + Failures.quoteText(range.toString()) + ": " + failure.getMessage())
            .build());
    topic = range.topic();
    rangeIndex = range.index();
    recreationCount = range.recreationCount();
  }

  public TopicRange getRange() {
    return new TopicRange(topic, rangeIndex, recreationCount);
  }
}
