package io.seglog.simulation.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

/** Consumers that do not take what a broker has read for them. */
class FetchMemoryTest {
  private static final String TOPIC = "media";
  private static final int RANGE_COUNT = 24;
  private static final int RECORD_BYTES = 200_000;
  private static final int CONSUMER_COUNT = 40;
  private static final int FETCH_VERSION = 12;

  private final ClusterFixture fixture =
      new ClusterFixture(
          3,
          1,
          settings ->
              settings
                  .withValue(KafkaSettings.MEMORY_BYTES, "4MiB")
                  .withValue(BrokerSettings.REQUEST_MEMORY_BYTES, "1MiB"));
  private final List<Integer> ledIndexes = new ArrayList<>();
  private final SimulatedBroker leader;

  FetchMemoryTest() {
    fixture.<TopicInfo>requireSuccess(
        done -> fixture.admin.createTopic(TOPIC, RANGE_COUNT, Map.of(), done));
    RangeAppender.appendToEachRange(fixture, TOPIC, RANGE_COUNT, RECORD_BYTES);
    List<Route> routes =
        fixture
            .<TopicInfo>requireSuccess(done -> fixture.admin.lookupTopic(TOPIC, done))
            .getRoutesList();
    leader = fixture.cluster.findBroker(routes.getFirst().getLeaderId()).orElseThrow();
    IntStream.range(0, RANGE_COUNT)
        .filter(index -> routes.get(index).getLeaderId() == leader.getId())
        .forEach(ledIndexes::add);
  }

  @Test
  void boundsBatchesReadAheadForIdleConsumers() {
    long initialBytes = getBufferBytes();
    for (int count = 0; count < CONSUMER_COUNT; count++) {
      openConnection().callApi(createFetch(ledIndexes).setMaxBytes(1), FETCH_VERSION);
      fixture.simulator.runFor(Duration.ofMillis(100));
    }

    assertThat(getBufferBytes() - initialBytes).isLessThan(5 << 20);
    SimulatedKafkaClient consumer = openConnection();
    var unreadIndexes = new TreeSet<>(ledIndexes);
    for (int count = 0; count < ledIndexes.size() && !unreadIndexes.isEmpty(); count++) {
      var response =
          (FetchResponseData) consumer.callApi(createFetch(unreadIndexes), FETCH_VERSION);
      response.responses().getFirst().partitions().stream()
          .filter(partition -> FetchResponse.recordsSize(partition) > RECORD_BYTES)
          .forEach(partition -> unreadIndexes.remove(partition.partitionIndex()));
    }
    assertThat(unreadIndexes).isEmpty();
  }

  @Test
  void boundsBatchesOfFetchesThatWaitForMore() {
    long initialBytes = getBufferBytes();
    for (int count = 0; count < CONSUMER_COUNT; count++) {
      openConnection()
          .sendRequest(
              createFetch(ledIndexes.subList(0, 1)).setMinBytes(1 << 20).setMaxWaitMs(60_000),
              FETCH_VERSION);
      fixture.simulator.runFor(Duration.ofMillis(100));
    }

    assertThat(getBufferBytes() - initialBytes).isLessThan(2 << 20);
    assertThat(ClusterFixture.getMetric(leader, "request_memory_bytes")).isLessThan(600 << 10);
  }

  private long getBufferBytes() {
    return leader.getMachine().getProcess().getBufferBytes();
  }

  private SimulatedKafkaClient openConnection() {
    return new SimulatedKafkaClient(
        fixture.cluster, fixture.client.getEnvironment(), leader, SimulatedKafkaClient.JAVA);
  }

  private static FetchRequestData createFetch(Collection<Integer> indexes) {
    List<FetchPartition> partitions =
        indexes.stream()
            .map(index -> new FetchPartition().setPartition(index).setPartitionMaxBytes(1 << 20))
            .toList();
    return new FetchRequestData()
        .setMinBytes(1)
        .setMaxWaitMs(5000)
        .setTopics(List.of(new FetchTopic().setTopic(TOPIC).setPartitions(partitions)));
  }
}
