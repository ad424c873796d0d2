package io.seglog.replication;

import io.seglog.protocol.BatchView;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.producer.SequenceConflict;

/**
 * Receives exactly one result for each append. The tag lets one instance serve a request or a
 * connection.
 */
public interface AppendListener {
  /** The batch, or the original of which it is a retry, is durable on two replicas. */
  void onAppendCommitted(int tag, long baseOffset, LeaderRange range);

  void onAppendFailed(int tag, Failure failure);

  /**
   * The leader has written the batch at {@code baseOffset} of the segment with {@code epoch}, and
   * will not commit it. It is stored if and only if that segment's seal includes it.
   */
  default void onAppendUncommitted(int tag, int epoch, long baseOffset, Failure failure) {
    onAppendFailed(tag, failure);
  }

  /**
   * The batch was not stored because of its {@link AppendOptions#order}. The producer must send it
   * again, after all earlier ones.
   */
  default void onResendRequired(int tag, LeaderRange range) {
    throw new AssertionError("tag=" + tag + " has an unchecked order, which requires no resend");
  }

  /**
   * The batch was not stored because of its {@link AppendOptions#recordCheck}. It may be appended
   * again {@link AppendOptions#withVerdict}. {@code batch} is valid only during this call.
   */
  default void onComparisonRequired(
      int tag, LeaderRange range, BatchView batch, SequenceConflict conflict) {
    throw new AssertionError("tag=" + tag + " has no record check, which requires no comparison");
  }

  /** The timestamp part of the result of a batch with {@code LogAppendTime}. It comes first. */
  default void onAppendTime(int tag, long timeMillis) {}
}
