package io.seglog.simulation.seal;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.maintenance.MaintenanceSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

/** After an unclean seal, all readers get the same records, in responses that they can parse. */
class UncleanSealReadersTest {
  private static final TopicRange RANGE = new TopicRange(TOPIC, 0);
  private static final int KAFKA_PYTHON_FETCH_VERSION = 4;

  @Test
  void servesSameRecordsFromAllReplicasAfterInterruptedRepair() throws IOException {
    var fixture =
        new ClusterFixture(
            6, 1, settings -> settings.withValue(MaintenanceSettings.REPAIR_RATE, "256KiB"));
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, 1, Map.of("segment.ms", "5000"), callback));
    fixture.appendRecords(1000);
    fixture.runSeconds(10);
    List<SimulatedBroker> replicas = fixture.listReplicas(fixture.listSegments().getFirst());
    long initialBytes = fixture.sumCounter("repair_copied_bytes");
    fixture.loseBrokers(replicas.subList(0, 1));
    fixture.waitUntil(() -> fixture.sumCounter("repair_copied_bytes") > initialBytes);
    // The partial copy already has the first of these records, and cannot pass the second.
    ClusterFixture.damageRecord(replicas.getLast(), 10);
    ClusterFixture.damageRecord(replicas.getLast(), 700);
    fixture.loseBrokers(replicas.subList(1, 2));
    fixture.runSeconds(60);

    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));
    fixture.awaitHealth();

    assertThat(
            Stream.of("dc0", "dc1", "dc2")
                .map(datacenter -> countReadRecords(fixture, datacenter))
                .distinct())
        .as("distinct record counts of consumers in the three data centers")
        .hasSize(1);
  }

  /** kafka-python 2.0 raises IndexError for a partition with batches but no record. */
  @Test
  void sendsNoEmptyBatchToKafkaPython() {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(1);
    fixture.runSeconds(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    fixture.loseBrokers(replicas.subList(0, 2));
    fixture.runSeconds(30);
    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));
    var client =
        new SimulatedKafkaClient(
            fixture.cluster, fixture.client.getEnvironment(), replicas.getLast());

    var response =
        (FetchResponseData)
            client.callApi(
                SimulatedKafkaClient.createFetchRequest(TOPIC, "", 1), KAFKA_PYTHON_FETCH_VERSION);

    PartitionData partition = response.responses().getFirst().partitions().getFirst();
    assertThat(partition.errorCode()).isZero();
    assertThat(FetchResponse.recordsOrFail(partition).batches())
        .as("batches after the last record")
        .isEmpty();
  }

  private static int countReadRecords(ClusterFixture fixture, String datacenter) {
    Map<Long, Long> readIds = new TreeMap<>();
    ClusterFixture.startConsumer(
        fixture.cluster.addClient(Duration.ofSeconds(10), datacenter),
        TOPIC,
        ConsumerConfig.DEFAULT,
        readIds);
    fixture.runSeconds(5);
    return readIds.size();
  }
}
