package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.loadgen.LoadGenerator;
import io.seglog.loadgen.Phase;
import io.seglog.loadgen.PhaseResult;
import io.seglog.loadgen.TopicSetup;
import io.seglog.loadgen.VerificationResult;
import io.seglog.loadgen.driver.NativeDriver;
import io.seglog.loadgen.workload.TopicSet;
import io.seglog.loadgen.workload.Workload;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Skewed, verified load with topic churn and small segments. */
record VerifiedLoad(TestCluster cluster, LoadGenerator generator) {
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

  /** Runs the load until {@code faults} returns, and requires that no append failed or is lost. */
  static void runWithFaults(TestCluster cluster, Consumer<VerifiedLoad> faults) {
    try (var driver = new NativeDriver(cluster.createClientConfig())) {
      TopicSetup.createTopics(driver, TOPICS);
      try (var generator = new LoadGenerator(driver, TOPICS, TestCluster.TIMEOUT, List::of)) {
        PhaseResult result = new VerifiedLoad(cluster, generator).runPhase(faults);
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
  }

  private PhaseResult runPhase(Consumer<VerifiedLoad> faultInjector) {
    var faultsEnded = new AtomicBoolean();
    Phase phase =
        Phase.createOpenLoop("faults", Duration.ofHours(1), RECORDS_PER_SECOND)
            .withStopCondition(_ -> faultsEnded.get());
    CompletableFuture<Void> faults =
        CompletableFuture.runAsync(() -> faultInjector.accept(this), Thread::startVirtualThread)
            .whenComplete((_, _) -> faultsEnded.set(true));
    PhaseResult result = generator.runPhase(phase, System.out::println);
    faults.join();
    return result;
  }

  /** Waits for more acknowledgements, and for a range of the hot topic to fill a new segment. */
  void waitForProgress() {
    long expectedCount = generator.getAcknowledgedCount() + RECORDS_BETWEEN_FAULTS;
    int expectedEpoch = lookupHotTopic().getRoutes(0).getEpoch() + 2;
    TestCluster.waitUntil(
        "appends make progress",
        () ->
            generator.hasViolations()
                || (generator.getAcknowledgedCount() >= expectedCount
                    && lookupHotTopic().getRoutes(0).getEpoch() >= expectedEpoch));
  }

  TopicInfo lookupHotTopic() {
    return cluster.getAdmin().lookupTopic(HOT_TOPIC).join();
  }

  List<SegmentInfo> listHotSegments() {
    return cluster.getAdmin().describeTopic(HOT_TOPIC).join().ranges().getFirst().segments();
  }
}
