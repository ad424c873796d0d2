package io.seglog.replication.maintenance;

import io.seglog.membership.ShardMap;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ListReplicas;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.ReplicaPage;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.maintenance.LoopInventory.Summary;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.FanOut;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares a broker's stores with the shards in both directions, after a restart or a rejoin, and
 * periodically. A store may hold replicas whose deletion it missed, and an old disk lacks replicas
 * that it is listed for. Each shard gets one digest, and lists its segments only if its own
 * differs. Runs on the first data loop.
 */
public final class InventoryAudit {
  /** Short, because each seal or delete since the digests were computed causes a listing. */
  private static final long DIGEST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long PAGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long PAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The next shard's step starts after this time, even if a page request is still pending. */
  private static final long PACING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A shard that fails this many consecutive steps does not delay the broker's readiness. */
  private static final int UNAVAILABLE_FAILURE_COUNT = 3;

  /**
   * A seal that counts the previous process's acknowledgements can be applied after the first
   * audit, and its notice can be lost. The audits after a restart therefore follow closely at
   * first.
   */
  private static final long FIRST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int INTERVAL_GROWTH_FACTOR = 8;

  /**
   * Lets gossip tell all shard leaders of a rejoin first, and limits the audits of a broker that is
   * suspected repeatedly.
   */
  private static final long EARLY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(40);

  private final List<ReplicaMaintenance> loops;
  private final Set<Integer> auditedShardIds = new HashSet<>();
  private final List<LoopInventory> inventories;
  private final DataLoopContext context;
  private final EventLoop eventLoop;
  private final ShardMap shardMap;
  private final long intervalNanos;
  private final LongAdder mismatchCount;
  private final Set<Comparison> comparisons = new LinkedHashSet<>();

  /** Paces the steps. A comparison whose last step failed retries on its own timer instead. */
  private final Queue<Comparison> stepQueue = new ArrayDeque<>();

  /** The comparison whose step {@code stepQueue} waits for. */
  private @Nullable Comparison awaitedComparison;

  /** Null while an audit of the available shards runs. */
  private @Nullable Cancellable auditTimer;

  private boolean isQueueIdle = true;
  private long nextIntervalNanos;
  private long auditDueNanos;
  private boolean isEarlyAuditRequested;

  /**
   * When an audit last checked the active replicas too. Gossip's suspicion is no cause for that:
   * each link has compared its segments when it resumed.
   */
  private long fullAuditNanos;

  private boolean isFullAuditRequested;

  private InventoryAudit(List<ReplicaMaintenance> loops, ShardMap shardMap) {
    this.loops = loops;
    this.shardMap = shardMap;
    inventories = loops.stream().map(ReplicaMaintenance::getInventory).toList();
    context = inventories.getFirst().getContext();
    eventLoop = context.environment().eventLoop();
    intervalNanos = context.settings().getValue(MaintenanceSettings.RECONCILE_INTERVAL);
    nextIntervalNanos = Math.min(intervalNanos, FIRST_INTERVAL_NANOS);
    fullAuditNanos = getNanoTime();
    mismatchCount =
        context
            .environment()
            .metrics()
            .registerCounter(
                "audit_listed_shards", "Shards whose digest differed from this broker's replicas.");
  }

  /** {@code isNewStorage} says that this process formatted the disk, so no shard lists it yet. */
  public static InventoryAudit startAudits(
      List<ReplicaMaintenance> loops, ShardMap shardMap, boolean isNewStorage) {
    var audit = new InventoryAudit(loops, shardMap);
    if (isNewStorage) {
      audit.setProgress(AuditProgress.COMPLETE);
      audit.nextIntervalNanos = audit.intervalNanos;
    }
    audit.eventLoop.execute(isNewStorage ? audit::scheduleAudit : audit::startAudit);
    return audit;
  }

  /** Discards the results of earlier audits, as a restart does. Thread-safe. */
  public void restartAudits() {
    eventLoop.execute(() -> {
      setProgress(AuditProgress.NONE);
      auditedShardIds.clear();
      isFullAuditRequested = true;
      nextIntervalNanos = Math.min(intervalNanos, FIRST_INTERVAL_NANOS);
      comparisons.clear();
      stepQueue.clear();
      if (auditTimer != null) {
        auditTimer.cancel();
      }
      startAudit();
    });
  }

  /**
   * Audits soon, because this broker was unreachable and deletion notices are sent only once. An
   * audit that is running or about to start may precede the last lost notice, so another follows
   * it. Thread-safe.
   */
  public void requestEarlyAudit() {
    eventLoop.execute(() -> {
      isEarlyAuditRequested = true;
      if (auditTimer != null && auditDueNanos - getNanoTime() > EARLY_INTERVAL_NANOS) {
        auditTimer.cancel();
        scheduleAudit();
      }
    });
  }

