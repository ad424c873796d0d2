package io.seglog.client.common;

import static java.util.Objects.requireNonNull;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import io.seglog.runtime.system.SystemHost;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets the thread-safe facades run operations on the event loop of their cores. */
public final class ClientLoop implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClientLoop.class);
  private static final String CLOSED_MESSAGE = "the client is closed";

  /** Bounds the wait for a shared event loop that its owner has already stopped. */
  private static final long DRAIN_TIMEOUT_SECONDS = 10;

  /** A facade that must end with its client. */
  public interface Resource extends AutoCloseable {
    @Override
    void close();

    /**
     * Runs on the event loop after an exception there, which may have corrupted any state, or
     * before the loop stops if {@link #close} has thrown. It must wake every waiting caller.
     */
    void handleInternalError(Failure failure);
  }

  private final ClientConfig config;
  private final @Nullable SystemHost ownedHost;
  private final Environment environment;
  private final Set<Resource> resources = ConcurrentHashMap.newKeySet();
  private final Set<CompletableFuture<?>> pendingFutures = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean closing = new AtomicBoolean();
  private volatile boolean closed;
  private volatile @Nullable Thread loopThread;
  private @Nullable ClientContext context;

  /** Uses {@code sharedEnvironment}, or starts an event loop if that is null. */
  public ClientLoop(ClientConfig config, @Nullable Environment sharedEnvironment) {
    this.config = config;
    if (sharedEnvironment == null) {
      ownedHost = new SystemHost(this::handleInternalError);
      environment = ownedHost.createEnvironment("seglog-client");
    } else {
      ownedHost = null;
      environment = sharedEnvironment;
    }
    environment.eventLoop().execute(() -> loopThread = Thread.currentThread());
  }

  /** Returns the context. Call this on the loop. */
  public ClientContext getContext() {
    if (context == null) {
      context = new ClientContext(environment, config);
    }
    return context;
  }

  public Clock getClock() {
    return environment.clock();
  }

  public void execute(Runnable task) {
    environment.eventLoop().execute(task);
  }

  /** Starts {@code operation} on the loop. The future fails with a {@link SeglogException}. */
  public <T> CompletableFuture<T> submitOperation(Consumer<Consumer<Result<T>>> operation) {
    var future = new CompletableFuture<T>();
    pendingFutures.add(future);
    if (closed) {
      failPendingFutures(CLOSED_MESSAGE);
    } else {
      execute(() -> {
        try {
          operation.accept(result -> completeFuture(future, result));
        } catch (RuntimeException e) {
          // An invalid argument fails its own operation, and not the event loop.
          completeFuture(future, Result.ofFailure(ErrorCode.INVALID_REQUEST, e.toString()));
        }
      });
    }
    return future;
  }

  /** Starts {@code operation} on the loop, and waits until it runs the task that it is given. */
  public void awaitOperation(Consumer<Runnable> operation) {
    requireOtherThread();
    awaitFuture(
        this.<Empty>submitOperation(
            callback -> operation.accept(() -> callback.accept(Result.DONE))));
  }

  /** Waits for a future of {@link #submitOperation}, and throws its {@link SeglogException}. */
  public <T> T awaitFuture(CompletableFuture<T> future) {
    requireOtherThread();
    try {
      return future.get();
    } catch (InterruptedException e) {
      throw SeglogException.fromInterruption(e);
    } catch (ExecutionException e) {
      throw (SeglogException) requireNonNull(e.getCause());
    }
  }

  public boolean isLoopThread() {
    return Thread.currentThread().equals(loopThread);
  }

  /** Throws {@link IllegalStateException} on the loop, where a blocking method would deadlock. */
  public void requireOtherThread() {
    if (isLoopThread()) {
      throw new IllegalStateException(
          "a blocking method must not be called on the client's event loop, where callbacks run");
    }
  }

  public void addResource(Resource resource) {
    resources.add(resource);
    if (closing.get()) {
      resources.remove(resource);
      throw new IllegalStateException(CLOSED_MESSAGE);
    }
  }

  public void removeResource(Resource resource) {
    resources.remove(resource);
  }

  /** A concurrent call returns only after the first one. */
  @Override
  public void close() {
    requireOtherThread();
    synchronized (closing) {
      if (closing.getAndSet(true)) {
        return;
      }
      try {
        closeResources();
      } finally {
        stopLoop();
      }
    }
  }

  /** Closes every resource, and then throws the first exception, if any. */
  private void closeResources() {
    RuntimeException firstException = null;
    for (Resource resource : resources) {
      try {
        resource.close();
      } catch (RuntimeException e) {
        firstException = firstException == null ? e : firstException;
      }
    }
    if (firstException != null) {
      throw firstException;
    }
  }

  private void stopLoop() {
    closed = true;
    if (!resources.isEmpty()) {
      failResources(CLOSED_MESSAGE);
      // The loop drops queued tasks when it stops. Unlike get, join ignores an interruption.
      var drained = new CompletableFuture<Void>();
      execute(() -> drained.complete(null));
      drained.completeOnTimeout(null, DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    }
    execute(() -> getContext().close());
    if (ownedHost != null) {
      ownedHost.close();
    }
    failPendingFutures(CLOSED_MESSAGE);
  }

  @SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
  private <T> void completeFuture(CompletableFuture<T> future, Result<T> result) {
    pendingFutures.remove(future);
    if (result.isSuccess()) {
      future.complete(result.getValue());
    } else {
      future.completeExceptionally(new SeglogException(result.getFailure()));
    }
  }

  /** A library must not stop its application, so it wakes the callers that might wait forever. */
  private void handleInternalError(Throwable cause) {
    LOG.error("unexpected exception on the client's event loop", cause);
    String message = "the client failed with " + cause;
    failPendingFutures(message);
    failResources(message);
  }

  private void failResources(String message) {
    Failure failure = Failures.create(ErrorCode.OUTCOME_UNKNOWN, message);
    resources.forEach(resource -> execute(() -> resource.handleInternalError(failure)));
  }

  private void failPendingFutures(String message) {
    for (CompletableFuture<?> future : pendingFutures) {
      completeFuture(future, Result.ofFailure(ErrorCode.OUTCOME_UNKNOWN, message));
    }
  }
}
