package io.seglog.simulation.fairness;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.replication.ReplicationSettings;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Brokers with default limits, a light team that measures its latency, and floods. */
final class SharedCluster {
  private static final Duration LIGHT_INTERVAL = Duration.ofMillis(4);
  private static final int LIGHT_RECORD_COUNT = 400;
  private static final int KAFKA_REQUESTS_IN_FLIGHT = 5;

  final ClusterFixture fixture;
  private final ProducerCore lightProducer;
  private final Map<String, Long> floodBytesByTopic = new HashMap<>();

  SharedCluster(int dataLoopCount) {
    this(dataLoopCount, /* sharesAppends= */ true);
  }

  SharedCluster(int dataLoopCount, boolean sharesAppends) {
    this(3, dataLoopCount, sharesAppends);
  }

  SharedCluster(int brokerCount, int dataLoopCount, boolean sharesAppends) {
    fixture =
        new ClusterFixture(
            brokerCount,
            1,
            settings ->
                settings
                    .withValue(BrokerSettings.DATA_LOOP_COUNT, dataLoopCount)
                    .withValue(ReplicationSettings.FAIR_SHARES, String.valueOf(sharesAppends))
                    .withValue(StorageSettings.CACHE_BYTES, "16MiB")
                    .withValue(StorageSettings.FILE_BYTES, "8MiB"));
    lightProducer = createProducer(ProducerConfig.DEFAULT);
  }

  List<SimulatedBroker> getBrokers() {
    return fixture.cluster.getBrokers();
  }

  TopicInfo createTopic(String name, int rangeCount) {
    return fixture.requireSuccess(
        done -> fixture.admin.createTopic(name, rangeCount, Map.of(), done));
  }

  /** Creates topics of one range until {@code leaderId} leads one, and returns its name. */
  String createTopicOn(String prefix, int leaderId) {
    for (int index = 0; ; index++) {
      String name = prefix + leaderId + "-" + index;
      if (createTopic(name, 1).getRoutes(0).getLeaderId() == leaderId) {
        return name;
      }
    }
  }

  /** Appends small records at a fixed rate, and returns the p99 of their acknowledgements. */
  Duration measureLatency(String topic, int rangeCount) {
    List<Long> latencies = new ArrayList<>();
    for (int index = 0; index < LIGHT_RECORD_COUNT; index++) {
      long startNanos = fixture.simulator.getNanoTime();
      sendRecord(
          lightProducer,
          ProducerRecord.of(topic, new byte[200]).withRangeIndex(index % rangeCount),
          _ -> latencies.add(fixture.simulator.getNanoTime() - startNanos));
      fixture.simulator.runFor(LIGHT_INTERVAL);
    }
    fixture.simulator.runUntil(() -> latencies.size() == LIGHT_RECORD_COUNT, Duration.ofMinutes(1));
    latencies.sort(null);
    return Duration.ofNanos(latencies.get(LIGHT_RECORD_COUNT * 99 / 100));
  }

  /** Starts a native producer that always has {@code backlogCount} unacknowledged records. */
  void startFlood(String topic, int rangeCount, int valueBytes, int backlogCount) {
    ProducerCore producer =
        createProducer(ProducerConfig.DEFAULT.withBatchBytes(Math.max(valueBytes, 1 << 10)));
    var value = new byte[valueBytes];
    for (int index = 0; index < backlogCount; index++) {
      repeatRecord(
          producer,
          ProducerRecord.of(topic, value).withRangeIndex(index % rangeCount),
          valueBytes,
          -1);
    }
  }

  /** Starts a native producer that sends one record per {@code interval}, whatever its backlog. */
  void startSteadyLoad(
      String topic, int rangeCount, int valueBytes, Duration interval, LongConsumer nanosListener) {
    ProducerCore producer = createProducer(ProducerConfig.DEFAULT);
    var value = new byte[valueBytes];
    new Runnable() {
      private int recordCount;

      @Override
      public void run() {
        long startNanos = fixture.simulator.getNanoTime();
        sendRecord(
            producer,
            ProducerRecord.of(topic, value).withRangeIndex(recordCount++ % rangeCount),
            _ -> nanosListener.accept(fixture.simulator.getNanoTime() - startNanos));
        fixture.simulator.schedule(interval, this);
      }
    }.run();
  }

