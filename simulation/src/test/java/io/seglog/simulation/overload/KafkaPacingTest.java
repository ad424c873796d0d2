package io.seglog.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

/**
 * Counts the requests of clients that behave like Kafka's Java clients, with round trips of 2 ms. A
 * record's timestamp is its simulated send time in nanoseconds.
 */
class KafkaPacingTest {
  private static final String TOPIC = "wide";
  private static final Duration STEP = Duration.ofNanos(250_000);
  private static final long LINGER_NANOS = Duration.ofMillis(1).toNanos();

  private final ClusterFixture fixture =
      new ClusterFixture(
          3,
          settings ->
              settings
                  .withValue(StorageSettings.CACHE_BYTES, "16MiB")
                  .withValue(StorageSettings.FILE_BYTES, "2MiB"));

  private final TopicInfo topic =
      fixture.requireSuccess(callback -> fixture.admin.createTopic(TOPIC, 144, Map.of(), callback));
  private final int leaderId = topic.getRoutes(0).getLeaderId();
  private final List<Integer> partitions =
      IntStream.range(0, topic.getRoutesCount())
          .filter(index -> topic.getRoutes(index).getLeaderId() == leaderId)
          .boxed()
          .toList();

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<ModelProducer> producers = new ArrayList<>();
  private final List<ModelConsumer> consumers = new ArrayList<>();
  private final List<Long> acknowledgementNanos = new ArrayList<>();
  private final List<Long> deliveryNanos = new ArrayList<>();
  private int maxInFlightCount = 5;
  private int responsePacketCount;
  private int fetchCount;

  /** Without pacing, there are about 3,500 produce response packets and 2,400 fetches. */
  @Test
  void batchesMoreForManyBusyConnections() {
    startClients(16, 3);
    // The load average needs this time to rise.
    runLoad(20_000, Duration.ofMillis(500));
    runLoad(20_000, Duration.ofMillis(500));

    // A simulated broker has up to three loops, each of which responds once per millisecond.
    assertThat(responsePacketCount).isLessThan(1600);
    assertThat(fetchCount).isLessThan(1600);
    assertThat(acknowledgementNanos).hasSizeGreaterThan(9000);
    assertThat(findPercentile(acknowledgementNanos, 99)).isLessThan(Duration.ofMillis(35));
    assertThat(findPercentile(deliveryNanos, 99)).isLessThan(Duration.ofMillis(50));
  }

  /** Such a producer queues its records while it waits, so a pause does not lower its rate. */
  @Test
  void pacesProducersWithOneRequestOfManyPartitionsInFlight() {
    maxInFlightCount = 1;
    startClients(16, 3);
    runLoad(20_000, Duration.ofMillis(500));
    runLoad(20_000, Duration.ofMillis(500));

    // Without pacing, there are about 1,360.
    assertThat(responsePacketCount).isLessThan(1230);
    assertThat(acknowledgementNanos).hasSizeGreaterThan(9000);
    assertThat(findPercentile(acknowledgementNanos, 99)).isLessThan(Duration.ofMillis(35));
  }

  /** The linger time, two round trips and a commit take about 6 ms. */
  @Test
  void delaysNothingAtLowLoad() {
    startClients(16, 3);
    runLoad(20, Duration.ofSeconds(3));

    assertThat(findPercentile(acknowledgementNanos, 50)).isLessThan(Duration.ofMillis(7));
    assertThat(findPercentile(deliveryNanos, 50)).isLessThan(Duration.ofMillis(7));
  }

  /** Each reader divides the partitions between four consumers. */
  private void startClients(int producerCount, int readerCount) {
    Stream.generate(ModelProducer::new).limit(producerCount).forEach(producers::add);
    for (int index = 0; index < 4 * readerCount; index++) {
      int share = partitions.size() / 4;
      consumers.add(
          new ModelConsumer(partitions.subList(index % 4 * share, (index % 4 + 1) * share)));
    }
    fixture.simulator.getNetwork().setLatency(Duration.ofMillis(1), Duration.ofMillis(1));
    fixture.cluster.findBroker(leaderId).orElseThrow().getMachine().getCpu().setCoreCount(4);
    // Opens the segments.
    runLoad(2000, Duration.ofMillis(300));
    runLoad(0, Duration.ofMillis(100));
  }

