package io.seglog.raft;

import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RecoveryState;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The quorum rule for elections, commits, ReadIndex and check-quorum. A quorum is either a majority
 * of recovered voters or, as a fallback, every voter that is not lost. The fallback includes a
 * voter with a current disk, provided that rolled-back, incomplete and lost voters are a minority.
 * It is refused if the incomplete and lost ones alone disprove that.
 */
record Quorum(List<MemberId> voters, Predicate<MemberId> isLost) {
  /** The replies to one request. */
  interface Replies {
    /** Returns the state in which {@code voter} replied, or null if it did not. */
    @Nullable RecoveryState findReply(MemberId voter);
  }

  boolean isReached(Replies replies) {
    return hasRecoveredMajority(replies)
        || (hasMajority(replies, RecoveryState.RECOVERING)
            && voters.stream()
                .allMatch(voter -> replies.findReply(voter) != null || isLost.test(voter)));
  }

  boolean hasRecoveredMajority(Replies replies) {
    return hasMajority(replies, RecoveryState.RECOVERED);
  }

  /** Returns the highest value that a quorum has acknowledged, and at least {@code minValue}. */
  long findHighestValue(Function<MemberId, ReplyWatermark> watermarks, long minValue) {
    long highestValue = minValue;
    for (MemberId candidateSource : voters) {
      for (long value : watermarks.apply(candidateSource).getValues()) {
        if (value > highestValue && isReached(voter -> watermarks.apply(voter).findReply(value))) {
          highestValue = value;
        }
      }
    }
    return highestValue;
  }

  private boolean hasMajority(Replies replies, RecoveryState minState) {
    int replyCount = 0;
    for (MemberId voter : voters) {
      RecoveryState state = replies.findReply(voter);
      if (state != null && state.getNumber() >= minState.getNumber()) {
        replyCount++;
      }
    }
    return replyCount > voters.size() / 2;
  }
}