  /** Starts a Kafka connection that always has five requests for partition 0 in flight. */
  void startKafkaFlood(SimulatedBroker broker, String softwareName, String topic, int valueBytes) {
    var client =
        new SimulatedKafkaClient(
            fixture.cluster, fixture.client.getEnvironment(), broker, softwareName);
    var partition =
        new PartitionProduceData()
            .setRecords(
                MemoryRecords.withRecords(
                    Compression.NONE, new SimpleRecord(new byte[valueBytes])));
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(new TopicProduceData().setName(topic).setPartitionData(List.of(partition)));
    var lastOffset = new AtomicLong(-1);
    client.setDecodingListener(() -> {
      var response = (ProduceResponseData) client.takeResponse();
      var result = response.responses().iterator().next().partitionResponses().getFirst();
      assertThat(result.errorCode()).isZero();
      assertThat(result.baseOffset()).isGreaterThan(lastOffset.getAndSet(result.baseOffset()));
      floodBytesByTopic.merge(topic, (long) valueBytes, Long::sum);
      client.sendRequest(request, 9);
    });
    for (int index = 0; index < KAFKA_REQUESTS_IN_FLIGHT; index++) {
      client.sendRequest(request, 9);
    }
  }

  void appendBacklog(String topic, int rangeCount, int valueBytes, int recordCount) {
    ProducerCore producer = createProducer(ProducerConfig.DEFAULT);
    List<Long> offsets = new ArrayList<>();
    var value = new byte[valueBytes];
    for (int index = 0; index < recordCount; index++) {
      sendRecord(
          producer,
          ProducerRecord.of(topic, value).withRangeIndex(index % rangeCount),
          offsets::add);
      fixture.simulator.runFor(Duration.ofMillis(1));
    }
    fixture.waitUntil(() -> offsets.size() == recordCount);
    fixture.runSeconds(10);
  }

  /** Starts a consumer at offset 0 of each range. */
  void startBacklogReader(String topic, int rangeCount) {
    var consumer =
        new ConsumerCore(
            fixture.cluster.addClient(Duration.ofSeconds(30)),
            ConsumerConfig.DEFAULT.withBufferBytes(4 << 20),
            new RecordHandler() {
              @Override
              public void onRecord(TopicRange range, RecordCursor record) {
                floodBytesByTopic.merge(
                    topic, (long) requireNonNull(record.copyValue()).length, Long::sum);
              }

              @Override
              public void onFailure(TopicRange range, Failure failure) {
                throw new AssertionError("reading " + range + " failed with " + failure);
              }
            });
    for (int index = 0; index < rangeCount; index++) {
      consumer.assign(new TopicRange(topic, index), StartPosition.ofOffset(0));
    }
  }

  /** Returns the acknowledged or read value bytes of each flood since the previous call. */
  Map<String, Long> takeFloodBytes() {
    Map<String, Long> taken = Map.copyOf(floodBytesByTopic);
    floodBytesByTopic.clear();
    return taken;
  }

  /** Returns the pauses of all brokers by tenant. */
  Map<String, Long> sumPauses() {
    Map<String, Long> countsByTenant = new HashMap<>();
    for (SimulatedBroker broker : getBrokers()) {
      if (!broker.getMachine().isProcessRunning()) {
        continue;
      }
      broker
          .getMachine()
          .getProcess()
          .getMetrics()
          .registerLabeledCounter("fair_share_pauses", "", List.of(), 0)
          .readCounts()
          .forEach((labels, count) -> countsByTenant.merge(labels.getFirst(), count, Long::sum));
    }
    return countsByTenant;
  }

  private ProducerCore createProducer(ProducerConfig config) {
    return new ProducerCore(fixture.cluster.addClient(Duration.ofSeconds(30)), config);
  }

  private void repeatRecord(
      ProducerCore producer, ProducerRecord record, int valueBytes, long previousOffset) {
    sendRecord(
        producer,
        record,
        offset -> {
          assertThat(offset).isGreaterThan(previousOffset);
          floodBytesByTopic.merge(record.topic(), (long) valueBytes, Long::sum);
          fixture.simulator.schedule(
              Duration.ZERO, () -> repeatRecord(producer, record, valueBytes, offset));
        });
  }

  private static void sendRecord(
      ProducerCore producer, ProducerRecord record, LongConsumer offsetListener) {
    producer.send(
        record,
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            offsetListener.accept(offset);
          }

          @Override
          public void onFailed(Failure failure) {
            throw new AssertionError(
                "an append to topic=" + record.topic() + " failed with " + failure);
          }
        });
  }
}
