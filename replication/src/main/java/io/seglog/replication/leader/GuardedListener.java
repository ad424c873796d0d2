package io.seglog.replication.leader;

import io.seglog.protocol.BatchView;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.AppendListener;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.producer.SequenceConflict;
import io.seglog.runtime.loop.SharedCallbacks;
import java.util.function.Consumer;

/**
 * The listener of an append whose result comes later, within a commit, a seal or a roll that other
 * appends share. As in {@link SharedCallbacks}, its exception fails only its own request.
 */
record GuardedListener(AppendListener listener) implements AppendListener {
  /** Avoids nesting for an append that waits several times. */
  static AppendListener guardListener(AppendListener listener) {
    return listener instanceof GuardedListener ? listener : new GuardedListener(listener);
  }

  /** Allocates no lambda, because it runs for each batch. */
  static void reportCommit(AppendListener listener, int tag, long baseOffset, LeaderRange range) {
    try {
      listener.onAppendCommitted(tag, baseOffset, range);
    } catch (RuntimeException e) {
      SharedCallbacks.logException(e);
    }
  }

  @Override
  public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
    reportCommit(listener, tag, baseOffset, range);
  }

  @Override
  public void onAppendFailed(int tag, Failure failure) {
    callListener(target -> target.onAppendFailed(tag, failure));
  }

  @Override
  public void onAppendUncommitted(int tag, int epoch, long baseOffset, Failure failure) {
    callListener(target -> target.onAppendUncommitted(tag, epoch, baseOffset, failure));
  }

  @Override
  public void onResendRequired(int tag, LeaderRange range) {
    callListener(target -> target.onResendRequired(tag, range));
  }

  @Override
  public void onComparisonRequired(
      int tag, LeaderRange range, BatchView batch, SequenceConflict conflict) {
    callListener(target -> target.onComparisonRequired(tag, range, batch, conflict));
  }

  @Override
  public void onAppendTime(int tag, long timeMillis) {
    callListener(target -> target.onAppendTime(tag, timeMillis));
  }

  private void callListener(Consumer<AppendListener> call) {
    SharedCallbacks.completeCaller(call, listener);
  }
}