  /**
   * Audits at once, or soon after a running audit, because a shard's state has been replaced.
   * Thread-safe.
   */
  public void auditNow() {
    eventLoop.execute(() -> {
      isFullAuditRequested = true;
      nextIntervalNanos = Math.min(intervalNanos, FIRST_INTERVAL_NANOS);
      if (auditTimer != null) {
        auditTimer.cancel();
        startAudit();
      }
    });
  }

  private void scheduleAudit() {
    long maxDelayNanos = nextIntervalNanos;
    if (isEarlyAuditRequested && maxDelayNanos > EARLY_INTERVAL_NANOS) {
      maxDelayNanos = EARLY_INTERVAL_NANOS;
    } else {
      nextIntervalNanos =
          Math.min(intervalNanos / INTERVAL_GROWTH_FACTOR, maxDelayNanos) * INTERVAL_GROWTH_FACTOR;
    }
    isEarlyAuditRequested = false;
    long delayNanos = context.environment().random().nextLong(maxDelayNanos / 2, maxDelayNanos);
    auditDueNanos = getNanoTime() + delayNanos;
    auditTimer = eventLoop.schedule(delayNanos, this::startAudit);
  }

  private long getNanoTime() {
    return context.environment().clock().getNanoTime();
  }

  private void startAudit() {
    auditTimer = null;
    if (shardMap.listShards().isEmpty()) {
      eventLoop.schedule(PAGE_DELAY_NANOS, this::startAudit);
      return;
    }
    boolean isFull = isFullAuditRequested || getNanoTime() - fullAuditNanos >= intervalNanos / 2;
    isFullAuditRequested = false;
    if (isFull) {
      fullAuditNanos = getNanoTime();
    }
    FanOut.<LoopInventory, Map<Integer, Summary>>collectValues(
        inventories,
        (inventory, done) ->
            inventory.summarizeReplicas(
                shardMap, /* trustsLinks= */ !isFull, eventLoop.bindCallback(done)),
        this::compareShards);
  }

  private void compareShards(List<Map<Integer, Summary>> loopSummaries) {
    var shards = new ArrayList<>(shardMap.listShards());
    // Brokers that start together would otherwise all ask the same shard.
    Collections.rotate(shards, context.identity().getBrokerId());
    // The comparison of an unavailable shard continues from the previous audit.
    Set<Integer> pendingShardIds =
        comparisons.stream().map(Comparison::getShardId).collect(Collectors.toSet());
    shards.removeIf(shard -> pendingShardIds.contains(shard.getShardId()));
    for (ShardInfo shard : shards) {
      var comparison =
          new Comparison(
              shard,
              loopSummaries.stream()
                  .map(summaries -> summaries.get(shard.getShardId()))
                  .filter(Objects::nonNull)
                  .toList());
      comparisons.add(comparison);
      stepQueue.add(comparison);
    }
    if (isQueueIdle) {
      startNextStep();
    }
  }

  private void startNextStep() {
    awaitedComparison = stepQueue.poll();
    isQueueIdle = awaitedComparison == null;
    if (awaitedComparison != null) {
      awaitedComparison.startStep();
    }
  }

  private void publishProgress() {
    AuditProgress previous = loops.getFirst().getAuditProgress();
    if (!previous.complete()) {
      setProgress(
          comparisons.stream().map(Comparison::getShardId).allMatch(auditedShardIds::contains)
              ? AuditProgress.COMPLETE
              : new AuditProgress(
                  false,
                  previous.coversAvailableShards() || areAvailableShardsCompared(),
                  Set.copyOf(auditedShardIds)));
    }
  }

  private boolean areAvailableShardsCompared() {
    return comparisons.stream()
        .allMatch(comparison -> comparison.failureCount >= UNAVAILABLE_FAILURE_COUNT);
  }

  private void setProgress(AuditProgress progress) {
    loops.forEach(loop -> loop.setAuditProgress(progress));
  }

  /** The progress of the audit of one shard. */
  private final class Comparison {
    private final ShardInfo shard;
    private final List<Summary> summaries;
    private final ListReplicas.Builder request;

    /** The summarized replicas that no page has named yet. */
    private final Set<SegmentId> unlistedIds = new LinkedHashSet<>();

    /** The segments of the last page that the shard may still wrongly list as complete. */
    private List<SegmentId> unreportedIds = List.of();

    private boolean hasNextPage = true;
    private int failureCount;

