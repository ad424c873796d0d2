package io.seglog.systemtests.scale;

import io.seglog.client.admin.Admin;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** The leader and the epoch of each of this part's ranges at one time. */
record LeaderSample(Map<String, List<Route>> routesByTopic) {
  private static final int CONCURRENT_REQUEST_COUNT = 64;

  /**
   * What has happened to one range between two samples.
   *
   * @param sealCount the increase of the epoch, which also counts moves without an active segment
   */
  record RangeChange(int formerLeaderId, int leaderId, int sealCount) {}

  static LeaderSample readRoutes(ScenarioContext context) {
    Admin admin = context.client.getAdmin();
    return new LeaderSample(
        IntStream.range(0, context.topics.getTopicCount())
            .mapToObj(context.topics::getTopicName)
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_REQUEST_COUNT, name -> admin.lookupTopic(name).join()))
            .collect(Collectors.toMap(TopicInfo::getName, TopicInfo::getRoutesList)));
  }

  Route getRoute(String topicName, int rangeIndex) {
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
