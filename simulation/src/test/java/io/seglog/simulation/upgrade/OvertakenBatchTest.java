package io.seglog.simulation.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.state.Range;
import io.seglog.protocol.message.StorageIdentity;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Release 0.1 could store five later batches after one whose answer its producer lacks. */
class OvertakenBatchTest {
  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);
  private final KafkaTopicProbe topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);

  @Test
  void refusesRenumberedCopyAfterUpgradeFromFirstRelease() {
    SimulatedKafkaClient connection = connectToLeader();
    for (int sequence = 0; sequence <= 5; sequence++) {
      assertThat(produceRecord(connection, 0, sequence, 10 + sequence)).isEqualTo(Errors.NONE);
    }
    fixture
        .cluster
        .getBrokers()
        .forEach(broker ->
            EarlierDirectories.downgradeIdentity(
                broker, StorageIdentity.Builder::clearInitializationId));
    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(20);

    assertThat(produceRecord(connectToLeader(), 1, 0, 10)).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);

    fixture.runSeconds(Range.MIN_PRODUCER_RETENTION_SECONDS);
    assertThat(produceRecord(connectToLeader(), 2, 0, 9)).isEqualTo(Errors.NONE);
  }

  /** The fixture's native client refuses the brokers once their initialization id has changed. */
  private SimulatedKafkaClient connectToLeader() {
    var request = new MetadataRequestData();
    request.topics().add(new MetadataRequestTopic().setName(ClusterFixture.TOPIC));
    SimulatedKafkaClient bootstrap =
        topic.connectTo(fixture.cluster.getBrokers().getFirst(), SimulatedKafkaClient.JAVA);
    var response = (MetadataResponseData) bootstrap.callApi(request, 9);
    int leaderId = response.topics().find(ClusterFixture.TOPIC).partitions().getFirst().leaderId();
    return topic.connectTo(
        fixture.cluster.findBroker(leaderId).orElseThrow(), SimulatedKafkaClient.JAVA);
  }

  private Errors produceRecord(
      SimulatedKafkaClient connection, int epoch, int sequence, long timestamp) {
    var record = new SimpleRecord(timestamp, ("value-" + timestamp).getBytes(UTF_8));
    connection.sendRequest(
        topic.createRequest(
            -1,
            MemoryRecords.withIdempotentRecords(
                Compression.NONE, 1, (short) epoch, sequence, record)),
        12);
    return Errors.forCode(KafkaTopicProbe.awaitResult(connection).errorCode());
  }
}
