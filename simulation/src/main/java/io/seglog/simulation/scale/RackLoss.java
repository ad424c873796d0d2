package io.seglog.simulation.scale;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.RangeLoad;
import io.seglog.server.DataLoop;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Silences one rack during a burst of topic creations. A range holds a record if its leader is in
 * the rack or replicates it to the rack. Most other ranges stay empty, which saves memory.
 */
final class RackLoss {
  private record WrittenRange(CheckingClient client, TopicRange range) {}

  private record LeaderLoop(int brokerId, int loopIndex) {}

  private final LargeCluster cluster;
  private final ScaleProfile profile;
  private final Set<Integer> rackIds = new TreeSet<>();
  private final Set<Integer> leaderIds = new TreeSet<>();
  private final List<WrittenRange> ledRanges = new ArrayList<>();
  private final Set<LeaderLoop> unaffectedLoops = new HashSet<>();
  private final Set<LeaderLoop> examinedLoops = new HashSet<>();
  private int pendingAppendCount;
  private int pendingCreationCount;

  RackLoss(LargeCluster cluster, ScaleProfile profile) {
    this.cluster = cluster;
    this.profile = profile;
    for (SimulatedBroker broker : cluster.getBrokers()) {
      if (isInRack(broker)) {
        rackIds.add(broker.getId());
        leaderIds.add(broker.getId());
        LargeCluster.getMembership(broker)
            .getPlacement()
            .listPeers()
            .forEach(peer -> leaderIds.add(peer.getBrokerId()));
      }
    }
  }

  private boolean isInRack(SimulatedBroker broker) {
    return broker.getId() % (ScaleProfile.DATACENTER_COUNT * profile.getRacksPerDatacenter()) == 0;
  }

  /** Writes the first record of an empty range, if that may give the rack a replica. */
  void fillRange(CheckingClient client, TopicInfo topic, int rangeIndex, Runnable callback) {
    int leaderId = topic.getRoutes(rangeIndex).getLeaderId();
    if (!leaderIds.contains(leaderId)) {
      callback.run();
      return;
    }
    var range = new TopicRange(topic.getName(), rangeIndex);
    List<DataLoop> loops =
        cluster.getBrokers().get(leaderId).findInstance().orElseThrow().dataLoops();
    int loopIndex =
        TopicId.fromKey(topic.getTopicId()).getRangeId(rangeIndex).getLoopIndex(loops.size());
    var loop = new LeaderLoop(leaderId, loopIndex);
    if (unaffectedLoops.contains(loop)) {
      callback.run();
      return;
    }
    if (rackIds.contains(leaderId)) {
      ledRanges.add(new WrittenRange(client, range));
    }
    client.appendRecord(
        range,
        1,
        0,
        () -> {
          // All segments of a loop have the same followers.
          if (examinedLoops.add(loop)
              && loops.get(loopIndex).replication().listRangeLoads().stream()
                  .map(RangeLoad::route)
                  .noneMatch(this::hasReplicaInRack)) {
            unaffectedLoops.add(loop);
          }
          callback.run();
        });
  }

  void runPhase(List<CheckingClient> clients) {
    cluster.startPhase("rack loss");
    cluster.getBrokers().stream()
        .filter(this::isInRack)
        .forEach(broker -> rackIds.add(broker.getId()));
    cluster.reportFigure("brokers in the rack", rackIds.size());
    cluster.reportFigure(
        "active segments with a replica in the rack", streamAffectedRoutes().count());
    cluster.reportFigure("quiet ranges that the rack leads", ledRanges.size());
    rackIds.forEach(brokerId -> cluster.getBrokers().get(brokerId).getMachine().cutPower());
    pendingAppendCount = ledRanges.size();
    ledRanges.forEach(written ->
        written.client().appendRecord(written.range(), 1, 1, () -> pendingAppendCount--));
    pendingCreationCount = profile.getNewTopicCount();
    cluster.reportFigure("new topics", pendingCreationCount);
    for (int index = 0; index < profile.getNewTopicCount(); index++) {
      CheckingClient client = clients.get(index % clients.size());
      client.createTopic(
          "new-" + index,
          ScaleProfile.getRangeCount(index),
          topic ->
              client.appendRecord(
                  new TopicRange(topic.getName(), 0), 1, 0, () -> pendingCreationCount--));
    }
    cluster.waitUntil(
        Map.of(
            "every range that the rack led has a new record",
            () -> pendingAppendCount == 0,
            "every new topic has a record",
            () -> pendingCreationCount == 0));
    cluster.waitUntil(
        "no active segment has a replica in the rack",
        () -> streamAffectedRoutes().findAny().isEmpty());
    cluster.reportCounters(
        "shard_commands", "shard_reads", "replication_recoveries", "shard_overload_refusals");
  }

  private Stream<Route> streamAffectedRoutes() {
    return LargeCluster.streamActiveRoutes(cluster.getBrokers()).filter(this::hasReplicaInRack);
  }

  private boolean hasReplicaInRack(Route route) {
    return rackIds.contains(route.getLeaderId())
        || !Collections.disjoint(rackIds, route.getFollowerIdsList());
  }
}
