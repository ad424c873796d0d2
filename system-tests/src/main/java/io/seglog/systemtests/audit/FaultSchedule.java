package io.seglog.systemtests.audit;

import io.seglog.cli.launcher.Polling;
import io.seglog.client.admin.RangeDescription;
import io.seglog.client.common.TopicRange;
import io.seglog.membership.ShardIntervals;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.systemtests.TestCluster;
import io.seglog.systemtests.fault.ConcurrentSplits;
import io.seglog.systemtests.fault.FaultCluster;
import io.seglog.systemtests.fault.FaultOptions;
import io.seglog.systemtests.fault.ProcessFaultInjector;
import io.seglog.systemtests.fault.ProcessFaultType;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects faults one at a time, and requires the progress that is promised during and after each.
 */
final class FaultSchedule {
  private static final Logger LOG = LoggerFactory.getLogger(FaultSchedule.class);

  /** Long enough for followers to treat a segment as quiet. */
  private static final Duration IDLE_DURATION = Duration.ofSeconds(3);

  private static final Duration RECOVERY_WINDOW = Duration.ofSeconds(2);
  private static final int MAX_RECOVERY_WINDOW_COUNT = 10;

  private final FaultCluster cluster;
  private final Recorder recorder;
  private final long seed;
  private final Sampler sampler;
  private final ProcessFaultInjector injector;

  FaultSchedule(FaultCluster cluster, Recorder recorder, long seed) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.seed = seed;
    sampler = new Sampler(new SplittableRandom(seed));
    injector = new ProcessFaultInjector(cluster, sampler, () -> recorder.awaitProgress(_ -> true));
  }

  /** {@code idleClients} are suspended before each fault, and resume a second into it. */
  void runFaults(FaultOptions faults, List<ClientThreads> idleClients)
      throws IOException, InterruptedException {
    awaitRecovery();
    cluster.waitUntilHealthy();
    var splits = new ConcurrentSplits(cluster.getAdmin(), faults.splitsPerFault, seed);
    for (ProcessFaultType type :
        sampler.drawElements(faults.faultTypes, faults.faultTypes.size())) {
      if (!idleClients.isEmpty()) {
        idleClients.forEach(threads -> threads.suspendSteps(IDLE_DURATION.plusSeconds(1)));
        Thread.sleep(IDLE_DURATION);
      }
      LOG.info("Fault {} starts at tick {}", type, recorder.drawTick());
      splits.startSplits();
      switch (type) {
        case REPLACEMENT -> replaceBroker();
        case SHARD_QUORUM_LOSS -> failShard();
        default -> injector.runFault(type);
      }
      awaitRecovery();
      var _ = Polling.waitUntil(TestCluster.TIMEOUT, () -> splits.findProblem().isEmpty());
      splits
          .findProblem()
          .ifPresent(problem -> recorder.addFailure("splits", new AssertionError(problem)));
      // Full replication before the next fault keeps the run within the promises' fault budget.
      cluster.waitUntilHealthy();
    }
    LOG.info("Requested {} splits", splits.getSplitCount());
  }

  private void awaitRecovery() throws InterruptedException {
    WriterMonitor writers = recorder.getWriters();
    for (int index = 0; index < MAX_RECOVERY_WINDOW_COUNT; index++) {
      writers.startWindow();
      Thread.sleep(RECOVERY_WINDOW);
      if (writers.endWindow()) {
        LOG.info("All writers have recovered after {}", RECOVERY_WINDOW.multipliedBy(index));
        break;
      }
    }
    for (Event.Livelock livelock : writers.takeLivelocks()) {
      LOG.error("No recovery: {}", livelock);
      recorder.addEvent(livelock);
    }
    recorder.awaitProgress(_ -> true);
  }

  private void replaceBroker() throws IOException, InterruptedException {
    Map<String, List<Integer>> replicasBefore = describeReplicas(SegmentInfo::hasEndOffset);
    Runnable joinCheck =
        () -> {
          int addedId = cluster.getBrokerIds().getLast();
          LOG.info("Broker {} has joined", addedId);
          TestCluster.waitUntil(
              "a segment uses broker " + addedId,
              () ->
                  describeReplicas(_ -> true).values().stream()
                      .anyMatch(brokerIds -> brokerIds.contains(addedId)));
          LOG.info("A segment uses broker {}", addedId);
          recorder.awaitProgress(_ -> true);
          recorder.addEvent(
              new Event.Join(replicasBefore, describeReplicas(SegmentInfo::hasEndOffset)));
        };
    new ProcessFaultInjector(cluster, sampler, joinCheck).runFault(ProcessFaultType.REPLACEMENT);
  }

  private void failShard() throws InterruptedException {
    List<Integer> failedIds = injector.drawShardMajority();
    Runnable faultEnd = injector.killOrPauseBrokers(failedIds);
    // Requests to the failed shard must reach their timeouts.
    Thread.sleep(AuditDrivers.REQUEST_TIMEOUT.multipliedBy(2));
    List<ShardInfo> availableShards =
        cluster.getAdmin().describeCluster().join().getShardsList().stream()
            .filter(shard -> hasLiveMajority(shard.getVoterIdsList(), failedIds))
            .toList();
    LOG.info(
        "Requiring progress on shards {}",
        availableShards.stream().map(ShardInfo::getShardId).toList());
    recorder.awaitProgress(range ->
        availableShards.stream()
                .anyMatch(
                    shard -> ShardIntervals.ownsHash(shard, TopicNames.hashName(range.topic())))
            && hasLiveMajority(lookupReplicas(range), failedIds));
    faultEnd.run();
  }

  private static boolean hasLiveMajority(List<Integer> brokerIds, List<Integer> failedIds) {
    return 2 * brokerIds.stream().filter(failedIds::contains).count() < brokerIds.size();
  }

  private List<Integer> lookupReplicas(TopicRange range) {
    Route route = cluster.getAdmin().lookupTopic(range.topic()).join().getRoutes(range.index());
    return Stream.concat(Stream.of(route.getLeaderId()), route.getFollowerIdsList().stream())
        .toList();
  }

  private Map<String, List<Integer>> describeReplicas(Predicate<SegmentInfo> filter) {
    var replicas = new HashMap<String, List<Integer>>();
    for (String topic : LogWorkload.TOPICS) {
      for (RangeDescription range : cluster.getAdmin().describeTopic(topic).join().ranges()) {
        range.segments().stream()
            .filter(filter)
            .forEach(segment ->
                replicas.put(
                    topic + "/" + range.index() + "@" + segment.getEpoch(),
                    segment.getReplicasList().stream().map(BrokerIdentity::getBrokerId).toList()));
      }
    }
    return replicas;
  }
}
