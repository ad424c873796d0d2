package io.seglog.simulation.failover;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientContext;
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
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.storage.StorageSettings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Brokers with limited CPU time in three data centers, on which every range has a producer and a
 * consumer. The system properties {@code failover.*} scale it up.
 */
final class LoadedCluster {
  private static final int BROKER_COUNT = Integer.getInteger("failover.brokers", 9);
  private static final int SHARD_COUNT = Integer.getInteger("failover.shards", 16);
  private static final int RANGES_PER_BROKER = Integer.getInteger("failover.ranges", 200);
  private static final int RANGES_PER_TOPIC = 4;
  private static final int CLIENT_COUNT = 3;

  /** Makes every range a recently written one, whose recovery cannot be postponed. */
  static final Duration FULL_LOAD_INTERVAL =
      Duration.ofMillis(Integer.getInteger("failover.interval.millis", 1000));

  /** One range, and what its producer and its consumer have seen. */
  final class TrackedRange {
    final String topicName;
    private final int index;
    private final ProducerCore producer;
    private long sentCount;
    private long acknowledgedCount;
    private long readCount;
    Route initialRoute = Route.getDefaultInstance();
    long longestStallNanos;

    private TrackedRange(String topicName, int index, ProducerCore producer) {
      this.topicName = topicName;
      this.index = index;
      this.producer = producer;
    }

    private void sendRecord() {
      long expectedOffset = sentCount++;
      long startNanos = fixture.simulator.getNanoTime();
      byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(expectedOffset).array();
      producer.send(
          ProducerRecord.of(topicName, value).withRangeIndex(index),
          new SendCallback() {
            @Override
            public void onAcknowledged(RangeId rangeId, long offset) {
              assertThat(offset).isEqualTo(expectedOffset);
              acknowledgedCount++;
              longestStallNanos =
                  Math.max(longestStallNanos, fixture.simulator.getNanoTime() - startNanos);
            }

            @Override
            public void onFailed(Failure failure) {
              throw new AssertionError("append to topic=" + topicName + " failed with " + failure);
            }
          });
    }
  }

  final ClusterFixture fixture =
      new ClusterFixture(
          BROKER_COUNT,
          SHARD_COUNT,
          settings ->
              settings
                  .withValue(BrokerSettings.DATA_LOOP_COUNT, 1)
                  .withValue(StorageSettings.CACHE_BYTES, "2MiB")
                  .withValue(StorageSettings.FILE_BYTES, "4MiB"));

  final List<TrackedRange> ranges = new ArrayList<>();
  private final Map<String, List<TrackedRange>> rangesByTopic = new LinkedHashMap<>();
  private Duration sendInterval = FULL_LOAD_INTERVAL;
  private boolean sending = true;

  LoadedCluster() {
    for (int clientIndex = 0; clientIndex < CLIENT_COUNT; clientIndex++) {
      startClient(clientIndex);
    }
    Collections.shuffle(ranges, new Random(1));
    sendRecords(0);
    fixture.runSeconds(10);
  }

  /** Sets the time between two records of one range. */
  void setSendInterval(Duration interval) {
    sendInterval = interval;
  }

  /** Limits each broker to the CPU time of which the current load takes {@code busyShare}. */
  double limitCpu(double busyShare) {
    double coreCount = 1;
    // Batches grow as CPU time becomes scarce, so the limit takes several steps to settle.
    for (int step = 0; step < 3; step++) {
      setCoreCount(coreCount);
      long startNanos = sumUsedNanos();
      fixture.runSeconds(1);
      coreCount = (double) (sumUsedNanos() - startNanos) / 1e9 / BROKER_COUNT / busyShare;
    }
    setCoreCount(coreCount);
    return coreCount;
  }

  long sumUsedNanos() {
    return fixture.cluster.getBrokers().stream()
        .mapToLong(broker -> broker.getMachine().getCpu().getUsedNanos())
        .sum();
  }

