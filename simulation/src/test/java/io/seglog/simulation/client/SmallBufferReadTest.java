package io.seglog.simulation.client;

import static io.seglog.simulation.fixture.ClusterFixture.RECORD_BYTES;
import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The speed of a reader whose buffer limits it, in round trips, which no host's load changes. */
class SmallBufferReadTest {
  private static final int RECORD_COUNT = 600;
  private static final Duration ROUND_TRIP = Duration.ofMillis(40);

  /** For the connections, the lookup, the subscriptions and the list of segments. */
  private static final int SETUP_ROUND_TRIP_COUNT = 20;

  @ParameterizedTest
  @ValueSource(ints = {1024, 6 << 10, 32 << 10})
  void readsHalfOfBufferOrOneBatchPerRoundTrip(int bufferBytes) {
    var fixture = new ClusterFixture(6, settings -> settings);
    for (int count = 0; count < RECORD_COUNT; count++) {
      fixture.appendRecords(1);
    }
    fixture.simulator.getNetwork().setLatency(ROUND_TRIP.dividedBy(2), ROUND_TRIP.dividedBy(2));
    Map<Long, Long> readIds = new TreeMap<>();
    long startNanos = fixture.simulator.getNanoTime();

    fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT.withBufferBytes(bufferBytes), readIds);
    fixture.simulator.runUntil(() -> readIds.size() == RECORD_COUNT, Duration.ofMinutes(5));

    long roundTripCount = (fixture.simulator.getNanoTime() - startNanos) / ROUND_TRIP.toNanos();
    // Each read reserves a surplus of 4 KiB, which takes up to half of a small buffer.
    int minBytesPerRoundTrip = Math.max(bufferBytes / 2, RECORD_BYTES) * 9 / 10;
    assertThat(roundTripCount)
        .isLessThan(SETUP_ROUND_TRIP_COUNT + RECORD_COUNT * RECORD_BYTES / minBytesPerRoundTrip);
    assertThat(readIds).isEqualTo(fixture.getRecordIds(TOPIC));
  }
}
