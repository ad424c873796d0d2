package io.seglog.systemtests;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.loadgen.LoadGenerator;
import io.seglog.loadgen.Phase;
import io.seglog.loadgen.PhaseResult;
import io.seglog.loadgen.TopicSetup;
import io.seglog.loadgen.VerificationResult;
import io.seglog.loadgen.driver.NativeDriver;
import io.seglog.loadgen.workload.TopicSet;
import io.seglog.loadgen.workload.Workload;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kills brokers under skewed, verified load with topic churn and small segments (G1, G2, G6). */
class CrashRecoveryTest {
  private static final int RECORDS_PER_SECOND = 2_000;
  private static final int RECORDS_BETWEEN_FAULTS = 4_000;
  private static final TopicSet TOPICS =
      new TopicSet(
          Workload.fromValues(
              Map.of(
                  "topics", "40",
                  "ranges", "4",
                  "topic.zipf.exponent", "1",
                  "key.zipf.exponent", "1",
                  "producers", "3",
                  "readers", "2",
                  "consumers.per.reader", "1",
                  "churn.rate", "10",
                  "topic.config.segment.bytes", "65536")),
          "load-");
  private static final String HOT_TOPIC = TOPICS.getTopicName(0);

  @RegisterExtension final ClusterExtension cluster = new ClusterExtension(9);

  @Test
  void keepsEveryAcknowledgedRecordThroughLeaderKillsAndFullRestart() {
    try (var driver = new NativeDriver(cluster.createClientConfig())) {
      TopicSetup.createTopics(driver, TOPICS);
      try (var generator = new LoadGenerator(driver, TOPICS, TestCluster.TIMEOUT, List::of)) {
        PhaseResult result = runLoadWithFaults(generator);
        // The tail readers saw most records before the crashes, so a new reader checks the disks.
        generator.rereadTopics();
        VerificationResult verification = generator.finishVerification();

        assertThat(verification.violations()).isEmpty();
        assertThat(verification.failures()).isEmpty();
        assertThat(result.pendingCount()).isZero();
        assertThat(verification.verifiedReadCount())
            .isEqualTo(3 * verification.acknowledgedCount());
        assertThat(verification.churnedTopicCount()).isPositive();
      }
    }
    assertThat(findReplicaSetsOfHotRange()).hasSizeGreaterThan(1);
  }

  private PhaseResult runLoadWithFaults(LoadGenerator generator) {
    var faultsEnded = new AtomicBoolean();
    Phase phase =
        Phase.createOpenLoop("faults", Duration.ofHours(1), RECORDS_PER_SECOND)
            .withStopCondition(_ -> faultsEnded.get());
    CompletableFuture<Void> faults =
        CompletableFuture.runAsync(() -> injectFaults(generator), Thread::startVirtualThread)
            .whenComplete((_, _) -> faultsEnded.set(true));
    PhaseResult result = generator.runPhase(phase, System.out::println);
    faults.join();
    return result;
  }

  private void injectFaults(LoadGenerator generator) {
    waitForProgress(generator);
    crashBrokers(List.of(lookupHotTopic().getRoutes(0).getLeaderId()), generator);
    crashBrokers(List.of(findShardLeader(lookupHotTopic().getShardId())), generator);
    cluster.killBrokers(cluster.getBrokerIds());
    cluster.startCluster();
    waitForProgress(generator);
  }

  private void crashBrokers(List<Integer> brokerIds, LoadGenerator generator) {
    cluster.killBrokers(brokerIds);
    waitForProgress(generator);
    cluster.restartBrokers(brokerIds);
    waitForProgress(generator);
  }

  /** Waits for more acknowledgements, and for a range of the hot topic to fill a new segment. */
  private void waitForProgress(LoadGenerator generator) {
    long expectedCount = generator.getAcknowledgedCount() + RECORDS_BETWEEN_FAULTS;
    int expectedEpoch = lookupHotTopic().getRoutes(0).getEpoch() + 2;
    TestCluster.waitUntil(
        "appends make progress",
        () ->
            generator.hasViolations()
                || (generator.getAcknowledgedCount() >= expectedCount
                    && lookupHotTopic().getRoutes(0).getEpoch() >= expectedEpoch));
  }

  private TopicInfo lookupHotTopic() {
    return cluster.getAdmin().lookupTopic(HOT_TOPIC).join();
  }

  private int findShardLeader(int shardId) {
    var shard = new AtomicReference<ShardInfo>();
    TestCluster.waitUntil(
        "shard " + shardId + " has a leader",
        () -> {
          cluster.getAdmin().describeCluster().join().getShardsList().stream()
              .filter(candidate -> candidate.getShardId() == shardId && candidate.hasLeaderId())
              .forEach(shard::set);
          return shard.get() != null;
        });
    return shard.get().getLeaderId();
  }

  private Set<Set<Integer>> findReplicaSetsOfHotRange() {
    return cluster
        .getAdmin()
        .describeTopic(HOT_TOPIC)
        .join()
        .ranges()
        .getFirst()
        .segments()
        .stream()
        .map(segment ->
            segment.getReplicasList().stream().map(BrokerIdentity::getBrokerId).collect(toSet()))
        .collect(toSet());
  }
}
