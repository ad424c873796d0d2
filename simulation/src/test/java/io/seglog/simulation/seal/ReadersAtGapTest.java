package io.seglog.simulation.seal;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.TopicDescription;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.runtime.simulated.SimulatedProcess;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Readers cross the offsets that an unclean seal has lost, wherever in the range they lie. */
class ReadersAtGapTest {
  private static final TopicRange RANGE = new TopicRange(TOPIC, 0);

  private final ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(1);

  @Test
  void resumesNativeConsumerWithinLostOffsets() throws IOException {
    appendSingleRecords(4);
    Map<Long, Long> readIds = new TreeMap<>();
    ClientContext client = fixture.cluster.addClient(Duration.ofSeconds(10));
    SimulatedProcess process = fixture.cluster.getMachines().getLast().getProcess();
    ClusterFixture.startConsumer(client, TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.waitUntil(() -> readIds.size() == 5);
    fixture
        .simulator
        .getNetwork()
        .isolateHost(fixture.cluster.getMachines().getLast().getHostName());
    process.setPaused(true);
    appendSingleRecords(7);

    loseRecords(2, 9);
    fixture.appendRecords(1);
    fixture.simulator.getNetwork().healPartitions();
    process.setPaused(false);
    fixture.runSeconds(30);

    assertThat(readIds).containsAllEntriesOf(fixture.getRecordIds(TOPIC)).doesNotContainKey(5L);
  }

  /** The lost offsets are at the start, in the middle or at the end. The seal's gap follows. */
  @ParameterizedTest
  @CsvSource({"0, 3, 0", "0, 3, 1", "2, 5, 0", "2, 5, 1", "5, 8, 0", "5, 8, 1", "0, 8, 0"})
  void bringsKafkaConsumerToEndOffsetWithoutEmptyBatchBesideRecords(
      int firstLostOffset, int lostEndOffset, int laterRecordCount) throws IOException {
    appendSingleRecords(7);
    loseRecords(firstLostOffset, lostEndOffset);
    for (int count = 0; count < laterRecordCount; count++) {
      // The first producer's last batches may be lost.
      fixture.sendRecord(new ProducerCore(fixture.client, ProducerConfig.DEFAULT), TOPIC);
      fixture.awaitAppends();
    }
    long endOffset =
        fixture
            .<FindOffsetResponse>requireSuccess(callback ->
                fixture.admin.findOffset(RANGE, ClientMethods.LATEST_TIMESTAMP, callback))
            .getOffset();
    var client =
        new SimulatedKafkaClient(
            fixture.cluster,
            fixture.client.getEnvironment(),
            findLeader(),
            SimulatedKafkaClient.JAVA);

    var readOffsets = new ArrayList<Long>();
    long offset = 0;
    for (int fetchCount = 0; fetchCount < 6; fetchCount++) {
      var recordCounts = new ArrayList<Integer>();
      for (RecordBatch batch :
          FetchResponse.recordsOrFail(client.fetchPartition(TOPIC, "", offset)).batches()) {
        batch.ensureValid();
        batch.forEach(record -> readOffsets.add(record.offset()));
        recordCounts.add(batch.countOrNull());
        offset = batch.nextOffset();
      }
      if (recordCounts.contains(0)) {
        assertThat(recordCounts).hasSize(1);
        assertThat(offset).isEqualTo(endOffset);
      }
    }

    assertThat(offset).isEqualTo(endOffset);
    assertThat(readOffsets).containsExactlyElementsOf(fixture.getRecordIds(TOPIC).keySet());
  }

  /** kafka-python 2.0 uses Fetch 4, and raises an exception for a batch list without records. */
  @Test
  void sendsNoEmptyBatchInFetchVersion4() throws IOException {
    appendSingleRecords(7);
    loseRecords(5, 8);
    var client =
        new SimulatedKafkaClient(
            fixture.cluster, fixture.client.getEnvironment(), findLeader(), "unnamed");
    Supplier<Iterable<? extends RecordBatch>> fetchBatches =
        () -> {
          var response =
              (FetchResponseData)
                  client.callApi(SimulatedKafkaClient.createFetchRequest(TOPIC, "", 5), 4);
          return FetchResponse.recordsOrFail(
                  response.responses().getFirst().partitions().getFirst())
              .batches();
        };

    assertThat(fetchBatches.get()).isEmpty();
    assertThat(fetchBatches.get()).isEmpty();
    fixture.sendRecord(new ProducerCore(fixture.client, ProducerConfig.DEFAULT), TOPIC);
    fixture.awaitAppends();
    assertThat(fetchBatches.get()).extracting(RecordBatch::countOrNull).containsExactly(1);
  }

  private SimulatedBroker findLeader() {
    return fixture
        .cluster
        .findBroker(
            fixture
                .<TopicDescription>requireSuccess(
                    callback -> fixture.admin.describeTopic(TOPIC, callback))
                .info()
                .getRoutes(0)
                .getLeaderId())
        .orElseThrow();
  }

  private void appendSingleRecords(int count) {
    for (int index = 0; index < count; index++) {
      fixture.appendRecords(1);
    }
  }

  /** Loses two replicas and the given offsets of the third, and seals the segment uncleanly. */
  private void loseRecords(long startOffset, long endOffset) throws IOException {
    fixture.runSeconds(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    replicas.forEach(broker -> broker.getMachine().cutPower());
    Map<Long, Long> lostIds = fixture.getRecordIds(TOPIC).subMap(startOffset, endOffset);
    for (long recordId : lostIds.values()) {
      ClusterFixture.damageRecord(replicas.getFirst(), recordId);
    }
    lostIds.clear();
    replicas.subList(1, 3).forEach(SimulatedBroker::wipeDisk);
    replicas.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(60);
    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));
  }
}
