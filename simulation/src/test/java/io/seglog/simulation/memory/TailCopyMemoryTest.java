package io.seglog.simulation.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.simulated.SimulatedProcess;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Recoveries copy long tails to a follower whose disk is slower than its network. */
final class TailCopyMemoryTest {
  private static final String TOPIC = "tails";
  private static final int TOTAL_BYTES = 96 << 20;
  private static final int RECORD_BYTES = 256 << 10;
  private static final long MAX_BUFFER_BYTES = 20 << 20;

  private final ClusterFixture fixture =
      new ClusterFixture(
          3,
          1,
          settings ->
              settings
                  .withValue(StorageSettings.CACHE_BYTES, "2MiB")
                  .withValue(StorageSettings.FILE_BYTES, "1MiB")
                  .withValue(StorageSettings.RESERVED_BYTES, "64MiB"));
  private long peakBufferBytes;

  @ParameterizedTest(name = "rangeCount={0}, laggingIndex={1}")
  @CsvSource({"6, 1", "6, 2", "96, 1", "96, 2"})
  void copiesTailsInBoundedMemory(int rangeCount, int laggingIndex) {
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, rangeCount, Map.of(), callback));
    RangeAppender.appendToEachRange(fixture, TOPIC, rangeCount, 100);
    List<SimulatedBroker> brokers = List.copyOf(fixture.cluster.getBrokers());
    SimulatedBroker lagging = brokers.get(laggingIndex);
    lagging.getMachine().getProcess().setPaused(true);
    for (int sizeBytes = 0; sizeBytes < TOTAL_BYTES; sizeBytes += rangeCount * RECORD_BYTES) {
      RangeAppender.appendToEachRange(fixture, TOPIC, rangeCount, RECORD_BYTES);
    }
    brokers.forEach(broker -> broker.getMachine().cutPower());
    lagging.getMachine().getDisk().setBytesPerSecond(10 << 20);
    brokers.subList(1, 3).forEach(SimulatedBroker::startIfStopped);
    sampleBufferBytes(lagging.getMachine().getProcess());

    fixture.runSeconds(5);
    fixture.loseBrokers(brokers.subList(0, 1));
    fixture.runSeconds(20);
    RangeAppender.appendToEachRange(fixture, TOPIC, rangeCount, 100);

    assertThat(ClusterFixture.getMetric(lagging, "replication_tail_batches_copied"))
        .isGreaterThan(TOTAL_BYTES / RECORD_BYTES / 4);
    assertThat(peakBufferBytes).isLessThan(MAX_BUFFER_BYTES);
  }

  private void sampleBufferBytes(SimulatedProcess process) {
    peakBufferBytes = Math.max(peakBufferBytes, process.getBufferBytes());
    fixture.cluster.scheduleTask(Duration.ofMillis(10), () -> sampleBufferBytes(process));
  }
}
