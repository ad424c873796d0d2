package io.seglog.runtime.system;

import io.netty.channel.IoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.LoadMeter;
import io.seglog.runtime.LoopLoad;
import io.seglog.runtime.PacingPolicy;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** An {@link EventLoop} on one Netty I/O thread. */
final class NettyEventLoop implements EventLoop {
  private static final long TICK_GRID_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final IoEventLoop ioLoop;
  private final SystemHost host;
  private final long gridOriginNanos = System.nanoTime();
  private final SchedulerStatistics statistics = new SchedulerStatistics();
  private final LoadMeter loadMeter = new LoadMeter(System::nanoTime, statistics::readTimes);
  private final PacingPolicy pacing = new PacingPolicy(System::nanoTime, loadMeter::getLoad);

  NettyEventLoop(ThreadFactory threadFactory, SystemHost host) {
    ThreadFactory measuringFactory = loop -> threadFactory.newThread(() -> runMeasured(loop));
    ioLoop =
        new MultiThreadIoEventLoopGroup(
                1,
                measuringFactory,
                executor ->
                    new PacedIoHandler(
                        Transport.createIoHandlerFactory().newHandler(executor), pacing))
            .next();
    this.host = host;
  }

  @Override
  public void execute(Runnable task) {
    try {
      ioLoop.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException e) {
      // The host is closed, so the task is dropped like those that were still queued.
    }
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Future<?> timer = ioLoop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public Cancellable scheduleTick(long delayNanos, Runnable task) {
    if (delayNanos % TICK_GRID_NANOS != 0) {
      return schedule(delayNanos, task);
    }
    long sinceGridNanos =
        Math.floorMod(System.nanoTime() - gridOriginNanos + TICK_GRID_NANOS / 2, TICK_GRID_NANOS)
            - TICK_GRID_NANOS / 2;
    return schedule(delayNanos - sinceGridNanos, task);
  }

  @Override
  public PacingPolicy getPacing() {
    return pacing;
  }

  @Override
  public LoopLoad getLoad() {
    return loadMeter.getLoad();
  }

  private void runMeasured(Runnable loop) {
    try {
      loop.run();
    } finally {
      statistics.closeFile();
    }
  }

  IoEventLoop getIoLoop() {
    return ioLoop;
  }

  /** Runs {@code task} now, unless the host is closing, and reports an exception as fatal. */
  void runGuarded(Runnable task) {
    if (!ioLoop.isShuttingDown()) {
      host.runGuarded(task);
    }
  }

  void failProcess(Throwable cause) {
    host.failProcess(cause);
  }

  void stopThread(long timeoutSeconds) {
    var termination = ioLoop.shutdownGracefully(0, timeoutSeconds, TimeUnit.SECONDS);
    if (!ioLoop.inEventLoop()) {
      termination.awaitUninterruptibly(timeoutSeconds, TimeUnit.SECONDS);
    }
  }
}
