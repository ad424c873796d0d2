package io.seglog.server.recovery;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.EventLoop;
import io.seglog.server.Broker;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Processes copies of shard states off the control loop. An exception fails only its task. */
final class RecoveryWorker {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryWorker.class);

  private final EventLoop eventLoop;
  private final Executor executor;

  RecoveryWorker(Broker broker, String name) {
    eventLoop = broker.getEventLoop();
    executor = broker.context().host().createWorker(name);
  }

  /** {@code callback} runs on the control loop. */
  <T> void runTask(Supplier<T> task, Consumer<Result<T>> callback) {
    Consumer<Result<T>> boundCallback = eventLoop.bindCallback(callback);
    executor.execute(() -> {
      Result<T> result;
      try {
        result = Result.ofValue(task.get());
      } catch (RuntimeException | AssertionError e) {
        LOG.error("The state of a shard cannot be processed", e);
        result = Result.ofFailure(ErrorCode.DATA_DAMAGED, "the state cannot be processed: " + e);
      }
      boundCallback.accept(result);
    });
  }
}
