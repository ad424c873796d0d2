package io.seglog.loadgen;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.loadgen.InMemoryDriver.Interceptor;
import io.seglog.loadgen.driver.Driver.Sender;
import io.seglog.loadgen.workload.TopicSet;
import io.seglog.loadgen.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LoadGeneratorTest {
  private static final Duration DURATION = Duration.ofMillis(500);
  private static final Phase OPEN_LOOP = Phase.createOpenLoop("test", DURATION, 10_000);

  private record Run(PhaseResult result, VerificationResult verification) {}

  @Test
  void verifiesEveryRecordForEveryReader() {
    var driver = new InMemoryDriver(sender -> sender);

    Run run =
        runLoad(
            driver,
            OPEN_LOOP,
            Map.of(
                "topics",
                "5",
                "ranges",
                "3",
                "producers",
                "2",
                "readers",
                "3",
                "churn.rate",
                "50",
                "churn.lifetime",
                "1ms"));

    assertThat(run.result.isComplete()).isTrue();
    assertThat(run.result.acknowledgedCount()).isBetween(4_500L, 5_500L);
    assertThat(run.verification.violations()).isEmpty();
    assertThat(run.verification.verifiedReadCount()).isEqualTo(3 * run.result.acknowledgedCount());
    assertThat(run.verification.churnedTopicCount()).isPositive();
    assertThat(driver.getTopicNames()).isEmpty();
  }

  @Test
  void chargesBlockedSendToEveryRecordThatWasDue() {
    Run run =
        runLoad(
            new InMemoryDriver(sender -> blockFirstSend(sender, DURATION)), OPEN_LOOP, Map.of());

    assertThat(run.result.acknowledgementMillis().p50()).isGreaterThan(200);
    assertThat(run.result.longestStallMillis()).isGreaterThanOrEqualTo(500);
  }

  @Test
  void reportsRecordsThatWereNeverSent() {
    Run run =
        runLoad(
            new InMemoryDriver(sender -> blockFirstSend(sender, DURATION.plusSeconds(1))),
            OPEN_LOOP,
            Map.of());

    assertThat(run.result.unsentCount()).isBetween(4_900L, 5_001L);
    assertThat(new LatencyLimits(Duration.ofHours(1), Duration.ofHours(1)).isMetBy(run.result))
        .isFalse();
  }

  @Test
  void boundsBacklogAndReportsLossIfAcknowledgedRecordsAreNeverRead() {
    var driver =
        new InMemoryDriver(_ -> (Interceptor) (_, _, _, _, listener) -> listener.onAcknowledged(0));

    Run run = runLoad(driver, Phase.createSaturation(DURATION, 100), Map.of());

    assertThat(run.result.acknowledgedCount()).isBetween(1L, 200L);
    assertThat(run.result.pendingCount()).isPositive();
    assertThat(run.verification.violations())
        .singleElement()
        .asString()
        .contains("sequence=0 was acknowledged and not read");
  }

  @Test
  void countsFailedSendsWithoutViolation() {
    var driver =
        new InMemoryDriver(
            _ -> (Interceptor) (_, _, _, _, listener) -> listener.onFailed("refused", false));

    Run run = runLoad(driver, OPEN_LOOP, Map.of());

    assertThat(run.result.failedCount()).isPositive();
    assertThat(run.verification.violations()).isEmpty();
    assertThat(run.verification.failures()).containsExactly("refused");
  }

  private static Interceptor blockFirstSend(Sender sender, Duration delay) {
    var blocked = new AtomicBoolean();
    return (topicName, rangeIndex, key, value, listener) -> {
      if (!blocked.getAndSet(true)) {
        new CompletableFuture<>()
            .completeOnTimeout(null, delay.toMillis(), TimeUnit.MILLISECONDS)
            .join();
      }
      sender.sendRecord(topicName, rangeIndex, key, value, listener);
    };
  }

  private static Run runLoad(
      InMemoryDriver driver, Phase phase, Map<String, String> workloadValues) {
    var topics = new TopicSet(Workload.fromValues(workloadValues), "test-");
    TopicSetup.createTopics(driver, topics);
    try (var generator = new LoadGenerator(driver, topics, Duration.ofMillis(100), List::of)) {
      return new Run(generator.runPhase(phase, _ -> {}), generator.finishVerification());
    } finally {
      TopicSetup.deleteTopics(driver, topics);
    }
  }
}
