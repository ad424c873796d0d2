package io.seglog.metadata.admin;

import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.EventLoop;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Pages through all shards concurrently, and keeps only the first items of the merged order. */
final class ShardScan<T> {
  /** One kind of paged listing. Each shard returns its items in {@code order}. */
  record Query<T>(
      PageRequestFactory<T> requestFactory,
      Function<OperationResult, List<T>> itemExtractor,
      Predicate<OperationResult> hasMore,
      Comparator<T> order) {}

  interface PageRequestFactory<T> {
    /** {@code lastItem} is null for the shard's first page. */
    Operation createRequest(int shardId, @Nullable T lastItem);
  }

  private final MetadataService metadata;
  private final Query<T> query;
  private final int limit;
  private final long pageTimeoutNanos;
  private final Consumer<Result<Listing<T>>> callback;
  private final NavigableSet<T> items;
  private final Set<Integer> unavailableShardIds = new TreeSet<>();
  private int runningShardCount;
  private boolean hasMore;

  ShardScan(
      MetadataService metadata,
      Query<T> query,
      int limit,
      long pageTimeoutNanos,
      Consumer<Result<Listing<T>>> callback) {
    this.metadata = metadata;
    this.query = query;
    this.limit = limit;
    this.pageTimeoutNanos = pageTimeoutNanos;
    this.callback = callback;
    items = new TreeSet<>(query.order());
  }

  void scanShards(List<ShardInfo> shards, EventLoop eventLoop) {
    if (shards.isEmpty()) {
      eventLoop.execute(() -> callback.accept(Result.ofFailure(Operations.SHARD_MAP_INCOMPLETE)));
    }
    runningShardCount = shards.size();
    shards.forEach(shard -> requestPage(shard, null));
  }

  private void requestPage(ShardInfo shard, @Nullable T lastItem) {
    metadata.submitOperation(
        query.requestFactory().createRequest(shard.getShardId(), lastItem).toBuilder()
            .setIntervalEpoch(shard.getIntervalEpoch())
            .build(),
        pageTimeoutNanos,
        result -> handlePage(shard, result));
  }

  private void handlePage(ShardInfo shard, Result<OperationResult> result) {
    if (result.isFailure()) {
      unavailableShardIds.add(shard.getShardId());
    } else {
      List<T> page = query.itemExtractor().apply(result.getValue());
      items.addAll(page);
      while (items.size() > limit) {
        items.removeLast();
        hasMore = true;
      }
      // If the limit cut off the page's last item, it would cut off the shard's later pages too.
      if (query.hasMore().test(result.getValue()) && items.contains(page.getLast())) {
        requestPage(shard, page.getLast());
        return;
      }
    }
    if (--runningShardCount == 0) {
      callback.accept(
          Result.ofValue(
              new Listing<>(List.copyOf(items), hasMore, List.copyOf(unavailableShardIds))));
    }
  }
}
