package io.seglog.simulation.overload;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static io.seglog.simulation.fixture.ClusterFixture.getMetric;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.metadata.MetadataSettings;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.ReplicationSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverloadTest {
  private static final int BUFFER_BYTES = 256 << 10;

  private final ClusterFixture fixture =
      new ClusterFixture(
          3,
          settings ->
              settings
                  .withValue(ReplicationSettings.BUFFER_BYTES, BUFFER_BYTES)
                  .withValue(MetadataSettings.QUEUE_BYTES, "4KiB"));

  @Test
  void sendsSlowConsumerNoMoreThanItsCredit() {
    Map<Long, Long> readIds = new TreeMap<>();
    ConsumerCore consumer =
        fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT.withBufferBytes(BUFFER_BYTES), readIds);
    fixture.appendRecords(1);
    fixture.waitUntil(() -> fixture.sumCounter("native_pushed_bytes") > 0);

    consumer.pause();
    fixture.appendRecords(2000);
    fixture.runSeconds(5);

    assertThat(fixture.sumCounter("native_pushed_bytes")).isLessThan(2L * BUFFER_BYTES);
    consumer.resume();
    fixture.waitUntil(() -> readIds.equals(fixture.getRecordIds(TOPIC)));
  }

  /** Producers offer 16 or 48 MB at once to brokers with slow disks. */
  @ParameterizedTest
  @ValueSource(ints = {200, 600})
  void boundsUncommittedBytesUnderFloodOfProducers(int producerCount) {
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic("large", 1, Map.of(), callback));
    List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
    brokers.forEach(broker ->
        broker.getMachine().getDisk().setLatency(Duration.ofMillis(10), Duration.ofMillis(20)));
    for (int i = 0; i < producerCount; i++) {
      var producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
      IntStream.range(0, 20).forEach(_ -> fixture.sendRecord(producer, "large"));
    }

    var statistics = new LongSummaryStatistics();
    fixture.simulator.runUntil(
        () -> {
          brokers.forEach(
              broker -> statistics.accept(getMetric(broker, "replication_uncommitted_bytes")));
          return fixture.areAppendsComplete();
        },
        Duration.ofMinutes(5));

    // Each connection delivers one frame before it is paused. Beyond this limit, batches are
    // refused.
    long refusalBytes = (BUFFER_BYTES + (8 << 20)) / 2;
    assertThat(statistics.getMax()).isBetween(1L, refusalBytes + 21L * ClusterFixture.RECORD_BYTES);
    assertThat(fixture.sumCounter("replication_overloaded_appends")).isPositive();
    assertThat(fixture.sumCounter("native_append_pauses")).isPositive();
    assertThat(fixture.appendFailures).isEmpty();
    fixture.verifyRecords("large");
  }

  /** A full queue answers with a retry delay, and the client's retries then succeed. */
  @Test
  void completesCreationsThatOverflowTheShardQueue() {
    // Each broker's router has the shard's queue limit, so only several brokers surely exceed it.
    createTopicsAtOnce(/* clientCount= */ 20);

    assertThat(fixture.sumCounter("shard_overload_refusals")).isPositive();
  }

  @Test
  void completesCreationsThatOverflowTheQueueOfOneRouter() {
    createTopicsAtOnce(/* clientCount= */ 1);

    assertThat(fixture.sumCounter("router_overload_refusals")).isPositive();
  }

  /** Requires that all 1,000 creations succeed. */
  private void createTopicsAtOnce(int clientCount) {
    List<Result<TopicInfo>> results = new ArrayList<>();
    List<AdminCore> admins =
        IntStream.range(0, clientCount)
            .mapToObj(_ -> new AdminCore(fixture.cluster.addClient(Duration.ofMinutes(2))))
            .toList();
    IntStream.range(0, 1000)
        .forEach(index ->
            admins
                .get(index % admins.size())
                .createTopic("topic-" + index, 1, Map.of(), results::add));

    fixture.waitUntil(() -> results.size() == 1000);

    assertThat(results).allMatch(Result::isSuccess);
  }
}
