package io.seglog.kafka.cluster;

import static java.util.Objects.requireNonNull;

import io.seglog.kafka.gateway.RangeRouter;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import java.util.ArrayList;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The routes with which a gateway first tries the ranges of a topic. A route may be stale, because
 * its leader validates each request. An append or a read with a current one needs no shard.
 */
public final class KnownRoutes {

  private final TopicDirectory directory;
  private final BiConsumer<String, Consumer<Optional<TopicInfo>>> hintFinder;
  private final RangeRouter router;

  /** {@code hintFinder} reports the last known routes of a topic whose shard has no quorum. */
  public KnownRoutes(
      AdapterContext context,
      TopicDirectory directory,
      BiConsumer<String, Consumer<Optional<TopicInfo>>> hintFinder) {
    this.directory = directory;
    this.hintFinder = hintFinder;
    router = context.localLoop().remoteRanges().getRouter();
  }

  /** Returns the current hint of {@code topic}, or else requests one for a later call. */
  public @Nullable TopicInfo findHintedTopic(TopicSelector topic) {
    var inlineHints = new ArrayList<TopicInfo>(1);
    if (!topic.hasId()) {
      hintFinder.accept(topic.name(), hint -> hint.ifPresent(inlineHints::add));
    }
    return inlineHints.isEmpty() ? null : inlineHints.getFirst();
  }

  /**
   * As {@link #findHintedTopic}, if the shard is down and this loop has never described the topic.
   */
  public @Nullable TopicInfo findOutageHint(TopicSelector topic) {
    return directory.findCachedTopic(topic.name()) == null
            && directory.getShardMonitor().checkUnavailable(TopicNames.hashName(topic.name()))
        ? findHintedTopic(topic)
        : null;
  }

  /** Returns the route in this loop's last description of {@code topic}. */
  public @Nullable Route findDescribedRoute(TopicSelector topic, RangeId rangeId) {
    TopicInfo cached = directory.findCachedTopic(topic.name());
    TopicInfo info = cached == null ? findOutageHint(topic) : cached;
    return info == null ? null : findRoute(info, rangeId);
  }

  /** As {@link RangeRouter#selectRoute}. This loop must own the range. */
  public @Nullable Route selectRoute(RangeId rangeId, @Nullable Route described) {
    return router.selectRoute(rangeId, described);
  }

  /** As {@link RangeRouter#recordRoute}. This loop must own the range. */
  public void recordRoute(RangeId rangeId, Route route) {
    router.recordRoute(rangeId, route);
  }

  /** As {@link #findOutageRoute}, but records the route and reports the newest known one. */
  public void requestOutageRoute(TopicSelector topic, RangeId rangeId, Consumer<Route> callback) {
    findOutageRoute(
        topic, rangeId, hinted -> callback.accept(requireNonNull(selectRoute(rangeId, hinted))));
  }

  /** If the shard is down, reports later the route that its replicas know. */
  public void findOutageRoute(TopicSelector topic, RangeId rangeId, Consumer<Route> callback) {
    if (!topic.hasId()) {
      directory
          .getShardMonitor()
          .probeShard(
              rangeId.getTopicId(),
              () ->
                  hintFinder.accept(
                      topic.name(),
                      hint -> hint.map(info -> findRoute(info, rangeId)).ifPresent(callback)));
    }
  }

  /** Returns whether this loop knows that the shard of {@code rangeId} does not answer. */
  public boolean isShardUnavailable(RangeId rangeId) {
    return directory.getShardMonitor().checkUnavailable(rangeId.getTopicId().getNameHash());
  }

  private static @Nullable Route findRoute(TopicInfo topic, RangeId rangeId) {
    return rangeId.index() >= 0
            && rangeId.index() < topic.getRoutesCount()
            && TopicId.fromKey(topic.getTopicId()).equals(rangeId.getTopicId())
        ? topic.getRoutes(rangeId.index())
        : null;
  }
}
