package io.seglog.replication.producer;

import static java.util.stream.Collectors.toSet;

import io.seglog.metadata.TransactionResolver;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AbortedInterval;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.replication.producer.TransactionTable.GuessedAbort;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.FanOut;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks the registers for the outcomes of the transactions whose markers a scan has not found. */
public final class LostMarkers {
  private static final int MAX_CONCURRENT_READ_COUNT = 128;

  private final Supplier<TransactionResolver> resolver;
  private final ConcurrencyLimiter limiter;

  public LostMarkers(EventLoop eventLoop, Supplier<TransactionResolver> resolver) {
    this.resolver = resolver;
    limiter = new ConcurrencyLimiter(eventLoop, MAX_CONCURRENT_READ_COUNT);
  }

  /**
   * Removes from {@code table} the aborts that it has guessed for committed transactions. It fails
   * temporarily while a register is unavailable. {@code callback} may run inline.
   */
  public void restoreCommits(@Nullable TransactionTable table, Consumer<Result<Empty>> callback) {
    if (table == null || table.getGuessedAborts().isEmpty()) {
      callback.accept(Result.DONE);
      return;
    }
    FanOut.<GuessedAbort, Optional<AbortedInterval>>collectResults(
        List.copyOf(table.getGuessedAborts()),
        (guess, done) -> limiter.submitTask(slotDone -> findCommit(guess, slotDone), done),
        Result.forwardFailure(
            callback,
            commits -> {
              table.removeAborts(commits.stream().flatMap(Optional::stream).collect(toSet()));
              callback.accept(Result.DONE);
            }));
  }

  private void findCommit(
      GuessedAbort guess, Consumer<Result<Optional<AbortedInterval>>> callback) {
    long producerId = guess.interval().getProducerId();
    resolver
        .get()
        .resolveOutcome(
            TransactionKey.newBuilder().setProducerId(producerId).setNumber(guess.number()).build(),
            /* ageMillis= */ 0,
            result ->
                callback.accept(
                    result.isFailure()
                        ? Result.ofFailure(
                            ErrorCode.RANGE_UNAVAILABLE,
                            "a marker of producerId=%d is lost, and its register is unavailable: %s"
                                .formatted(producerId, result.getFailure().getMessage()))
                        : Result.ofValue(
                            Optional.of(guess.interval())
                                .filter(_ ->
                                    result.getValue()
                                        == TransactionOutcome.TRANSACTION_COMMITTED))));
  }
}
