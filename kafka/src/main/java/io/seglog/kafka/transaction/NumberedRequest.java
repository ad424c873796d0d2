package io.seglog.kafka.transaction;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.transactions.NumberCheck;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A request that takes effect only with the number that its connection had when it arrived. After a
 * mismatch a live client repeats it, and an abandoned connection cannot.
 */
public final class NumberedRequest {
  /** Below the request timeout of KafkaJS. */
  private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final Failure MISMATCH =
      Failures.create(
          ErrorCode.COORDINATOR_LOADING, "the connection's number was not the expected one");

  public interface Attempt {
    void runAttempt(long connectionNumber, Consumer<Result<NumberCheck>> callback);
  }

  private final AdapterContext context;
  private final KafkaCall<?> call;
  private final ConnectionNumbers.Key key;
  private final Attempt attempt;
  private final Consumer<Result<Long>> callback;
  private final long startNanos;
  private final boolean isRetriedByBroker;
  private long number;
  private boolean mayRepeat = true;

  /** {@code callback} gets the connection's next number. */
  public NumberedRequest(
      AdapterContext context,
      KafkaCall<?> call,
      ConnectionNumbers.Key key,
      Attempt attempt,
      Consumer<Result<Long>> callback) {
    this.context = context;
    this.call = call;
    this.key = key;
    this.attempt = attempt;
    this.callback = callback;
    startNanos = context.getNanoTime();
    isRetriedByBroker =
        call.getConnection()
            .getProfile()
            .failsOnRetriableTransactionError(call.getHeader().apiKey(), call.getVersion());
    number = ConnectionNumbers.getNumbers(call).getNumber(key);
  }

  public void sendRequest() {
    attempt.runAttempt(number, this::handleResult);
  }

  /** Leaves the repetition after the next mismatch to the client. */
  public void disableRepetition() {
    mayRepeat = false;
  }

  private void handleResult(Result<NumberCheck> result) {
    boolean mayRetry =
        isRetriedByBroker
            && !call.isAbandoned()
            && context.getNanoTime() - startNanos < RETRY_TIMEOUT_NANOS;
    if (result.isFailure()) {
      if (mayRetry && Failures.isRetryable(result.getFailure())) {
        context.getEventLoop().schedule(RETRY_DELAY_NANOS, this::sendRequest);
      } else {
        callback.accept(Result.ofFailure(result.getFailure()));
      }
      return;
    }
    number = result.getValue().nextNumber();
    ConnectionNumbers numbers = ConnectionNumbers.getNumbers(call);
    if (result.getValue().isApplied()) {
      numbers.setNumber(key, number);
      callback.accept(Result.ofValue(number));
      return;
    }
    numbers.awaitRepetition(key, number, context.getNanoTime());
    if (mayRetry && mayRepeat) {
      mayRepeat = false;
      sendRequest();
    } else {
      callback.accept(Result.ofFailure(MISMATCH));
    }
  }
}
