package io.seglog.replication.fairness;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import io.seglog.runtime.metrics.LabeledCounter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each sender may send its next request. Links and logs are first in, first out, so a
 * light tenant is fast only if they are short. While the loop is congested and shares a broker with
 * a light tenant, each tenant and each connection may therefore have only one window in flight, and
 * the rest of a flood waits in its own sockets. No batch is held, refused or reordered here.
 *
 * <p>The <em>cost</em> of a request is its bytes, plus an equivalent for its CPU time.
 * journal/fair-shares.md has the measurements.
 */
public final class AppendScheduler {
  private static final int BATCH_COST = 1 << 10;
  private static final int REQUEST_COST = 2 << 10;

  /** A resumed sender that sends nothing for this long has no backlog. */
  private static final long GRANT_TIMEOUT_NANOS = MILLISECONDS.toNanos(5);

  /** The limits end after this long without a wait. */
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private static final int MAX_SERIES_COUNT = 100;

  /** The loop's batches on their way to their replicas. */
  public interface Pipeline {
    long getLastWriteSequence();

    /** Returns the write sequence through which every responsive replica has stored all batches. */
    long getReplicatedSequence();

    /** Returns the latency of the last or of a pending append, or 0 without a recent one. */
    long getLastLatencyNanos();

    /** Returns the lowest latency since the last call, or 0 without a recent append. */
    long takeMinLatencyNanos();

    boolean isBacklogged();
  }

  /** Consecutive batches of one request and tenant. */
  private static final class Charge {
    final Account senderAccount;
    final Account tenantAccount;
    final long startNanos;
    long writeSequence;
    long cost;

    Charge(Account senderAccount, Account tenantAccount, long startNanos) {
      this.senderAccount = senderAccount;
      this.tenantAccount = tenantAccount;
      this.startNanos = startNanos;
    }

    void addCost(long addedCost) {
      cost += addedCost;
      senderAccount.inFlightCost += addedCost;
      tenantAccount.inFlightCost += addedCost;
    }
  }

  /** Stands for a resumed sender's next request, or else all waiters would resume at once. */
  static final class Grant {
    private final Account account;
    private final long expiryNanos;
    private long cost;

    private Grant(Account account, long cost, long expiryNanos) {
      this.account = account;
      this.cost = cost;
      this.expiryNanos = expiryNanos;
      account.inFlightCost += cost;
    }

    private void release() {
      account.inFlightCost -= cost;
      cost = 0;
    }
  }

  private final Environment environment;
  private final Clock clock;
  private final Pipeline pipeline;
  private final SharingDetector sharing;
  private final long maxWindowCost;
  private final CongestionDetector congestion = new CongestionDetector();
  private final UnqueuedRateMeter unqueuedRate = new UnqueuedRateMeter();
  private final LabeledCounter pauseCounts;
  private final Map<String, Account> accountsByTenant = new HashMap<>();
  private final Set<Account> blockedAccounts = new LinkedHashSet<>();
  private final Queue<Charge> charges = new ArrayDeque<>();
  private final Queue<Grant> grants = new ArrayDeque<>();

  /** Null while nobody is limited. */
  private @Nullable WindowController window;

  private @Nullable Charge openCharge;
  private long requestBytes;
  private long lastWaitNanos;
  private boolean wakeupScheduled;

  public AppendScheduler(
      Environment environment, Pipeline pipeline, SharingDetector sharing, long maxWindowCost) {
    this.environment = environment;
    this.pipeline = pipeline;
    this.sharing = sharing;
    this.maxWindowCost = maxWindowCost;
    clock = environment.clock();
    pauseCounts =
        environment
            .metrics()
            .registerLabeledCounter(
                "fair_share_pauses",
                "Times that a connection waited because its tenant had used its share of appends.",
                List.of("tenant"),
                MAX_SERIES_COUNT);
    environment
        .metrics()
        .registerGauge(
            "fair_share_limiting_loops",
            "Data loops that limit each tenant's appends in flight.",
            () -> window == null ? 0 : 1);
  }

  /** Records a batch after the loop has handled it. {@code topicPrefix} is empty if unknown. */
  public void recordBatch(AppendSender sender, String topicPrefix, int sizeBytes) {
    String principalName = sender.getPrincipalName();
    String tenantName = principalName == null ? topicPrefix : principalName;
    requestBytes += sizeBytes;
    if (!tenantName.isEmpty()) {
      sharing.recordAppend(tenantName, sizeBytes + BATCH_COST);
    }
    if (window != null) {
      chargeBatch(sender, tenantName, sizeBytes + BATCH_COST);
      sender.requestFull = sender.requestCost >= window.getWindowCost() / 2;
    }
  }

  /**
   * Ends a request. Returns true if {@code sender} must pause until {@code callback} runs, which is
   * never inline.
   */
  public boolean completeRequest(AppendSender sender, Runnable callback) {
    sharing.recordReceivedBytes(requestBytes);
    requestBytes = 0;
    Account tenantAccount = sender.busiestAccount;
    long cost = sender.requestCost;
    sender.busiestAccount = null;
    sender.requestCost = 0;
    sender.requestFull = false;
    openCharge = null;
    if (window == null || tenantAccount == null || sender.waiting) {
      return false;
    }
    Account account = isFull(tenantAccount) ? tenantAccount : requireNonNull(sender.account);
    if (!isFull(account)) {
      return false;
    }
    sender.waiting = true;
    sender.lastRequestCost = cost;
    account.waiters.add(new Account.Waiter(sender, account.virtualTime + cost, callback));
    blockedAccounts.add(account);
    pauseCounts.getSeries(List.of(sender.busiestTenantName)).increment();
    scheduleWakeup();
    return true;
  }

