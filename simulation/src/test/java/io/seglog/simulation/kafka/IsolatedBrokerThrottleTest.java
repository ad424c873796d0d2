package io.seglog.simulation.kafka;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

/** Java clients send Metadata to an idle connection unless it is throttled. */
class IsolatedBrokerThrottleTest {
  private final ClusterFixture fixture = new ClusterFixture(6, settings -> settings);
  private final KafkaTopicProbe topic = new KafkaTopicProbe(fixture, TOPIC);

  @Test
  void throttlesFailedRequestsOfIsolatedBroker() {
    fixture.appendRecords(1);
    SimulatedBroker leader = topic.findLeader();
    SimulatedKafkaClient connection = topic.connectTo(leader, SimulatedKafkaClient.JAVA);
    assertThat(listThrottleMillis(connection)).containsOnly(0);

    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      if (!broker.equals(leader)) {
        fixture.blockLink(leader, broker);
        fixture.blockLink(broker, leader);
      }
    }
    fixture.runSeconds(5);

    assertThat(listThrottleMillis(connection)).doesNotContain(0);
  }

  @Test
  void doesNotThrottleRedirectsOfConnectedBroker() {
    fixture.appendRecords(1);
    SimulatedBroker follower = fixture.listActiveReplicas().getLast();

    assertThat(listThrottleMillis(topic.connectTo(follower, SimulatedKafkaClient.JAVA)))
        .containsOnly(0);
  }

  private List<Integer> listThrottleMillis(SimulatedKafkaClient connection) {
    var produce =
        topic.createRequest(
            -1, MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])));
    var latest = new ListOffsetsPartition().setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
    var listOffsets =
        new ListOffsetsRequestData()
            .setReplicaId(-1)
            .setTopics(
                List.of(new ListOffsetsTopic().setName(TOPIC).setPartitions(List.of(latest))));
    return List.of(
        ((ProduceResponseData) connection.callApi(produce, 12)).throttleTimeMs(),
        ((FetchResponseData) connection.callApi(StaleReadTest.createFetch("", 2, -1), 12))
            .throttleTimeMs(),
        ((ListOffsetsResponseData) connection.callApi(listOffsets, 6)).throttleTimeMs());
  }
}