  private void runLoad(int recordsPerSecond, Duration duration) {
    acknowledgementNanos.clear();
    deliveryNanos.clear();
    responsePacketCount = 0;
    fetchCount = 0;
    double dueCount = 0;
    for (long step = duration.dividedBy(STEP); step > 0; step--) {
      for (dueCount += recordsPerSecond * STEP.toNanos() / 1e9; dueCount >= 1; dueCount--) {
        producers.get(random.nextInt(producers.size())).addRecord();
      }
      producers.forEach(ModelProducer::pollConnection);
      consumers.forEach(ModelConsumer::pollConnection);
      fixture.simulator.runFor(STEP);
    }
  }

  private static Duration findPercentile(List<Long> samplesNanos, int percent) {
    return Duration.ofNanos(
        samplesNanos.stream().sorted().toList().get(samplesNanos.size() * percent / 100));
  }

  private SimulatedKafkaClient connectToLeader() {
    return new SimulatedKafkaClient(
        fixture.cluster,
        fixture.client.getEnvironment(),
        fixture.cluster.findBroker(leaderId).orElseThrow(),
        SimulatedKafkaClient.JAVA);
  }

  private final class ModelProducer {
    private final SimulatedKafkaClient connection = connectToLeader();
    private final Queue<List<Long>> inFlightSendNanos = new ArrayDeque<>();
    private List<Long> queuedSendNanos = new ArrayList<>();

    void addRecord() {
      queuedSendNanos.add(fixture.simulator.getNanoTime());
    }

    void pollConnection() {
      long nowNanos = fixture.simulator.getNanoTime();
      responsePacketCount += connection.hasResponse() ? 1 : 0;
      while (connection.hasResponse()) {
        var response = (ProduceResponseData) connection.awaitResponse().orElseThrow();
        assertThat(response.responses().iterator().next().partitionResponses())
            .allMatch(partition -> partition.errorCode() == 0);
        inFlightSendNanos
            .remove()
            .forEach(sendNanos -> acknowledgementNanos.add(nowNanos - sendNanos));
      }
      if (!queuedSendNanos.isEmpty()
          && nowNanos - queuedSendNanos.getFirst() >= LINGER_NANOS
          && inFlightSendNanos.size() < maxInFlightCount) {
        sendQueuedRecords();
      }
    }

    private void sendQueuedRecords() {
      var recordsByPartition = new TreeMap<Integer, List<SimpleRecord>>();
      for (long sendNanos : queuedSendNanos) {
        recordsByPartition
            .computeIfAbsent(
                partitions.get(random.nextInt(partitions.size())), _ -> new ArrayList<>())
            .add(new SimpleRecord(sendNanos, new byte[10]));
      }
      var data = new TopicProduceData().setName(TOPIC);
      recordsByPartition.forEach((index, records) ->
          data.partitionData()
              .add(
                  new PartitionProduceData()
                      .setIndex(index)
                      .setRecords(
                          MemoryRecords.withRecords(
                              Compression.NONE, records.toArray(SimpleRecord[]::new)))));
      var request = new ProduceRequestData().setAcks((short) -1);
      request.topicData().add(data);
      connection.sendRequest(request, 12);
      inFlightSendNanos.add(queuedSendNanos);
      queuedSendNanos = new ArrayList<>();
    }
  }

  private final class ModelConsumer {
    private final SimulatedKafkaClient connection = connectToLeader();
    private final Map<Integer, Long> offsetsByPartition = new TreeMap<>();

    ModelConsumer(List<Integer> assignedPartitions) {
      assignedPartitions.forEach(index -> offsetsByPartition.put(index, 0L));
      sendFetch();
    }

    void pollConnection() {
      if (!connection.hasResponse()) {
        return;
      }
      var response = (FetchResponseData) connection.awaitResponse().orElseThrow();
      for (var partition : response.responses().getFirst().partitions()) {
        for (var record : FetchResponse.recordsOrFail(partition).records()) {
          assertThat(offsetsByPartition.put(partition.partitionIndex(), record.offset() + 1))
              .isEqualTo(record.offset());
          deliveryNanos.add(fixture.simulator.getNanoTime() - record.timestamp());
        }
      }
      sendFetch();
    }

    private void sendFetch() {
      var fetched = new FetchTopic().setTopic(TOPIC);
      offsetsByPartition.forEach((index, offset) ->
          fetched
              .partitions()
              .add(
                  new FetchPartition()
                      .setPartition(index)
                      .setFetchOffset(offset)
                      .setPartitionMaxBytes(1 << 20)));
      connection.sendRequest(
          new FetchRequestData().setMinBytes(1).setMaxWaitMs(500).setTopics(List.of(fetched)), 12);
      fetchCount++;
    }
  }
}
