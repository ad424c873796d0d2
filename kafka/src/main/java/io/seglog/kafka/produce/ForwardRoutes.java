package io.seglog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.limits.LruCache;
import java.util.ArrayList;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where one loop sends the batches of gateway clients first. A route may be stale, because its
 * leader validates each batch. An append with a current one needs no shard.
 */
public final class ForwardRoutes {
  private static final int BYTES_PER_ROUTE = 256;

  private final TopicDirectory directory;
  private final BiConsumer<String, Consumer<Optional<TopicInfo>>> hintFinder;
  private final LruCache<RangeId, Route> routesByRange;

  /** {@code hintFinder} reports the last known routes of a topic whose shard has no quorum. */
  public ForwardRoutes(
      AdapterContext context,
      TopicDirectory directory,
      BiConsumer<String, Consumer<Optional<TopicInfo>>> hintFinder) {
    this.directory = directory;
    this.hintFinder = hintFinder;
    routesByRange =
        new LruCache<>(
            context.getEnvironment(), context.getLoopMemoryBytes() / 4, _ -> BYTES_PER_ROUTE);
  }

  /** Returns the current hint of {@code topic}, or else requests one for a later call. */
  @Nullable TopicInfo findHintedTopic(TopicSelector topic) {
    var inlineHints = new ArrayList<TopicInfo>(1);
    if (!topic.hasId()) {
      hintFinder.accept(topic.name(), hint -> hint.ifPresent(inlineHints::add));
    }
    return inlineHints.isEmpty() ? null : inlineHints.getFirst();
  }

  /** Returns the route in this loop's last description of {@code topic}. */
  @Nullable Route findDescribedRoute(TopicSelector topic, RangeId rangeId) {
    TopicInfo info = directory.findCachedTopic(topic.name());
    if (info == null
        && directory.getShardMonitor().checkUnavailable(rangeId.getTopicId().getNameHash())) {
      info = findHintedTopic(topic);
    }
    return info == null ? null : findRoute(info, rangeId);
  }

  /** Returns the newer of {@code described} and the route that this loop has recorded. */
  @Nullable Route selectRoute(RangeId rangeId, @Nullable Route described) {
    Route recorded = routesByRange.findValue(rangeId);
    return recorded == null || (described != null && described.getEpoch() > recorded.getEpoch())
        ? described
        : recorded;
  }

  void recordRoute(RangeId rangeId, Route route) {
    routesByRange.putValue(rangeId, route);
  }

  /** If the shard is down, records the route that its replicas know, and reports it later. */
  void requestOutageRoute(TopicSelector topic, RangeId rangeId, Consumer<Route> callback) {
    if (topic.hasId()) {
      return;
    }
    Consumer<Route> reportRoute =
        hinted -> {
          Route route = requireNonNull(selectRoute(rangeId, hinted));
          recordRoute(rangeId, route);
          callback.accept(route);
        };
    directory
        .getShardMonitor()
        .probeShard(
            rangeId.getTopicId(),
            () ->
                hintFinder.accept(
                    topic.name(),
                    hint -> hint.map(info -> findRoute(info, rangeId)).ifPresent(reportRoute)));
  }

  private static @Nullable Route findRoute(TopicInfo topic, RangeId rangeId) {
    return rangeId.index() >= 0
            && rangeId.index() < topic.getRoutesCount()
            && TopicId.fromKey(topic.getTopicId()).equals(rangeId.getTopicId())
        ? topic.getRoutes(rangeId.index())
        : null;
  }
}
