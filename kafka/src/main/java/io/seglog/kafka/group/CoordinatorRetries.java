package io.seglog.kafka.group;

import io.seglog.protocol.Result;
import io.seglog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Repeats a forwarded request: during a move, brokers briefly disagree about the coordinator. */
record CoordinatorRetries<R>(
    EventLoop eventLoop, Consumer<Consumer<Result<R>>> attempt, Predicate<Result<R>> isMisrouted) {
  private static final int MAX_RETRY_COUNT = 20;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  void sendRequest(Consumer<Result<R>> callback) {
    sendRequest(MAX_RETRY_COUNT, callback);
  }

  private void sendRequest(int retryCount, Consumer<Result<R>> callback) {
    attempt.accept(result -> {
      if (isMisrouted.test(result) && retryCount > 0) {
        eventLoop.schedule(RETRY_DELAY_NANOS, () -> sendRequest(retryCount - 1, callback));
      } else {
        callback.accept(result);
      }
    });
  }
}
