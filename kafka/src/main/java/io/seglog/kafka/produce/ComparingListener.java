package io.seglog.kafka.produce;

import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.AppendListener;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.producer.SequenceConflict;

/** Handles the comparisons of one append, and passes its other results to {@link #listener}. */
abstract class ComparingListener implements AppendListener {
  final KafkaAppendListener listener;

  ComparingListener(KafkaAppendListener listener) {
    this.listener = listener;
  }

  @Override
  public abstract void onComparisonRequired(
      int tag, LeaderRange range, BatchView batch, SequenceConflict conflict);

  @Override
  public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
    listener.onAppendCommitted(tag, baseOffset, range);
  }

  @Override
  public void onAppendFailed(int tag, Failure failure) {
    listener.onAppendFailed(tag, failure);
  }

  @Override
  public final void onAppendUncommitted(int tag, int epoch, long baseOffset, Failure failure) {
    listener.onAppendUncommitted(tag, epoch, baseOffset, failure);
  }

  @Override
  public void onResendRequired(int tag, LeaderRange range) {
    listener.onResendRequired(tag, range);
  }

  @Override
  public final void onAppendTime(int tag, long timeMillis) {
    listener.onAppendTime(tag, timeMillis);
  }

  final void requestRetry(int tag, String reason) {
    listener.onAppendFailed(
        tag, Failures.createOverloaded("cannot search for a copy of the batch yet: " + reason, 0));
  }
}