    Comparison(ShardInfo shard, List<Summary> summaries) {
      this.shard = shard;
      this.summaries = summaries;
      request =
          ListReplicas.newBuilder()
              .setShardId(shard.getShardId())
              .setStorageId(context.identity().getStorageId())
              .setKnownDigest(
                  summaries.stream()
                      .mapToLong(summary -> summary.digest)
                      .reduce(0, (first, second) -> first ^ second));
    }

    int getShardId() {
      return request.getShardId();
    }

    void startStep() {
      if (unreportedIds.isEmpty()) {
        requestPage();
      } else {
        reportMissingReplicas(/* isRetry= */ true);
      }
    }

    private void requestPage() {
      Cancellable pacingTimer = eventLoop.schedule(PACING_TIMEOUT_NANOS, () -> resumeQueue(0));
      context
          .metadata()
          .submitOperation(
              Operation.newBuilder()
                  .setListReplicas(request)
                  .setIntervalEpoch(shard.getIntervalEpoch())
                  .build(),
              PAGE_TIMEOUT_NANOS,
              result -> {
                pacingTimer.cancel();
                if (result.hasErrorCode(ErrorCode.STALE_EPOCH) && comparisons.remove(this)) {
                  compareParts();
                } else if (result.isFailure()) {
                  finishStep(/* succeeded= */ false, PAGE_DELAY_NANOS);
                } else if (result.getValue().getReplicaPage().getDigestMatches()) {
                  hasNextPage = false;
                  finishStep(/* succeeded= */ true, DIGEST_DELAY_NANOS);
                } else {
                  comparePage(result.getValue().getReplicaPage());
                }
              });
    }

    /** Starts again with the shards into which the interval has been split. */
    private void compareParts() {
      for (ShardInfo part : shardMap.listShards()) {
        if (part.getFirstHash() <= shard.getLastHash()
            && part.getLastHash() >= shard.getFirstHash()) {
          var comparison =
              new Comparison(
                  part, summaries.stream().map(summary -> summary.selectShard(part)).toList());
          comparisons.add(comparison);
          stepQueue.add(comparison);
        }
      }
      resumeQueue(DIGEST_DELAY_NANOS);
    }

    private void comparePage(ReplicaPage page) {
      if (request.hasKnownDigest()) {
        mismatchCount.increment();
        request.clearKnownDigest();
        summaries.forEach(summary -> unlistedIds.addAll(summary.segmentIds));
      }
      var unknownIds = new ArrayList<SegmentId>();
      for (int index = 0; index < page.getSegmentsCount(); index++) {
        SegmentId segmentId = SegmentId.fromKey(page.getSegments(index));
        if (!unlistedIds.remove(segmentId) || page.getUncleanIndexesList().contains(index)) {
          unknownIds.add(segmentId);
        }
      }
      unreportedIds = unknownIds;
      hasNextPage = page.hasNext();
      if (hasNextPage) {
        request.setStart(page.getNext());
      } else {
        List<SegmentId> segmentIds = List.copyOf(unlistedIds);
        inventories.forEach(inventory -> inventory.checkUnlistedReplicas(segmentIds));
      }
      reportMissingReplicas(/* isRetry= */ false);
    }

    void reportMissingReplicas(boolean isRetry) {
      FanOut.<LoopInventory, List<SegmentId>>collectValues(
          inventories,
          (inventory, done) ->
              inventory.reportMissingReplicas(unreportedIds, isRetry, eventLoop.bindCallback(done)),
          failedIdsByLoop -> {
            int previousCount = unreportedIds.size();
            unreportedIds = failedIdsByLoop.stream().flatMap(List::stream).toList();
            finishStep(
                unreportedIds.isEmpty() || unreportedIds.size() < previousCount, PAGE_DELAY_NANOS);
          });
    }

    private void finishStep(boolean succeeded, long delayNanos) {
      if (!comparisons.contains(this)) {
        // restartAudits has discarded this comparison.
        resumeQueue(0);
        return;
      }
      failureCount = succeeded ? 0 : failureCount + 1;
      if (unreportedIds.isEmpty() && !hasNextPage) {
        auditedShardIds.add(request.getShardId());
        comparisons.remove(this);
      } else if (succeeded) {
        stepQueue.add(this);
      } else {
        eventLoop.schedule(delayNanos, this::startStep);
      }
      publishProgress();
      resumeQueue(delayNanos);
      if (auditTimer == null && areAvailableShardsCompared()) {
        scheduleAudit();
      }
    }

    /** Does nothing while the queue waits for another comparison or for its own timer. */
    private void resumeQueue(long delayNanos) {
      if (isQueueIdle || equals(awaitedComparison)) {
        isQueueIdle = false;
        awaitedComparison = null;
        eventLoop.schedule(delayNanos, InventoryAudit.this::startNextStep);
      }
    }
  }
}
