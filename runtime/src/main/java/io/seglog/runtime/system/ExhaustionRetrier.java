package io.seglog.runtime.system;

import io.seglog.runtime.disk.Disk;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a file operation while it fails for lack of disk space or file descriptors. Callers see a
 * hung disk, from which they recover by themselves, instead of an I/O error, which stops a log
 * until a restart.
 *
 * <p>A write may be repeated, because it supplies its bytes again. An fsync alone must not be:
 * after a failure Linux marks the pages as clean, so the next call succeeds without writing them.
 * See {@link RewritingFile}.
 */
record ExhaustionRetrier(BooleanSupplier isDiskOpen) {
  static final ExhaustionRetrier DISABLED = new ExhaustionRetrier(() -> false);

  private static final Logger LOG = LoggerFactory.getLogger(ExhaustionRetrier.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** An operation that can be repeated after a failure. */
  interface FileOperation<T> {
    T call() throws IOException;
  }

  <T> T runOperation(String path, FileOperation<T> operation) throws IOException {
    for (int retryCount = 0; ; retryCount++) {
      try {
        return operation.call();
      } catch (IOException e) {
        if (!Disk.isExhaustion(e) || !isDiskOpen.getAsBoolean()) {
          throw e;
        }
        if (retryCount == 0) {
          LOG.warn("retrying an operation on path={} until it succeeds: {}", path, e.getMessage());
        }
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
  }
}
