package io.seglog.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

class KafkaCatchUpTest {
  private static final String TOPIC = "wide";
  private static final int RANGE_COUNT = 192;
  private static final int FETCH_VERSION = 12;

  /** On a busy host each round trip is slow, so ranges that wait for their turn seem stalled. */
  @Test
  void readsManyLaggingRangesFromDiskInFewRoundTrips() {
    var fixture = new ClusterFixture(3, 1, settings -> settings);
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, RANGE_COUNT, Map.of(), callback));
    var producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
    for (int index = 0; index < RANGE_COUNT; index++) {
      producer.send(
          ProducerRecord.of(TOPIC, new byte[1000]).withRangeIndex(index),
          new SendCallback() {
            @Override
            public void onAcknowledged(RangeId rangeId, long offset) {}

            @Override
            public void onFailed(Failure failure) {
              throw new AssertionError("an append failed with " + failure);
            }
          });
    }
    fixture.runSeconds(2);
    fixture.cluster.getBrokers().forEach(SimulatedBroker::restartProcess);
    fixture.awaitHealth();
    List<Route> routes =
        fixture
            .<TopicInfo>requireSuccess(callback -> fixture.admin.lookupTopic(TOPIC, callback))
            .getRoutesList();
    int leaderId = routes.getFirst().getLeaderId();
    var unreadIndexes = new TreeSet<Integer>();
    IntStream.range(0, RANGE_COUNT)
        .filter(index -> routes.get(index).getLeaderId() == leaderId)
        .limit(64)
        .forEach(unreadIndexes::add);
    SimulatedBroker leader = fixture.cluster.findBroker(leaderId).orElseThrow();
    assertThat(unreadIndexes).hasSizeGreaterThan(40);
    var client =
        new SimulatedKafkaClient(
            fixture.cluster, fixture.client.getEnvironment(), leader, SimulatedKafkaClient.JAVA);

    int roundTripCount = 0;
    while (!unreadIndexes.isEmpty()) {
      roundTripCount++;
      fetchPartitions(client, unreadIndexes).stream()
          .filter(partition -> FetchResponse.recordsSize(partition) > 0)
          .forEach(partition -> unreadIndexes.remove(partition.partitionIndex()));
      fixture.runSeconds(1);
    }

    assertThat(roundTripCount).isLessThan(8);
  }

  private static List<PartitionData> fetchPartitions(
      SimulatedKafkaClient client, Set<Integer> indexes) {
    var topic = new FetchTopic().setTopic(TOPIC);
    indexes.forEach(index ->
        topic
            .partitions()
            .add(new FetchPartition().setPartition(index).setPartitionMaxBytes(1 << 20)));
    var request = new FetchRequestData().setMinBytes(1).setMaxWaitMs(500).setTopics(List.of(topic));
    return ((FetchResponseData) client.callApi(request, FETCH_VERSION))
        .responses()
        .getFirst()
        .partitions();
  }
}
