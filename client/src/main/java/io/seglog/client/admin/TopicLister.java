package io.seglog.client.admin;

import io.seglog.client.common.ControlClient;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.DescribeClusterRequest;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicPage;
import io.seglog.protocol.message.TopicSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One listing of topics, which pages through all shards concurrently. */
final class TopicLister {
  private static final int PAGE_TOPIC_COUNT = 1000;

  /** Long enough for an election, and short enough that a dead shard delays a listing little. */
  private static final long MAX_PAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final ControlClient control;
  private final String namePrefix;
  private final long timeoutNanos;
  private final Consumer<Result<TopicListing>> callback;
  private final List<TopicSummary> topics = new ArrayList<>();
  private final Set<Integer> unavailableShardIds = new TreeSet<>();
  private @Nullable Failure definiteFailure;
  private int remainingShardCount;

  TopicLister(
      ControlClient control,
      String namePrefix,
      long timeoutNanos,
      Consumer<Result<TopicListing>> callback) {
    this.control = control;
    this.namePrefix = namePrefix;
    this.timeoutNanos = timeoutNanos;
    this.callback = callback;
  }

  void startListing() {
    control.call(
        ClientMethods.DESCRIBE_CLUSTER,
        DescribeClusterRequest.newBuilder().setOmitBrokers(true).build(),
        timeoutNanos,
        cluster ->
            cluster.getShardsCount() > 0
                ? Result.ofValue(cluster)
                : Result.ofFailure(
                    ErrorCode.SHARD_UNAVAILABLE,
                    "brokerId="
                        + cluster.getBrokerId()
                        + " knows no shards; the cluster may not be initialized"),
        Result.forwardFailure(callback, this::listShards));
  }

  private void listShards(DescribeClusterResponse cluster) {
    remainingShardCount = cluster.getShardsCount();
    cluster.getShardsList().forEach(shard -> requestPage(shard, ""));
  }

  private void requestPage(ShardInfo shard, String afterName) {
    var request =
        ListTopics.newBuilder()
            .setShardId(shard.getShardId())
            .setNamePrefix(namePrefix)
            .setAfterName(afterName)
            .setLimit(PAGE_TOPIC_COUNT);
    control.executeOperation(
        Operation.newBuilder().setListTopics(request).setIntervalEpoch(shard.getIntervalEpoch()),
        Math.min(timeoutNanos, MAX_PAGE_TIMEOUT_NANOS),
        result -> handlePage(shard, result.map(OperationResult::getTopicPage)));
  }

  private void handlePage(ShardInfo shard, Result<TopicPage> page) {
    if (page.isSuccess()) {
      topics.addAll(page.getValue().getTopicsList());
      if (page.getValue().getHasMore()) {
        requestPage(shard, page.getValue().getTopicsList().getLast().getName());
        return;
      }
    } else if (Failures.isRetryable(page.getFailure())) {
      unavailableShardIds.add(shard.getShardId());
    } else {
      definiteFailure = page.getFailure();
    }
    if (--remainingShardCount == 0) {
      topics.sort(Comparator.comparing(TopicSummary::getName));
      callback.accept(
          definiteFailure != null
              ? Result.ofFailure(definiteFailure)
              : Result.ofValue(
                  new TopicListing(List.copyOf(topics), List.copyOf(unavailableShardIds))));
    }
  }
}
