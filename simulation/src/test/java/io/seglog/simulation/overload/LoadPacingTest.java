package io.seglog.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.ReplicationSettings;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares brokers of one core with and without rounds, for native producers. */
class LoadPacingTest {
  private static final String TOPIC = "paced";
  private static final byte[] VALUE = new byte[10];

  @Test
  void savesCpuUnderOpenLoopLoad() {
    assertThat(measureOpenLoopCpuNanos("2ms")).isLessThan(measureOpenLoopCpuNanos("0ms") * 3 / 4);
  }

  @Test
  void doesNotDelaySynchronousProducer() {
    assertThat(measureSynchronousNanos("2ms")).isLessThan(measureSynchronousNanos("0ms") * 11 / 10);
  }

  @Test
  void doesNotDelayThreadsThatShareProducer() {
    assertThat(measureSharedProducerNanos("2ms"))
        .isLessThan(measureSharedProducerNanos("0ms") * 11 / 10);
  }

  /** Eight senders await their records, whose requests overlap on one connection. */
  private static long measureSharedProducerNanos(String frameInterval) {
    ClusterFixture fixture = startCluster(frameInterval);
    ProducerCore producer = createProducer(fixture);
    long startNanos = fixture.simulator.getNanoTime();
    for (int index = 0; index < 6000; index++) {
      fixture.simulator.runUntil(() -> fixture.countPendingAppends() < 8, Duration.ofSeconds(10));
      fixture.sendRecord(producer, TOPIC, VALUE);
      fixture.simulator.runFor(Duration.ofNanos(50_000));
    }
    fixture.awaitAppends();
    assertThat(fixture.appendFailures).isEmpty();
    return fixture.simulator.getNanoTime() - startNanos;
  }

  private static long measureOpenLoopCpuNanos(String frameInterval) {
    ClusterFixture fixture = startCluster(frameInterval);
    List<ProducerCore> producers = Stream.generate(() -> createProducer(fixture)).limit(8).toList();
    var random = new SplittableRandom(1);
    for (int index = 0; index < 6000; index++) {
      fixture.sendRecord(producers.get(random.nextInt(producers.size())), TOPIC, VALUE);
      fixture.simulator.runFor(Duration.ofNanos(random.nextLong(600_000)));
    }
    fixture.awaitAppends();
    assertThat(fixture.appendFailures).isEmpty();
    return fixture.cluster.getBrokers().stream()
        .mapToLong(broker -> broker.getMachine().getCpu().getUsedNanos())
        .sum();
  }

  private static long measureSynchronousNanos(String frameInterval) {
    ClusterFixture fixture = startCluster(frameInterval);
    ProducerCore producer = createProducer(fixture);
    long startNanos = fixture.simulator.getNanoTime();
    for (int index = 0; index < 1000; index++) {
      fixture.sendRecord(producer, TOPIC, VALUE);
      fixture.awaitAppends();
    }
    assertThat(fixture.appendFailures).isEmpty();
    return fixture.simulator.getNanoTime() - startNanos;
  }

  private static ClusterFixture startCluster(String frameInterval) {
    var fixture =
        new ClusterFixture(
            3,
            1,
            settings ->
                settings
                    .withValue(ReplicationSettings.FRAME_INTERVAL, frameInterval)
                    .withValue(StorageSettings.FILE_BYTES, "2MiB"));
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, 1, Map.of(), callback));
    fixture.simulator.getNetwork().setLatency(Duration.ofNanos(50_000), Duration.ofNanos(100_000));
    fixture
        .cluster
        .getBrokers()
        .forEach(broker -> {
          broker.getMachine().getCpu().setCoreCount(1);
          broker
              .getMachine()
              .getDisk()
              .setLatency(Duration.ofNanos(100_000), Duration.ofNanos(200_000));
        });
    return fixture;
  }

  private static ProducerCore createProducer(ClusterFixture fixture) {
    return new ProducerCore(
        fixture.cluster.addClient(Duration.ofSeconds(10)),
        ProducerConfig.DEFAULT.withLinger(Duration.ZERO));
  }
}
