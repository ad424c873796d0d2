package io.seglog.replication;

import io.seglog.runtime.Clock;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.LoopLoad;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The CPU time that one data loop may spend on shard operations for which no client waits: a fifth
 * of the time that the loop can get, or more while it is mostly idle. Most of that time is spent on
 * other brokers, so operations are charged at fixed estimates.
 *
 * <p>Tasks take turns. A task may overdraw the balance to complete the group of one shard, because
 * a request and a Raft entry cost as much as several of their operations.
 */
public final class BackgroundBudget {
  /** A shard read with its share of a request, on all brokers. */
  public static final long READ_COST_NANOS = 150_000;

  /** One read of missed batches, and their write on the returned follower. */
  public static final long CATCH_UP_COST_NANOS = 200_000;

  /** A replica's update with its share of a Raft entry. */
  public static final long UPDATE_COST_NANOS = 250_000;

  /** A seal on all voters, and the notices and openings that follow it. */
  public static final long COMMAND_COST_NANOS = 500_000;

  /** The request, the clock sample and the Raft entry that the seals of one shard share. */
  public static final long GROUP_COST_NANOS = 2_000_000;

  private static final double MIN_SHARE = 0.2;

  /** Above {@code MIN_SHARE}, background work may fill the loop up to this busy share. */
  private static final double MAX_BUSY_SHARE = 0.7;

  /** Keeps background work from starving on an overloaded host. */
  private static final double MIN_CONTENTION_FACTOR = 0.1;

  /** Limits the balance, and so the burst that an append can wait behind. */
  private static final long MAX_ACCRUAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Shorter turns would split the groups. */
  private static final long MIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private final EventLoop eventLoop;
  private final Clock clock;
  private final Supplier<LoopLoad> loadSource;
  private final SequencedSet<Runnable> waitingTasks = new LinkedHashSet<>();
  private long balanceNanos;
  private long accruedAtNanos;
  private boolean turnScheduled;

  public BackgroundBudget(EventLoop eventLoop, Clock clock, Supplier<LoopLoad> loadSource) {
    this.loadSource = loadSource;
    this.eventLoop = eventLoop;
    this.clock = clock;
    accruedAtNanos = clock.getNanoTime() - MAX_ACCRUAL_NANOS;
  }

  /** Runs {@code task} once, never inline, when the balance is positive. It is queued only once. */
  public void requestTurn(Runnable task) {
    waitingTasks.add(task);
    scheduleTurn();
  }

  /** Returns whether the task that has its turn may start another group. */
  public boolean hasBalance() {
    return balanceNanos > 0;
  }

  public void chargeWork(long costNanos) {
    balanceNanos -= costNanos;
  }

  /**
   * Charges work that must not speed up while this loop is idle. A broker that returns from an
   * outage has no load, unlike the shard leaders that serve its requests.
   */
  public void chargeWorkAtMinimumShare(long costNanos) {
    chargeWork((long) ((double) costNanos * computeShare(loadSource.get()) / MIN_SHARE));
  }

  private static double computeShare(LoopLoad load) {
    return Math.max(MIN_SHARE, MAX_BUSY_SHARE - load.getBusyShare());
  }

  private void scheduleTurn() {
    if (turnScheduled || waitingTasks.isEmpty()) {
      return;
    }
    turnScheduled = true;
    double share = accrueBalance();
    if (hasBalance()) {
      eventLoop.execute(this::runTurn);
    } else {
      long waitNanos = (long) ((double) -balanceNanos / share);
      eventLoop.schedule(Math.clamp(waitNanos, MIN_WAIT_NANOS, MAX_ACCRUAL_NANOS), this::runTurn);
    }
  }

  private void runTurn() {
    accrueBalance();
    if (hasBalance()) {
      waitingTasks.removeFirst().run();
    }
    turnScheduled = false;
    scheduleTurn();
  }

  /** Returns the share of a core at which the balance has grown. */
  private double accrueBalance() {
    LoopLoad load = loadSource.get();
    // With a linear factor, the budgets of the loops that share a core would keep it saturated.
    double contentionFactor =
        Math.max(MIN_CONTENTION_FACTOR, Math.pow(1 - load.getContention(), 2));
    double share = computeShare(load) * contentionFactor;
    long nowNanos = clock.getNanoTime();
    balanceNanos =
        (long)
            Math.min(
                share * MAX_ACCRUAL_NANOS,
                (double) balanceNanos + share * (double) (nowNanos - accruedAtNanos));
    accruedAtNanos = nowNanos;
    return share;
  }
}
