package io.seglog.raft;

import io.seglog.protocol.message.raft.RecoveryState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The highest log index or ReadIndex round that one member has acknowledged in each recovery state.
 * The state belongs to the reply: a recovered reply for a lower value does not upgrade a recovering
 * reply for a higher one.
 */
final class ReplyWatermark {
  private final long[] valuesByState = new long[RecoveryState.RECOVERED_VALUE + 1];

  void recordReply(long value, RecoveryState state) {
    valuesByState[state.getNumber()] = Math.max(valuesByState[state.getNumber()], value);
  }

  /** Returns the best state in which {@code value} was acknowledged, or null if it was not. */
  @Nullable RecoveryState findReply(long value) {
    for (int state = valuesByState.length - 1; state >= 0; state--) {
      if (valuesByState[state] >= value) {
        return RecoveryState.forNumber(state);
      }
    }
    return null;
  }

  /** Returns the internal array, which the caller must not modify. */
  long[] getValues() {
    return valuesByState;
  }

  long getHighestValue() {
    return Arrays.stream(valuesByState).max().orElseThrow();
  }

  void clearReplies() {
    Arrays.fill(valuesByState, 0);
  }
}
