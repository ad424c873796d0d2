package io.seglog.storage.context;

import io.seglog.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs blocking tasks in order on one thread, and reports each outcome on the event loop. */
public record DiskWorker(Executor executor, EventLoop eventLoop) {
  /** Blocking work without a result. */
  public interface Task {
    void run() throws IOException;
  }

  /** Blocking work with a result. */
  public interface Query<T> {
    T call() throws IOException;
  }

  public <T> void submitQuery(
      Query<T> query, Consumer<T> onSuccess, Consumer<IOException> onError) {
    executor.execute(() -> {
      try {
        T result = query.call();
        eventLoop.execute(() -> onSuccess.accept(result));
      } catch (IOException e) {
        eventLoop.execute(() -> onError.accept(e));
      }
    });
  }

  public void submitTask(Task task, Runnable onSuccess, Consumer<IOException> onError) {
    submitQuery(
        () -> {
          task.run();
          return onSuccess;
        },
        Runnable::run,
        onError);
  }

  /** Runs {@code callback} after the outcomes of all earlier tasks were reported. */
  public void awaitTasks(Runnable callback) {
    executor.execute(() -> eventLoop.execute(callback));
  }
}