  /** Notes the current routes, and forgets the stalls so far. */
  void startMeasurement() {
    visitRoutes((range, route) -> range.initialRoute = route);
    ranges.forEach(range -> range.longestStallNanos = 0);
  }

  void visitRoutes(BiConsumer<TrackedRange, Route> visitor) {
    rangesByTopic.forEach((name, topicRanges) -> {
      TopicInfo topic = fixture.requireSuccess(done -> fixture.admin.lookupTopic(name, done));
      topicRanges.forEach(range -> visitor.accept(range, topic.getRoutes(range.index)));
    });
  }

  Duration findLongestStall(Predicate<TrackedRange> filter) {
    return Duration.ofNanos(
        ranges.stream().filter(filter).mapToLong(range -> range.longestStallNanos).max().orElse(0));
  }

  /** Cuts {@code brokers} off from all other brokers and from the clients. */
  void isolateBrokers(List<SimulatedBroker> brokers) {
    List<String> isolated = brokers.stream().map(each -> each.getMachine().getHostName()).toList();
    List<String> others =
        fixture.cluster.getMachines().stream()
            .map(SimulatedMachine::getHostName)
            .filter(hostName -> !isolated.contains(hostName))
            .toList();
    fixture.simulator.getNetwork().partitionHosts(isolated, others);
  }

  /** Requires that every record is acknowledged and read, each at its offset. */
  void stopAndVerify() {
    sending = false;
    fixture.waitUntil(() ->
        ranges.stream()
            .allMatch(range ->
                range.acknowledgedCount == range.sentCount && range.readCount == range.sentCount));
  }

  private void setCoreCount(double coreCount) {
    fixture
        .cluster
        .getBrokers()
        .forEach(each -> each.getMachine().getCpu().setCoreCount(coreCount));
  }

  private void startClient(int clientIndex) {
    ClientContext client = fixture.cluster.addClient(Duration.ofSeconds(30), "");
    var producer = new ProducerCore(client, ProducerConfig.DEFAULT);
    var consumer = new ConsumerCore(client, ConsumerConfig.DEFAULT, new VerifyingHandler());
    // Topics start in the data center of their creator.
    var admin =
        new AdminCore(fixture.cluster.addClient(Duration.ofSeconds(30), "dc" + clientIndex));
    int topicCount = BROKER_COUNT * RANGES_PER_BROKER / RANGES_PER_TOPIC;
    for (int topicIndex = clientIndex; topicIndex < topicCount; topicIndex += CLIENT_COUNT) {
      String name = topicIndex + "-events";
      fixture.<TopicInfo>requireSuccess(
          done -> admin.createTopic(name, RANGES_PER_TOPIC, Map.of(), done));
      List<TrackedRange> topicRanges =
          IntStream.range(0, RANGES_PER_TOPIC)
              .mapToObj(index -> new TrackedRange(name, index, producer))
              .toList();
      rangesByTopic.put(name, topicRanges);
      ranges.addAll(topicRanges);
      topicRanges.forEach(
          range -> consumer.assign(new TopicRange(name, range.index), StartPosition.ofOffset(0)));
    }
  }

  private void sendRecords(int rangeIndex) {
    if (sending) {
      ranges.get(rangeIndex).sendRecord();
      fixture.simulator.schedule(
          sendInterval.dividedBy(ranges.size()),
          () -> sendRecords((rangeIndex + 1) % ranges.size()));
    }
  }

  private final class VerifyingHandler implements RecordHandler {
    @Override
    public void onRecord(TopicRange topicRange, RecordCursor record) {
      TrackedRange range =
          requireNonNull(rangesByTopic.get(topicRange.topic())).get(topicRange.index());
      assertThat(record.getOffset()).isEqualTo(range.readCount++);
      assertThat(ByteBuffer.wrap(requireNonNull(record.copyValue())).getLong())
          .isEqualTo(record.getOffset());
    }

    @Override
    public void onFailure(TopicRange topicRange, Failure failure) {
      throw new AssertionError("reading " + topicRange + " failed with " + failure);
    }
  }
}
