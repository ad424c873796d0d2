package io.seglog.kafka.metadata;

import io.seglog.groups.coordinator.KnownTopics;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.membership.Member;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Lists the topics that groups use in a shard of which no replica answers. Every broker asks all
 * coordinators, because a pattern consumer rebalances if its brokers' listings differ. As {@link
 * RouteHints}, the topics may be stale or deleted.
 */
record CoordinatorListing(AdapterContext context) {
  /** The reported topics have no routes. */
  void listTopics(ListTopics request, Consumer<List<TopicSummary>> callback) {
    var topics = new ArrayList<TopicSummary>();
    FanOut.<Member, Member>collectValues(
        context.getMembership().listMembers().stream().filter(member -> !member.isDead()).toList(),
        (broker, done) -> requestPage(broker, request, topics, () -> done.accept(broker)),
        _ -> callback.accept(mergeTopics(topics)));
  }

  private void requestPage(
      Member broker, ListTopics request, List<TopicSummary> topics, Runnable callback) {
    context
        .localLoop()
        .context()
        .rpc()
        .call(
            Endpoint.ofControlLoop(broker.info()),
            KnownTopics.LIST_GROUP_TOPICS,
            request,
            RouteHints.REPLICA_TIMEOUT_NANOS,
            result -> {
              if (result.isSuccess()) {
                topics.addAll(result.getValue().getTopicsList());
              }
              if (result.isSuccess() && result.getValue().getHasMore()) {
                requestPage(
                    broker,
                    request.toBuilder().setAfterName(topics.getLast().getName()).build(),
                    topics,
                    callback);
              } else {
                callback.run();
              }
            });
  }

  /** Omits a name with several ids. The range count of one id only grows. */
  private static List<TopicSummary> mergeTopics(List<TopicSummary> topics) {
    return topics.stream()
        .collect(Collectors.groupingBy(TopicSummary::getName, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .filter(versions -> versions.stream().map(TopicSummary::getTopicId).distinct().count() == 1)
        .flatMap(versions ->
            versions.stream().max(Comparator.comparingInt(TopicSummary::getRangeCount)).stream())
        .toList();
  }
}
