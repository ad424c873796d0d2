package io.seglog.metadata.routing;

import io.seglog.membership.ShardIntervals;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupTopicPage;
import io.seglog.protocol.message.GroupTopicSummary;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardSplit;
import io.seglog.protocol.message.TopicPage;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.runtime.loop.FanOut;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Answers a page for an interval that has been split, by merging the pages of its parts. */
final class SplitListings {
  private static final int MAX_PAGE_SIZE = 1000;

  private record Page<T>(List<T> items, boolean hasMore) {}

  private SplitListings() {}

  /** Returns whether {@code operation} names a longer interval than {@code shard} now has. */
  static boolean predatesSplit(Operation operation, ShardInfo shard) {
    return operation.hasIntervalEpoch()
        && operation.getIntervalEpoch() < shard.getIntervalEpoch()
        && Operations.findListedShardId(operation).isPresent();
  }

  /** Fails if any part fails, or with {@code STALE_EPOCH} if the results cannot be merged. */
  static void executeListing(
      Operation operation,
      ShardInfo shard,
      BiConsumer<Operation, Consumer<Result<OperationResult>>> router,
      Consumer<Result<OperationResult>> callback) {
    if (!operation.hasListTopics() && !operation.hasListGroupTopics()) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.STALE_EPOCH,
              "shard %d has split since interval_epoch=%d"
                  .formatted(shard.getShardId(), operation.getIntervalEpoch())));
      return;
    }
    var parts = new ArrayList<Operation>();
    parts.add(createPart(operation, shard.getShardId(), shard.getIntervalEpoch()));
    for (ShardSplit split : ShardIntervals.listSplitsAfter(shard, operation.getIntervalEpoch())) {
      parts.add(createPart(operation, split.getChildId(), split.getIntervalEpoch()));
    }
    FanOut.<Operation, OperationResult>collectResults(
        parts,
        router,
        results ->
            callback.accept(
                results.map(pages ->
                    operation.hasListTopics()
                        ? mergeTopics(pages, operation.getListTopics().getLimit())
                        : mergeGroupTopics(pages, operation.getListGroupTopics().getLimit()))));
  }

  private static Operation createPart(Operation operation, int shardId, int intervalEpoch) {
    Operation.Builder part = operation.toBuilder().setIntervalEpoch(intervalEpoch);
    if (operation.hasListTopics()) {
      part.getListTopicsBuilder().setShardId(shardId);
    } else {
      part.getListGroupTopicsBuilder().setShardId(shardId);
    }
    return part.build();
  }

  private static OperationResult mergeTopics(List<OperationResult> results, int limit) {
    List<TopicPage> pages = results.stream().map(OperationResult::getTopicPage).toList();
    Page<TopicSummary> merged =
        mergePages(
            pages.stream()
                .map(page -> new Page<>(page.getTopicsList(), page.getHasMore()))
                .toList(),
            Comparator.comparing(TopicSummary::getName),
            limit);
    return OperationResult.newBuilder()
        .setTopicPage(
            TopicPage.newBuilder()
                .addAllTopics(merged.items())
                .setHasMore(merged.hasMore())
                .setShardRangeCount(pages.stream().mapToLong(TopicPage::getShardRangeCount).sum()))
        .build();
  }

  private static OperationResult mergeGroupTopics(List<OperationResult> results, int limit) {
    Page<GroupTopicSummary> merged =
        mergePages(
            results.stream()
                .map(OperationResult::getGroupTopicPage)
                .map(page -> new Page<>(page.getEntriesList(), page.getHasMore()))
                .toList(),
            Operations.GROUP_TOPIC_ORDER,
            limit);
    return OperationResult.newBuilder()
        .setGroupTopicPage(
            GroupTopicPage.newBuilder().addAllEntries(merged.items()).setHasMore(merged.hasMore()))
        .build();
  }

  /** Ends at the first item after which some part may have more, so the next page skips nothing. */
  private static <T> Page<T> mergePages(List<Page<T>> pages, Comparator<T> order, int limit) {
    Optional<T> lastItem =
        pages.stream().filter(Page::hasMore).map(page -> page.items().getLast()).min(order);
    List<T> items =
        pages.stream()
            .flatMap(page -> page.items().stream())
            .filter(item -> lastItem.isEmpty() || order.compare(item, lastItem.get()) <= 0)
            .sorted(order)
            .toList();
    int count = Math.min(items.size(), limit <= 0 ? MAX_PAGE_SIZE : Math.min(limit, MAX_PAGE_SIZE));
    return new Page<>(items.subList(0, count), lastItem.isPresent() || count < items.size());
  }
}
