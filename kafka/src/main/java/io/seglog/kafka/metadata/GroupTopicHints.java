package io.seglog.kafka.metadata;

import static java.util.Objects.requireNonNull;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Finds the partitions of a named topic that has no {@link RouteHints}, if a group uses it. The
 * topics of one shard share a {@link CoordinatorListing}, because that asks every broker.
 */
final class GroupTopicHints {
  private final AdapterContext context;
  private final Map<Integer, Map<String, TopicSummary>> topicsByShardId = new HashMap<>();
  private final Map<Integer, List<Runnable>> waitersByShardId = new HashMap<>();

  GroupTopicHints(AdapterContext context) {
    this.context = context;
  }

  /** The reported ranges have no leaders. {@code callback} may run inline. */
  void findTopic(String name, Consumer<Optional<TopicInfo>> callback) {
    int shardId = context.getMetadata().getShardId(TopicNames.hashName(name));
    Runnable report =
        () ->
            callback.accept(
                Optional.ofNullable(requireNonNull(topicsByShardId.get(shardId)).get(name))
                    .map(TopicDescriber::createWithoutLeaders));
    if (topicsByShardId.containsKey(shardId)) {
      report.run();
      return;
    }
    List<Runnable> waiters = waitersByShardId.computeIfAbsent(shardId, _ -> new ArrayList<>());
    waiters.add(report);
    if (waiters.size() == 1) {
      new CoordinatorListing(context)
          .listTopics(
              ListTopics.newBuilder().setShardId(shardId).build(),
              topics -> completeListing(shardId, topics));
    }
  }

  private void completeListing(int shardId, List<TopicSummary> topics) {
    topicsByShardId.put(
        shardId, topics.stream().collect(Collectors.toMap(TopicSummary::getName, topic -> topic)));
    context
        .getEventLoop()
        .schedule(RouteHints.HINT_LIFETIME_NANOS, () -> topicsByShardId.remove(shardId));
    requireNonNull(waitersByShardId.remove(shardId)).forEach(Runnable::run);
  }
}
