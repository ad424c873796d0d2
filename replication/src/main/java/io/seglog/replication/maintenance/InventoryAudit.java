package io.seglog.replication.maintenance;

import io.seglog.membership.ShardMap;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ListReplicas;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.ReplicaPage;
import io.seglog.protocol.message.SegmentKey;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.maintenance.LoopInventory.Summary;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.FanOut;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Compares a broker's stores with the shards in both directions, after a restart and then
 * periodically. A store may hold replicas whose deletion it missed, and an old disk lacks replicas
 * that it is listed for. Each shard gets one digest, and lists its segments only if its own
 * differs. Runs on the first data loop.
 */
public final class InventoryAudit {
  /** Short, because each seal or delete since the digests were computed causes a listing. */
  private static final long DIGEST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long PAGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long PAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final List<LoopInventory> inventories;
  private final DataLoopContext context;
  private final EventLoop eventLoop;
  private final ShardMap shardMap;
  private final long intervalNanos;
  private final LongAdder mismatchCount;
  private final Queue<Comparison> comparisons = new ArrayDeque<>();

  private InventoryAudit(List<ReplicaMaintenance> loops, ShardMap shardMap) {
    this.shardMap = shardMap;
    inventories = loops.stream().map(ReplicaMaintenance::getInventory).toList();
    context = inventories.getFirst().getContext();
    eventLoop = context.environment().eventLoop();
    intervalNanos = context.settings().getValue(MaintenanceSettings.RECONCILE_INTERVAL);
    mismatchCount =
        context
            .environment()
            .metrics()
            .registerCounter(
                "audit_listed_shards", "Shards whose digest differed from this broker's replicas.");
  }

  /** {@code isNewStorage} says that this process formatted the disk, so no shard lists it yet. */
  public static void startAudits(
      List<ReplicaMaintenance> loops, ShardMap shardMap, boolean isNewStorage) {
    var audit = new InventoryAudit(loops, shardMap);
    audit.eventLoop.execute(isNewStorage ? audit::scheduleAudit : audit::startAudit);
  }

  private void scheduleAudit() {
    eventLoop.schedule(
        context.environment().random().nextLong(intervalNanos / 2, intervalNanos),
        this::startAudit);
  }

  private void startAudit() {
    if (shardMap.listShards().isEmpty()) {
      eventLoop.schedule(PAGE_DELAY_NANOS, this::startAudit);
      return;
    }
    FanOut.<LoopInventory, Map<Integer, Summary>>collectValues(
        inventories,
        (inventory, done) -> inventory.summarizeReplicas(shardMap, eventLoop.bindCallback(done)),
        this::compareShards);
  }

  private void compareShards(List<Map<Integer, Summary>> loopSummaries) {
    var shards = new ArrayList<>(shardMap.listShards());
    // Brokers that start together would otherwise all ask the same shard.
    Collections.rotate(shards, context.identity().getBrokerId());
    for (ShardInfo shard : shards) {
      comparisons.add(
          new Comparison(
              shard.getShardId(),
              loopSummaries.stream()
                  .map(summaries -> summaries.get(shard.getShardId()))
                  .filter(Objects::nonNull)
                  .toList()));
    }
    requestNextPage();
  }

  private void requestNextPage() {
    Comparison comparison = comparisons.poll();
    if (comparison == null) {
      scheduleAudit();
      return;
    }
    context
        .metadata()
        .submitOperation(
            Operation.newBuilder().setListReplicas(comparison.request).build(),
            PAGE_TIMEOUT_NANOS,
            result -> {
              boolean matches =
                  result.isSuccess() && result.getValue().getReplicaPage().getDigestMatches();
              if (result.isFailure()) {
                comparisons.add(comparison);
              } else if (!matches) {
                comparison.comparePage(result.getValue().getReplicaPage());
              }
              eventLoop.schedule(
                  matches ? DIGEST_DELAY_NANOS : PAGE_DELAY_NANOS, this::requestNextPage);
            });
  }

  /** The progress of the audit of one shard. */
  private final class Comparison {
    private final List<Summary> summaries;
    private final ListReplicas.Builder request;

    /** The summarized replicas that no page has named yet. */
    private final Set<SegmentId> unlistedIds = new LinkedHashSet<>();

    Comparison(int shardId, List<Summary> summaries) {
      this.summaries = summaries;
      request =
          ListReplicas.newBuilder()
              .setShardId(shardId)
              .setStorageId(context.identity().getStorageId())
              .setKnownDigest(
                  summaries.stream()
                      .mapToLong(summary -> summary.digest)
                      .reduce(0, (first, second) -> first ^ second));
    }

    void comparePage(ReplicaPage page) {
      if (request.hasKnownDigest()) {
        mismatchCount.increment();
        request.clearKnownDigest();
        summaries.forEach(summary -> unlistedIds.addAll(summary.segmentIds));
      }
      var unknownIds = new ArrayList<SegmentId>();
      for (SegmentKey key : page.getSegmentsList()) {
        SegmentId segmentId = SegmentId.fromKey(key);
        if (!unlistedIds.remove(segmentId)) {
          unknownIds.add(segmentId);
        }
      }
      checkDifferences(unknownIds, /* listedByShard= */ true);
      if (page.hasNext()) {
        request.setStart(page.getNext());
        comparisons.add(this);
      } else {
        checkDifferences(List.copyOf(unlistedIds), /* listedByShard= */ false);
      }
    }

    private void checkDifferences(List<SegmentId> segmentIds, boolean listedByShard) {
      inventories.forEach(inventory -> inventory.checkDifferences(segmentIds, listedByShard));
    }
  }
}
