package io.seglog.runtime.system;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the buffers of one connection to {@link ConnectionMemory}, and closes it if it is
 * evicted.
 */
final class BufferMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(BufferMonitor.class);
  private static final long RECHECK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final NettyConnection connection;
  private final ConnectionMemory.Account account;
  private boolean recheckScheduled;

  BufferMonitor(NettyConnection connection, ConnectionMemory memory) {
    this.connection = connection;
    account = memory.openAccount(() -> connection.runOnCurrentLoop(this::evictConnection));
  }

  boolean isUnderMemoryPressure() {
    return account.isUnderMemoryPressure();
  }

  void updateUsage(boolean closed) {
    if (closed) {
      account.close();
      return;
    }
    account.setUsedBytes(connection.getHeldBytes());
    // No event reports that the socket has taken the remainder of a flush.
    if (account.getUsedBytes() > 0
        && !recheckScheduled
        && !connection.isFlushRequested()
        && connection.getUnsentBytes() > 0) {
      recheckScheduled = true;
      connection.scheduleTask(RECHECK_DELAY_NANOS, this::recheckUsage);
    }
  }

  private void recheckUsage() {
    recheckScheduled = false;
    connection.reportMemoryUsage();
  }

  private void evictConnection() {
    LOG.warn(
        "closing the connection to {}: connection buffers are at their limit, and it holds the"
            + " most, bufferedBytes={}",
        connection.getRemoteAddress(),
        connection.getHeldBytes());
    connection.close();
  }
}
