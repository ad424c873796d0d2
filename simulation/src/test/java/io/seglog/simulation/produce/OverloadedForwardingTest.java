package io.seglog.simulation.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.replication.ReplicationSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverloadedForwardingTest {
  private static final int BATCH_COUNT = 20;
  private static final String PADDING = " ".repeat(900_000);

  private final ClusterFixture fixture =
      new ClusterFixture(
          5, settings -> settings.withValue(ReplicationSettings.BUFFER_BYTES, "1MiB"));
  private final KafkaTopicProbe topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);

  /** Only a producer id makes the retry of the unanswered attempt safe. */
  @Test
  void storesBatchesWithoutAcknowledgementsOnceIfOverloadedLeaderStopsResponding() {
    SimulatedBroker leader = topic.findLeader();
    // One broker's window of forwarded batches does not overload a leader.
    List<SimulatedKafkaClient> connections =
        fixture.cluster.getBrokers().stream()
            .filter(broker -> !broker.equals(leader))
            .map(broker -> topic.connectTo(broker, ""))
            .toList();
    connections.getFirst().callApi(topic.createRequest(-1, createBatch(0)), 7);
    connections.forEach(SimulatedKafkaClient::pauseReading);
    setDiskLatency(Duration.ofMillis(50));
    for (int index = 1; index < BATCH_COUNT; index++) {
      connections
          .get(index % connections.size())
          .sendRequest(topic.createRequest(0, createBatch(index)), 7);
    }
    awaitOverload();
    fixture.simulator.runFor(Duration.ofMillis(10));

    ClusterFixture.setPaused(List.of(leader), true);
    setDiskLatency(Duration.ofMillis(1));
    fixture.runSeconds(20);

    topic.startReading();
    fixture.runSeconds(10);
    assertThat(listStoredIndexes())
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, BATCH_COUNT).boxed().toList());
  }

  /** The overload ends between two pipelined batches, which have no sequence to order them. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0})
  void keepsOrderOfBatchesWithoutProducerIdAtOverloadedLeader(int acks) {
    SimulatedBroker leader = topic.findLeader();
    topic.connectTo(leader, "").callApi(topic.createRequest(-1, createBatch(-1)), 7);
    List<Integer> followerIds = topic.lookUpRoute().getFollowerIdsList();
    List<SimulatedBroker> gateways =
        fixture.cluster.getBrokers().stream()
            .filter(broker -> !broker.equals(leader))
            .sorted(Comparator.comparing(broker -> followerIds.contains(broker.getId())))
            .toList();
    List<SimulatedKafkaClient> connections =
        gateways.stream().map(broker -> topic.connectTo(broker, "")).toList();
    connections.forEach(client -> client.callApi(topic.createRequest(-1, createBatch(-1)), 7));
    setDiskLatency(Duration.ofMillis(50));
    for (SimulatedKafkaClient client : connections.subList(1, connections.size())) {
      IntStream.range(0, 5)
          .forEach(_ -> client.sendRequest(topic.createRequest(-1, createBatch(-1)), 7));
    }
    awaitOverload();

    // The gateway learns of the first batch's refusal only after it has sent the second.
    fixture.blockLink(leader, gateways.getFirst());
    for (String value : List.of("0", "1")) {
      connections.getFirst().sendRequest(topic.createRequest(acks, createValueBatch(value)), 7);
      fixture.simulator.runFor(Duration.ofMillis(5));
      setDiskLatency(Duration.ofMillis(1));
      fixture.simulator.runFor(Duration.ofMillis(400));
    }
    fixture.simulator.getNetwork().healPartitions();

    topic.startReading();
    fixture.runSeconds(10);
    assertThat(listStoredIndexes().filter(index -> index >= 0)).containsExactly(0, 1);
  }

  /** The leader has memory for fewer producers than the gateway has batches in flight. */
  @Test
  void storesBatchesInOrderIfLeaderRefusesAssignedProducerIds() {
    var limited =
        new ClusterFixture(
            5, settings -> settings.withValue(ReplicationSettings.PRODUCER_STATE_BYTES, "1KiB"));
    var probe = new KafkaTopicProbe(limited, ClusterFixture.TOPIC);
    SimulatedBroker gateway =
        limited.cluster.getBrokers().stream()
            .filter(broker -> !broker.equals(probe.findLeader()))
            .findFirst()
            .orElseThrow();
    SimulatedKafkaClient connection = probe.connectTo(gateway, "");
    connection.pauseReading();
    List<String> values = IntStream.range(0, 2000).mapToObj(String::valueOf).toList();
    for (String value : values) {
      connection.sendRequest(probe.createRequest(0, createValueBatch(value)), 7);
      limited.simulator.runFor(Duration.ofNanos(50_000));
    }

    probe.startReading();
    limited.runSeconds(5);

    assertThat(limited.sumCounter("replication_throttled_producers")).isPositive();
    assertThat(probe.storedValues).containsExactlyElementsOf(values);
  }

  private static MemoryRecords createValueBatch(String value) {
    return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, value.getBytes(UTF_8)));
  }

  private void awaitOverload() {
    fixture.simulator.runUntil(
        () -> fixture.sumCounter("replication_overloaded_appends") > 0, Duration.ofSeconds(5));
  }

  private Stream<Integer> listStoredIndexes() {
    return topic.storedValues.stream().map(value -> Integer.valueOf(value.strip()));
  }

  private void setDiskLatency(Duration latency) {
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      broker.getMachine().getDisk().setLatency(latency, latency.plusMillis(1));
    }
  }

  private static MemoryRecords createBatch(int index) {
    return createValueBatch(index + PADDING);
  }
}
