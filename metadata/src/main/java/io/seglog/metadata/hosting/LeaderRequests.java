package io.seglog.metadata.hosting;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The unanswered proposals and reads of one replica in one term of leadership. */
final class LeaderRequests<R> {
  private static final int MAX_READ_COUNT = 100_000;

  private record Proposal<R>(long index, Consumer<Result<R>> callback) {}

  private record Read(long round, Consumer<Result<Empty>> callback) {}

  private final long term;
  private final Deque<Proposal<R>> proposals = new ArrayDeque<>();
  private final Deque<Read> reads = new ArrayDeque<>();

  LeaderRequests(long term) {
    this.term = term;
  }

  long getTerm() {
    return term;
  }

  boolean isReadQueueFull() {
    return reads.size() >= MAX_READ_COUNT;
  }

  void addProposal(long index, Consumer<Result<R>> callback) {
    proposals.add(new Proposal<>(index, callback));
  }

  void addRead(long round, Consumer<Result<Empty>> callback) {
    reads.add(new Read(round, callback));
  }

  /** Answers the oldest proposal, since each command of this term was proposed here, in order. */
  void completeProposal(long index, R result) {
    if (proposals.element().index() != index) {
      throw new AssertionError(
          "applied index=%d; expected index=%d".formatted(index, proposals.element().index()));
    }
    proposals.remove().callback().accept(Result.ofValue(result));
  }

  void completeReads(long confirmedRound) {
    while (!reads.isEmpty() && reads.element().round() <= confirmedRound) {
      reads.remove().callback().accept(Result.DONE);
    }
  }

  /** Fails every request. Each callback runs through {@code guard}, which contains exceptions. */
  void failAll(String reason, Executor guard) {
    while (!proposals.isEmpty()) {
      Consumer<Result<R>> callback = proposals.remove().callback();
      guard.execute(() -> callback.accept(Result.ofFailure(ErrorCode.OUTCOME_UNKNOWN, reason)));
    }
    while (!reads.isEmpty()) {
      Consumer<Result<Empty>> callback = reads.remove().callback();
      guard.execute(() -> callback.accept(Result.ofFailure(ErrorCode.NOT_LEADER, reason)));
    }
  }
}