  /** Must run after each acknowledgement of a follower and each commit of the store. */
  public void onProgress() {
    if (window == null) {
      return;
    }
    long nowNanos = clock.getNanoTime();
    if (!blockedAccounts.isEmpty()) {
      lastWaitNanos = nowNanos;
      window.recordWait();
      environment.eventLoop().getPacing().recordWaitingSender(nowNanos);
    }
    long replicatedSequence = pipeline.getReplicatedSequence();
    while (!charges.isEmpty() && charges.element().writeSequence <= replicatedSequence) {
      Charge charge = charges.remove();
      charge.addCost(-charge.cost);
      window.recordLatency(charge.startNanos, nowNanos);
    }
    openCharge = null;
    while (!grants.isEmpty() && nowNanos - grants.element().expiryNanos >= 0) {
      grants.remove().release();
    }
    if (!blockedAccounts.isEmpty() && !pipeline.isBacklogged()) {
      resumeSenders(window.getWindowCost(), nowNanos);
    }
  }

  /** Starts or ends the limits. Returns whether further ticks are needed. */
  public boolean onTick() {
    long nowNanos = clock.getNanoTime();
    if (window != null) {
      congestion.setTargetNanos(window.getTargetNanos());
    }
    // A standing queue delays each append. Between two pauses of a host, some meet the target.
    boolean hasQueue =
        pipeline.takeMinLatencyNanos() > congestion.getTargetNanos() || pipeline.isBacklogged();
    boolean isSlow =
        pipeline.isBacklogged()
            || (hasQueue && pipeline.getLastLatencyNanos() > congestion.getThresholdNanos());
    if (window != null) {
      window.onTick(hasQueue);
    }
    boolean isCongested = sharing.onTick(congestion.addSample(isSlow), nowNanos);
    unqueuedRate.onTick(isSlow || isCongested || window != null, sharing.getReport());
    if (window == null) {
      if (isCongested && sharing.isShared()) {
        pauseCounts.removeIdleSeries();
        window =
            new WindowController(
                clock,
                sharing.getThroughput(),
                sharing.getSharedTarget(),
                unqueuedRate.getCostPerNano(),
                maxWindowCost);
        lastWaitNanos = nowNanos;
      }
    } else if (!sharing.isShared() || nowNanos - lastWaitNanos > IDLE_TIMEOUT_NANOS) {
      endLimits(nowNanos);
    }
    sharing.getSharedTarget().onTick(window == null ? 0 : window.getOwnTargetNanos());
    accountsByTenant.values().removeIf(Account::isIdle);
    return window != null;
  }

  private void chargeBatch(AppendSender sender, String tenantName, long batchCost) {
    if (sender.grant != null) {
      sender.grant.release();
      sender.grant = null;
    }
    if (sender.account == null) {
      sender.account = new Account();
    }
    Account tenantAccount = accountsByTenant.computeIfAbsent(tenantName, _ -> new Account());
    long cost = batchCost + (sender.requestCost == 0 ? REQUEST_COST : 0);
    Charge charge = openCharge;
    if (charge == null
        || !charge.senderAccount.equals(sender.account)
        || !charge.tenantAccount.equals(tenantAccount)) {
      charge = new Charge(sender.account, tenantAccount, clock.getNanoTime());
      charges.add(charge);
      openCharge = charge;
    }
    charge.writeSequence = pipeline.getLastWriteSequence();
    charge.addCost(cost);
    sender.requestCost += cost;
    if (sender.busiestAccount == null
        || tenantAccount.inFlightCost > sender.busiestAccount.inFlightCost) {
      sender.busiestAccount = tenantAccount;
      sender.busiestTenantName = tenantName;
    }
  }

  private boolean isFull(Account account) {
    return account.inFlightCost >= requireNonNull(window).getWindowCost()
        || !account.waiters.isEmpty();
  }

  private void resumeSenders(long windowCost, long nowNanos) {
    var callbacks = new ArrayList<Runnable>(0);
    for (Account account : blockedAccounts) {
      while (!account.waiters.isEmpty() && account.inFlightCost < windowCost) {
        Account.Waiter waiter = account.waiters.remove();
        AppendSender sender = waiter.sender();
        account.virtualTime = waiter.finishTag();
        sender.waiting = false;
        sender.grant = new Grant(account, sender.lastRequestCost, nowNanos + GRANT_TIMEOUT_NANOS);
        grants.add(sender.grant);
        callbacks.add(waiter.callback());
      }
    }
    blockedAccounts.removeIf(account -> account.waiters.isEmpty());
    callbacks.forEach(environment.eventLoop()::execute);
  }

  /** Grants expire, and refused batches complete, without any event of the pipeline. */
  private void scheduleWakeup() {
    if (wakeupScheduled || blockedAccounts.isEmpty()) {
      return;
    }
    wakeupScheduled = true;
    environment
        .eventLoop()
        .schedule(
            GRANT_TIMEOUT_NANOS,
            () -> {
              wakeupScheduled = false;
              onProgress();
              scheduleWakeup();
            });
  }

  private void endLimits(long nowNanos) {
    resumeSenders(Long.MAX_VALUE, nowNanos);
    charges.forEach(charge -> charge.addCost(-charge.cost));
    charges.clear();
    grants.forEach(Grant::release);
    grants.clear();
    openCharge = null;
    window = null;
  }
}
