package io.seglog.runtime.simulated;

import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A discrete-event simulation of machines on a network. The seed determines every event.
 *
 * <p>Between calls of the {@code run} methods, a test may call the simulated code directly, as if
 * it were on any event loop. An exception in a simulated process leaves the {@code run} method as
 * an {@link AssertionError}, unless {@link SimulatedProcess#setFailureHandler} expects it.
 */
public final class Simulator {
  private static final Duration RESULT_TIMEOUT = Duration.ofMinutes(5);

  private static final long MAX_SHORT_DELAY_NANOS = 10_000_000;

  private final long seed;
  private final SplittableRandom random;
  // Most events are due within microseconds, and should not sift through all pending timeouts.
  private final PriorityQueue<Event> shortEvents = new PriorityQueue<>();
  private final PriorityQueue<Event> longEvents = new PriorityQueue<>();

  private final Queue<Runnable> failureReports = new ArrayDeque<>();
  private final SimulatedNetwork network;
  private long nanoTime;
  private long scheduledEventCount;
  private long traceHash;
  private @Nullable SimulatedThread currentThread;

  public Simulator(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(this, random.split());
  }

  /** Adds a machine with an empty disk. Addresses whose host is {@code hostName} refer to it. */
  public SimulatedMachine addMachine(String hostName) {
    var machine = new SimulatedMachine(this, hostName);
    network.attachMachine(machine);
    return machine;
  }

  /** Adds a machine that runs one process with one event loop. */
  public Environment createEnvironment(String hostName) {
    return addMachine(hostName).startProcess().createEnvironment("main");
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns the virtual time since the start of the simulation. */
  public long getNanoTime() {
    return nanoTime;
  }

  /** Returns a hash of the time of every event and the contents of every message so far. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Returns {@code HOST/THREAD} inside a simulated thread, and "simulator" elsewhere. */
  public String getCurrentThreadName() {
    return currentThread == null ? "simulator" : currentThread.toString();
  }

  /** Runs {@code action} after {@code delay}, outside any process. */
  public Cancellable schedule(Duration delay, Runnable action) {
    return scheduleNanos(delay.toNanos(), action);
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /** Runs until {@code condition} holds, and throws an {@link AssertionError} at the timeout. */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError(
          "seed=%d: the condition is still false after timeout=%s".formatted(seed, timeout));
    }
  }

  /** Tests {@code condition} after each event, and returns whether it held before the timeout. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nanoTime + timeout.toNanos();
    runFailureReports();
    while (!condition.getAsBoolean()) {
      PriorityQueue<Event> events = selectNextQueue();
      Event event = events.peek();
      if (event == null || event.timeNanos > deadlineNanos) {
        nanoTime = deadlineNanos;
        return false;
      }
      events.remove();
      if (event.action != null) {
        nanoTime = event.timeNanos;
        addToTrace(nanoTime);
        event.action.run();
        runFailureReports();
      }
    }
    return true;
  }

  /** Starts {@code operation}, and runs until it passes a result to its callback. */
  public <T> T awaitResult(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>(1);
    operation.accept(results::add);
    runUntil(() -> !results.isEmpty(), RESULT_TIMEOUT);
    return results.getFirst();
  }

  Cancellable scheduleNanos(long delayNanos, Runnable action) {
    long timeNanos = nanoTime + Math.clamp(delayNanos, 0, Long.MAX_VALUE - nanoTime);
    var event = new Event(timeNanos, scheduledEventCount++, action);
    (delayNanos <= MAX_SHORT_DELAY_NANOS ? shortEvents : longEvents).add(event);
    return event;
  }

  RandomGenerator splitRandom() {
    return random.split();
  }

  void addToTrace(long value) {
    traceHash = Long.rotateLeft((traceHash ^ value) * 0x9e3779b97f4a7c15L, 29);
  }

  @Nullable SimulatedThread getCurrentThread() {
    return currentThread;
  }

  void setCurrentThread(@Nullable SimulatedThread thread) {
    currentThread = thread;
  }

  AssertionError createProcessFailure(String hostName, Throwable cause) {
    return new AssertionError(
        "seed=%d: the process on %s failed at %.6f s: %s"
            .formatted(seed, hostName, nanoTime / 1e9, cause),
        cause);
  }

  /** Runs {@code report} outside the simulated code, which could catch what it throws. */
  void reportAfterEvent(Runnable report) {
    failureReports.add(report);
  }

  private PriorityQueue<Event> selectNextQueue() {
    return longEvents.isEmpty()
            || (!shortEvents.isEmpty() && shortEvents.element().compareTo(longEvents.element()) < 0)
        ? shortEvents
        : longEvents;
  }

  private void runFailureReports() {
    while (!failureReports.isEmpty()) {
      failureReports.remove().run();
    }
  }

  private static final class Event implements Comparable<Event>, Cancellable {
    private final long timeNanos;
    private final long sequence;
    private @Nullable Runnable action;

    Event(long timeNanos, long sequence, Runnable action) {
      this.timeNanos = timeNanos;
      this.sequence = sequence;
      this.action = action;
    }

    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeNanos, other.timeNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }

    @Override
    public void cancel() {
      action = null;
    }
  }
}
