package io.seglog.systemtests.scale;

import io.seglog.client.admin.Admin;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * The leader and the epoch of this part's ranges at one time. In a large run, it has only a sample
 * of the topics, because their lookups would still load the shards when the fault starts.
 */
record LeaderSample(Map<String, List<Route>> routesByTopic) {
  private static final int CONCURRENT_REQUEST_COUNT = 64;
  private static final int MAX_TOPIC_COUNT_OF_ALL_PARTS = 5000;

  /**
   * What has happened to one range between two samples.
   *
   * @param sealCount the increase of the epoch, which also counts moves without an active segment
   */
  record RangeChange(int formerLeaderId, int leaderId, int sealCount) {}

  static LeaderSample readRoutes(ScenarioContext context) {
    Admin admin = context.client.getAdmin();
    int stride = Math.ceilDiv(context.topics.workload().topicCount(), MAX_TOPIC_COUNT_OF_ALL_PARTS);
    return new LeaderSample(
        IntStream.range(0, context.topics.getTopicCount())
            .filter(index -> index % stride == 0)
            .mapToObj(context.topics::getTopicName)
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_REQUEST_COUNT, name -> admin.lookupTopic(name).join()))
            .collect(Collectors.toMap(TopicInfo::getName, TopicInfo::getRoutesList)));
  }

  boolean containsTopic(String topicName) {
    return routesByTopic.containsKey(topicName);
  }

  int getLeaderId(TopicRange range) {
    return getRoute(range.topic(), range.index()).getLeaderId();
  }

  private Route getRoute(String topicName, int rangeIndex) {
    return Objects.requireNonNull(routesByTopic.get(topicName)).get(rangeIndex);
  }

  List<RangeChange> listChangesSince(LeaderSample earlier) {
    var changes = new ArrayList<RangeChange>();
    routesByTopic.forEach((topicName, routes) -> {
      for (int index = 0; index < routes.size(); index++) {
        Route former = earlier.getRoute(topicName, index);
        Route route = routes.get(index);
        changes.add(
            new RangeChange(
                former.getLeaderId(), route.getLeaderId(), route.getEpoch() - former.getEpoch()));
      }
    });
    return changes;
  }
}
