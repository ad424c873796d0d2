package io.seglog.replication.recovery;

import io.seglog.membership.ShardIntervals;
import io.seglog.membership.ShardMap;
import io.seglog.metadata.operation.Operations;
import io.seglog.metadata.recovery.ShardRebuilder;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ObservedTopicName;
import io.seglog.protocol.message.ProducerCheckpoint;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.ScanProducersRequest;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardInventoryPage;
import io.seglog.protocol.message.ShardInventoryRequest;
import io.seglog.protocol.message.StoredReplica;
import io.seglog.protocol.message.StoredReplicaList;
import io.seglog.protocol.message.TopicKey;
import io.seglog.protocol.message.TopicLogEntry;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.peer.Ticker;
import io.seglog.replication.peer.TopicLog;
import io.seglog.replication.producer.ProducerSnapshots;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.producer.TransactionTable;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.storage.StoredSegment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One data loop's part in the recovery of a shard. It keeps the old generation from writing. */
public final class ShardInventoryService {
  public static final RpcMethod<ShardInventoryRequest, ShardInventoryPage> LIST_SHARD_INVENTORY =
      new RpcMethod<>(
          MessageType.LIST_SHARD_INVENTORY,
          ShardInventoryRequest.parser(),
          ShardInventoryPage.parser());

  public static final RpcMethod<ScanProducersRequest, ProducerCheckpoint> SCAN_PRODUCERS =
      new RpcMethod<>(
          MessageType.SCAN_PRODUCERS, ScanProducersRequest.parser(), ProducerCheckpoint.parser());

  /** A page ends with the range that reaches this count. */
  private static final int PAGE_REPLICA_COUNT = 20_000;

  /** Bounds the effect of a recovery that fails, if the shard's old leader returns. */
  private static final long OPEN_FENCE_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** No segment of the shard opens until {@code expiryNanos}, or until it has a later term. */
  private record OpenFence(long term, long expiryNanos) {}

  private final Recoveries recoveries;
  private final DataLoopContext loop;
  private final ShardMap shardMap;
  private final Consumer<SegmentId> fencer;
  private final Function<RangeId, @Nullable RangeState> ledStateFinder;
  private final Map<Integer, OpenFence> openFencesByShard = new HashMap<>();

  public ShardInventoryService(
      Recoveries recoveries,
      ShardMap shardMap,
      Consumer<SegmentId> fencer,
      Function<RangeId, @Nullable RangeState> ledStateFinder) {
    this.ledStateFinder = ledStateFinder;
    this.recoveries = recoveries;
    this.shardMap = shardMap;
    this.fencer = fencer;
    loop = recoveries.context.loop();
    loop.rpc().registerMethod(LIST_SHARD_INVENTORY, this::listInventory);
    loop.rpc().registerMethod(SCAN_PRODUCERS, this::scanProducers);
    recoveries.followers.setOpenFilter(this::isOpenAllowed);
    shardMap.addGenerationListener(loop.environment().eventLoop(), this::fenceOldSegments);
  }

  /**
   * An opening that was delayed past the inventory would acknowledge records that no chain lists.
   */
  private boolean isOpenAllowed(SegmentId segmentId) {
    ShardInfo shard = shardMap.findShardByHash(segmentId.rangeId().getTopicId().getNameHash());
    if (shard == null) {
      return true;
    }
    OpenFence fence = openFencesByShard.get(shard.getShardId());
    return segmentId.epoch() >= shard.getFirstEpoch()
        && (fence == null
            || shard.getTerm() > fence.term()
            || segmentId.epoch() >= shard.getFirstEpoch() + ShardRebuilder.EPOCH_MARGIN
            || loop.environment().clock().getNanoTime() - fence.expiryNanos() >= 0);
  }

  /**
   * A broker that was cut off during the recovery may still write the old generation's segments.
   */
  private void fenceOldSegments(ShardInfo shard) {
    streamReplicas(shard)
        .filter(replica -> replica.getSegmentId().epoch() < shard.getFirstEpoch())
        .forEach(this::fenceIfUnsealed);
  }

  private void fenceIfUnsealed(StoredSegment replica) {
    if (replica.getSealedEndOffset() == StoredSegment.NOT_SEALED
        && replica.getSegmentId().epoch() >= 0) {
      fencer.accept(replica.getSegmentId());
    }
  }

  private Stream<StoredSegment> streamReplicas(ShardInfo shard) {
    return loop.store().listSegments().stream()
        .filter(replica -> ownsTopic(shard, replica.getSegmentId().rangeId().getTopicId()));
  }

  private static boolean ownsTopic(ShardInfo shard, TopicId topicId) {
    return ShardIntervals.ownsHash(shard, topicId.getNameHash());
  }

