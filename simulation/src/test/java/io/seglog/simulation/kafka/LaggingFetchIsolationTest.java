package io.seglog.simulation.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

/** G4 for a Kafka consumer that reads sealed segments, which it needs their shards to locate. */
class LaggingFetchIsolationTest {
  private static final int RANGE_COUNT = 200;

  private final ClusterFixture fixture =
      new ClusterFixture(
          12, 4, settings -> settings.withValue(HostingSettings.REBALANCE_INTERVAL, "1h"));
  private final List<Integer> pausedIds = fixture.getShard(0).getVoterIdsList().subList(0, 3);
  private int acknowledgedCount;

  @Test
  void readsOfUnavailableShardDoNotDelayOtherTopicsOfSession() {
    TopicInfo affected = createSealedTopic(voterIds -> voterIds.containsAll(pausedIds));
    TopicInfo healthy = createSealedTopic(voterIds -> !voterIds.containsAll(pausedIds));
    int brokerId =
        affected.getRoutesList().stream()
            .map(Route::getLeaderId)
            .filter(id -> !pausedIds.contains(id) && !listLedPartitions(healthy, id).isEmpty())
            .max(Comparator.comparingInt(id -> listLedPartitions(affected, id).size()))
            .orElseThrow();
    FetchTopic affectedFetch = createFetch(affected, brokerId);
    FetchTopic healthyFetch = createFetch(healthy, brokerId);
    assertThat(affectedFetch.partitions()).hasSizeGreaterThan(12);
    var client =
        new SimulatedKafkaClient(
            fixture.cluster,
            fixture.client.getEnvironment(),
            fixture.cluster.findBroker(brokerId).orElseThrow(),
            SimulatedKafkaClient.JAVA);
    ClusterFixture.setPaused(
        pausedIds.stream().map(id -> fixture.cluster.findBroker(id).orElseThrow()).toList(), true);
    fixture.runSeconds(10);
    for (int i = 0; i < 40; i++) {
      assertThat(fetchPartitions(client, List.of(affectedFetch), affected))
          .allMatch(partition -> FetchResponse.recordsSize(partition) == 0);
      fixture.simulator.runFor(Duration.ofMillis(100));
    }
    long startNanos = fixture.simulator.getNanoTime();

    Set<Integer> readIndexes = new HashSet<>();
    while (readIndexes.size() < healthyFetch.partitions().size()) {
      for (PartitionData partition :
          fetchPartitions(client, List.of(affectedFetch, healthyFetch), healthy)) {
        assertThat(Errors.forCode(partition.errorCode())).isEqualTo(Errors.NONE);
        if (FetchResponse.recordsSize(partition) > 0) {
          readIndexes.add(partition.partitionIndex());
        }
      }
      assertThat(Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos))
          .as(
              "time to read %d of %d partitions",
              readIndexes.size(), healthyFetch.partitions().size())
          .isLessThan(Duration.ofSeconds(1));
    }
  }

  /** Creates a topic in a shard with matching voters. Offset 0 of each range is sealed. */
  private TopicInfo createSealedTopic(Predicate<List<Integer>> voterFilter) {
    String name =
        IntStream.range(0, 100)
            .mapToObj(index -> "topic-" + index)
            .filter(candidate -> voterFilter.test(listVoterIds(candidate)))
            .findFirst()
            .orElseThrow();
    fixture.<TopicInfo>requireSuccess(callback ->
        fixture.admin.createTopic(name, RANGE_COUNT, Map.of("segment.bytes", "1"), callback));
    var producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
    var counter =
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            acknowledgedCount++;
          }

          @Override
          public void onFailed(Failure failure) {
            throw new AssertionError("an append failed with " + failure);
          }
        };
    for (int round = 0; round < 2; round++) {
      acknowledgedCount = 0;
      for (int index = 0; index < RANGE_COUNT; index++) {
        producer.send(ProducerRecord.of(name, new byte[100]).withRangeIndex(index), counter);
      }
      fixture.waitUntil(() -> acknowledgedCount == RANGE_COUNT);
    }
    return fixture.requireSuccess(callback -> fixture.admin.lookupTopic(name, callback));
  }

  private List<Integer> listVoterIds(String topic) {
    return requireNonNull(fixture.cluster.getShardMap().findShardByHash(TopicNames.hashName(topic)))
        .getVoterIdsList();
  }

  private static List<Integer> listLedPartitions(TopicInfo topic, int brokerId) {
    return IntStream.range(0, RANGE_COUNT)
        .filter(index -> topic.getRoutes(index).getLeaderId() == brokerId)
        .boxed()
        .toList();
  }

  private static FetchTopic createFetch(TopicInfo topic, int brokerId) {
    return new FetchTopic()
        .setTopicId(TopicUuids.toUuid(topic.getTopicId()))
        .setPartitions(
            listLedPartitions(topic, brokerId).stream()
                .map(
                    index -> new FetchPartition().setPartition(index).setPartitionMaxBytes(1 << 20))
                .toList());
  }

  /** Fetches {@code topics} at offset 0, and returns the partitions of {@code selectedTopic}. */
  private static List<PartitionData> fetchPartitions(
      SimulatedKafkaClient client, List<FetchTopic> topics, TopicInfo selectedTopic) {
    var request = new FetchRequestData().setMinBytes(1).setMaxWaitMs(100).setTopics(topics);
    return ((FetchResponseData) client.callApi(request, 13))
        .responses().stream()
            .filter(topic -> topic.topicId().equals(TopicUuids.toUuid(selectedTopic.getTopicId())))
            .flatMap(topic -> topic.partitions().stream())
            .toList();
  }
}
