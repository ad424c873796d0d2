package io.seglog.runtime.system;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.seglog.protocol.Frames;
import io.seglog.runtime.Environment;
import io.seglog.runtime.Host;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.runtime.metrics.Metrics;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGeneratorFactory;

/** Real threads and sockets. All threads are daemon threads. */
public final class SystemHost implements Host, AutoCloseable {
  private static final long CLOSE_TIMEOUT_SECONDS = 5;
  private static final long WORKER_IDLE_TIMEOUT_SECONDS = 5;
  private static final int MAX_CONCURRENT_LOOKUP_COUNT = 256;
  private static final int SEED_SIZE_BYTES = 32;
  private static final long MIN_CONNECTION_MEMORY_BYTES = Frames.MAX_SIZE_BYTES + (1L << 20);

  private final Consumer<Throwable> fatalErrorHandler;
  private final Metrics metrics = new Metrics();
  private final MemoryTree memory = new MemoryTree(metrics);
  private final List<NettyEventLoop> eventLoops = new CopyOnWriteArrayList<>();
  private final List<ExecutorService> workers = new CopyOnWriteArrayList<>();
  private final ExecutorService lookupPool;
  private final HostResolver resolver;
  private final ConnectionMemory connectionMemory;
  private final Executor handshakeWorker;

  /** Creates a host that reports each uncaught exception to {@code fatalErrorHandler}. */
  public SystemHost(Consumer<Throwable> fatalErrorHandler) {
    // The JVM's limit on direct memory defaults to the maximum heap size.
    this(
        fatalErrorHandler,
        Math.max(MIN_CONNECTION_MEMORY_BYTES, Runtime.getRuntime().maxMemory() / 4));
  }

  SystemHost(Consumer<Throwable> fatalErrorHandler, long connectionMemoryBytes) {
    connectionMemory = new ConnectionMemory(connectionMemoryBytes);
    this.fatalErrorHandler = fatalErrorHandler;
    lookupPool = createLookupPool();
    resolver = createResolver(InetAddress::getByName);
    handshakeWorker = createWorker("seglog-tls");
  }

  /** Returns the limit of this process on open file descriptors. */
  public static long getMaxDescriptorCount() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }

  public Metrics getMetrics() {
    return metrics;
  }

  public MemoryTree getMemory() {
    return memory;
  }

  @Override
  public Environment createEnvironment(String threadName) {
    var eventLoop = new NettyEventLoop(new DefaultThreadFactory(threadName, true), this);
    eventLoops.add(eventLoop);
    byte[] seed = new byte[SEED_SIZE_BYTES];
    new SecureRandom().nextBytes(seed);
    return new Environment(
        eventLoop,
        new SystemClock(),
        RandomGeneratorFactory.of("L64X128MixRandom").create(seed),
        new NettyNetwork(eventLoop, resolver, connectionMemory, handshakeWorker, null),
        ByteBufAllocator.DEFAULT,
        metrics,
        memory);
  }

  @Override
  public Executor createWorker(String threadName) {
    // The thread starts on demand and ends when idle.
    var worker =
        new ThreadPoolExecutor(
            0,
            1,
            WORKER_IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(threadName, true),
            new ThreadPoolExecutor.DiscardPolicy());
    workers.add(worker);
    return task -> worker.execute(() -> runGuarded(task));
  }

  @Override
  public long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  @Override
  public long getCompilationNanos() {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    return compiler != null && compiler.isCompilationTimeMonitoringSupported()
        ? Duration.ofMillis(compiler.getTotalCompilationTime()).toNanos()
        : 0;
  }

  @Override
  public void failProcess(Throwable cause) {
    fatalErrorHandler.accept(cause);
  }

  /** Closes all sockets and stops all threads, waiting a few seconds at most for each. */
  @Override
  public void close() {
    eventLoops.forEach(eventLoop -> eventLoop.stopThread(CLOSE_TIMEOUT_SECONDS));
    // A blocked lookup cannot be interrupted and holds no resource, so it is not awaited.
    lookupPool.shutdown();
    workers.forEach(ExecutorService::shutdown);
    try {
      for (ExecutorService worker : workers) {
        worker.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  HostResolver createResolver(HostResolver.NameService nameService) {
    return new HostResolver(
        nameService, task -> lookupPool.execute(() -> runGuarded(task)), new SystemClock());
  }

  /** Runs each DNS lookup on its own thread. Those beyond the limit share one queue. */
  private ExecutorService createLookupPool() {
    Executor overflowWorker = createWorker("seglog-resolver-overflow");
    return new ThreadPoolExecutor(
        0,
        MAX_CONCURRENT_LOOKUP_COUNT,
        WORKER_IDLE_TIMEOUT_SECONDS,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        new DefaultThreadFactory("seglog-resolver", true),
        (task, _) -> overflowWorker.execute(task));
  }

  void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      failProcess(e);
    }
  }
}