  private void listInventory(RpcCall<ShardInventoryRequest, ShardInventoryPage> call) {
    ShardInventoryRequest request = call.getRequest();
    ShardInfo shard = shardMap.findShard(request.getShardId());
    if (shard == null) {
      call.sendFailure(Operations.SHARD_MAP_INCOMPLETE);
      return;
    }
    openFencesByShard.put(
        shard.getShardId(),
        new OpenFence(
            shard.getTerm(), loop.environment().clock().getNanoTime() + OPEN_FENCE_NANOS));
    NavigableMap<RangeId, List<StoredSegment>> replicasByRange =
        streamReplicas(shard)
            .collect(
                Collectors.groupingBy(
                    replica -> replica.getSegmentId().rangeId(),
                    TreeMap::new,
                    Collectors.toList()));
    var page = ShardInventoryPage.newBuilder().setBroker(loop.identity());
    int replicaCount = 0;
    for (var entry :
        (request.hasAfter()
                ? replicasByRange.tailMap(RangeId.fromKey(request.getAfter()), false)
                : replicasByRange)
            .entrySet()) {
      if (replicaCount >= PAGE_REPLICA_COUNT) {
        page.setHasMore(true);
        break;
      }
      ShardInventoryPage.Entry.Builder pageEntry = page.addEntriesBuilder();
      findTopicName(entry.getKey(), entry.getValue()).ifPresent(pageEntry::setName);
      var replicas = StoredReplicaList.newBuilder();
      for (StoredSegment replica : entry.getValue()) {
        fenceIfUnsealed(replica);
        replicas.addReplicas(describeReplica(replica));
      }
      replicaCount += replicas.getReplicasCount();
      pageEntry.setRange(entry.getKey().toKey()).setReplicas(replicas.build().toByteString());
    }
    page.setTimeMillis(loop.environment().clock().getEpochMillis());
    addStoredTopics(
        page,
        topicId -> !request.hasAfter() && ownsTopic(shard, topicId),
        () -> recoveries.awaitDurability(result -> call.sendResult(result.map(_ -> page.build()))));
  }

  /** Adds the names that are not in memory, and the selected tombstones. */
  private void addStoredTopics(
      ShardInventoryPage.Builder page, Predicate<TopicId> selectsTombstone, Runnable callback) {
    Map<TopicKey, ShardInventoryPage.Entry.Builder> unnamedEntries = new HashMap<>();
    for (ShardInventoryPage.Entry.Builder entry : page.getEntriesBuilderList()) {
      if (!entry.hasName()) {
        unnamedEntries.put(RangeId.fromKey(entry.getRange()).getTopicId().toKey(), entry);
      }
    }
    Set<TopicKey> unnamedIds = new HashSet<>(unnamedEntries.keySet());
    recoveries
        .context
        .topicLog()
        .readEntries(
            // The first name of a topic is its newest.
            stored ->
                stored.hasName()
                    ? unnamedIds.remove(stored.getTopicId())
                    : selectsTombstone.test(TopicId.fromKey(stored.getTopicId())),
            storedEntries -> {
              for (TopicLogEntry stored : storedEntries) {
                if (stored.hasName()) {
                  Objects.requireNonNull(unnamedEntries.get(stored.getTopicId()))
                      .setName(stored.getName());
                } else {
                  page.addTombstonesBuilder()
                      .setTopicId(stored.getTopicId())
                      .setShardFirstEpoch(stored.getDeletedInFirstEpoch());
                }
              }
              callback.run();
            });
  }

  /** A leader or follower has the topic's name in memory. */
  private Optional<ObservedTopicName> findTopicName(RangeId rangeId, List<StoredSegment> replicas) {
    return Stream.concat(
            Stream.ofNullable(ledStateFinder.apply(rangeId)),
            replicas.stream()
                .flatMap(replica ->
                    Stream.ofNullable(
                        recoveries.followers.findSegmentState(replica.getSegmentId()))))
        .filter(state -> !state.getTopicName().isEmpty())
        .findFirst()
        .map(TopicLog::describeTopic);
  }

  private static StoredReplica.Builder describeReplica(StoredSegment replica) {
    var description =
        StoredReplica.newBuilder()
            .setEpoch(replica.getSegmentId().epoch())
            .setBaseOffset(replica.getBaseOffset())
            .setEndOffset(replica.getEndOffset())
            .setSizeBytes(replica.getSizeBytes())
            .setMaxTimestamp(replica.getMaxTimestamp())
            .setDamaged(replica.isDamaged());
    return replica.getSealedEndOffset() == StoredSegment.NOT_SEALED
        ? description
        : description.setSealedEndOffset(replica.getSealedEndOffset());
  }

  private void scanProducers(RpcCall<ScanProducersRequest, ProducerCheckpoint> call) {
    ProducerCheckpoint start = call.getRequest().getStart();
    long endOffset = call.getRequest().getEndOffset();
    SegmentId segmentId = SegmentId.fromKey(start.getSegment());
    StoredSegment replica = loop.store().findSegment(segmentId);
    if (replica == null
        || replica.getBaseOffset() != start.getEndOffset()
        || !replica.isIntactUpTo(endOffset)) {
      call.sendFailure(
          ErrorCode.REPLICA_UNAVAILABLE,
          "the replica of segmentId=%s lacks offsets below endOffset=%d"
              .formatted(segmentId, endOffset));
      return;
    }
    Ticker ticker = recoveries.context.ticker();
    ProducerTable table =
        ProducerSnapshots.restoreTable(
            RangeState.newBuilder()
                .setProducerState(start.getProducerState())
                .setSealedEndOffset(start.getEndOffset())
                .build(),
            ticker.getSeconds());
    table.setTransactions(new TransactionTable(start.getTransactions(), ticker.getSeconds()));
    recoveries.scans.submitScan(
        new ProducerScans.Scan(
            replica,
            start.getEndOffset(),
            endOffset,
            table,
            result ->
                call.sendResult(
                    result.map(_ ->
                        ProducerSnapshots.createCheckpoint(
                            segmentId, endOffset, table, ticker.getSeconds())))));
  }
}
