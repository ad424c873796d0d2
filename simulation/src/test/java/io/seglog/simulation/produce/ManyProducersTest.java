package io.seglog.simulation.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Many clients each send one record to the same slow broker, as they do after a failover. */
class ManyProducersTest implements SendCallback {
  private static final int PRODUCER_COUNT = 1000;

  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);
  private int acknowledgedCount;

  @Test
  void pausesNoConnectionThatAwaitsOneBatch() {
    List<ProducerCore> producers =
        Stream.generate(() ->
                new ProducerCore(
                    fixture.cluster.addClient(Duration.ofSeconds(10)), ProducerConfig.DEFAULT))
            .limit(PRODUCER_COUNT)
            .toList();
    fixture.cluster.getBrokers().forEach(broker -> broker.getMachine().getCpu().setCoreCount(0.25));

    ProducerRecord record = ProducerRecord.of(ClusterFixture.TOPIC, new byte[100]);
    producers.forEach(producer -> producer.send(record, this));
    fixture.simulator.runUntil(() -> acknowledgedCount == PRODUCER_COUNT, Duration.ofSeconds(20));

    assertThat(acknowledgedCount).isEqualTo(PRODUCER_COUNT);
    assertThat(fixture.sumCounter("native_append_throttles")).isZero();
  }

  @Override
  public void onAcknowledged(RangeId rangeId, long offset) {
    acknowledgedCount++;
  }

  @Override
  public void onFailed(Failure failure) {
    throw new AssertionError(failure.getMessage());
  }
}
