package io.seglog.runtime.system;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.seglog.runtime.PacingPolicy;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Polls the sockets once per round of a {@link PacingPolicy}. Between two polls, timers and tasks
 * wake the loop, but packets do not.
 */
final class PacedIoHandler implements IoHandler {
  private final IoHandler delegate;
  private final PacingPolicy pacing;
  private volatile @Nullable Thread parkedThread;

  PacedIoHandler(IoHandler delegate, PacingPolicy pacing) {
    this.delegate = delegate;
    this.pacing = pacing;
  }

  @Override
  public int run(IoHandlerContext context) {
    long delayNanos = pacing.getPollDelayNanos();
    if (delayNanos > 0) {
      // A task that is submitted after the check finds the thread, and unparks it.
      parkedThread = Thread.currentThread();
      if (context.canBlock()) {
        LockSupport.parkNanos(Math.min(delayNanos, context.delayNanos(System.nanoTime())));
      }
      parkedThread = null;
      if (pacing.getPollDelayNanos() > 0) {
        return 0;
      }
    }
    pacing.beginPoll();
    return delegate.run(context);
  }

  @Override
  public void wakeup() {
    LockSupport.unpark(parkedThread);
    delegate.wakeup();
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
