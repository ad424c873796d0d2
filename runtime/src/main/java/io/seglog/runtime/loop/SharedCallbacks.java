package io.seglog.runtime.loop;

import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Completes callers that wait for one shared result, and that are otherwise unrelated. */
public final class SharedCallbacks {
  private static final Logger LOG = LoggerFactory.getLogger(SharedCallbacks.class);

  private SharedCallbacks() {}

  /**
   * Passes {@code value} to one caller. An exception fails only that caller's request, so the
   * others are still completed, and the shared state stays consistent.
   */
  public static <T> void completeCaller(Consumer<T> callback, T value) {
    try {
      callback.accept(value);
    } catch (RuntimeException e) {
      logException(e);
    }
  }

  /** For a caller that catches the exception itself, to avoid the allocation of a callback. */
  public static void logException(RuntimeException exception) {
    LOG.error("a request failed with an unexpected exception in its callback", exception);
  }
}
