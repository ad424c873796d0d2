package io.seglog.kafka.metadata;

import io.seglog.groups.coordinator.KnownTopics;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.membership.Member;
import io.seglog.membership.MemberViews;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Lists the topics that groups use in a shard of which no replica answers. Every broker asks all
 * coordinators, because a pattern consumer rebalances if its brokers' listings differ. As {@link
 * RouteHints}, the topics may be stale or deleted.
 */
record CoordinatorListing(AdapterContext context) {
  /** Covers the time until a silent broker is dead. */
  private static final int MAX_RETRY_COUNT = 4;

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The time in which the groups of a dead broker are loaded. */
  private static final long LOAD_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The reported topics have no routes. */
  void listTopics(ListTopics request, Consumer<List<TopicSummary>> callback) {
    collectTopics(
        request,
        (topics, isComplete) -> {
          if (isComplete) {
            callback.accept(topics);
          } else {
            awaitCoordinators(request, MAX_RETRY_COUNT, callback);
          }
        });
  }

  /** Kafka Streams stops if a topic leaves its pattern, so a failed coordinator delays the list. */
  private void awaitCoordinators(
      ListTopics request, int retryCount, Consumer<List<TopicSummary>> callback) {
    EventLoop eventLoop = context.localLoop().context().rpc().getEnvironment().eventLoop();
    Runnable lastAttempt = () -> collectTopics(request, (topics, _) -> callback.accept(topics));
    eventLoop.schedule(
        RETRY_DELAY_NANOS,
        () ->
            collectTopics(
                request,
                (_, isComplete) -> {
                  if (isComplete || retryCount == 1) {
                    eventLoop.schedule(LOAD_DELAY_NANOS, lastAttempt);
                  } else {
                    awaitCoordinators(request, retryCount - 1, callback);
                  }
                }));
  }

  /** Reports the topics, and whether every broker that is not dead has answered. */
  private void collectTopics(ListTopics request, BiConsumer<List<TopicSummary>, Boolean> callback) {
    var topics = new ArrayList<TopicSummary>();
    FanOut.<Member, Boolean>collectValues(
        context.getMembership().getView(MemberViews.LIVE),
        (broker, done) -> requestPage(broker, request, topics, done),
        answers -> callback.accept(mergeTopics(topics), !answers.contains(false)));
  }

  /** Reports whether {@code broker} has answered. */
  private void requestPage(
      Member broker, ListTopics request, List<TopicSummary> topics, Consumer<Boolean> callback) {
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
                callback.accept(result.isSuccess());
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
