package io.seglog.simulation.seal;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.runtime.simulated.SimulatedProcess;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader at offset 5 must get every record that follows an unclean seal at offset 2. */
class PositionAfterUncleanSealTest {
  private final ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);

  /** The consumer resumes only after the log has grown beyond its old position. */
  @Test
  void deliversLaterRecordsToRunningNativeConsumer() {
    Map<Long, Long> readIds = new TreeMap<>();
    ClientContext client = fixture.cluster.addClient(Duration.ofSeconds(10));
    SimulatedProcess process = fixture.cluster.getMachines().getLast().getProcess();
    ClusterFixture.startConsumer(client, TOPIC, ConsumerConfig.DEFAULT, readIds);

    truncateAndExtendRange(() -> {
      fixture.simulator.runUntil(() -> readIds.size() == 5, Duration.ofSeconds(1));
      process.setPaused(true);
    });
    process.setPaused(false);
    fixture.runSeconds(10);

    assertThat(readIds).containsAllEntriesOf(fixture.getRecordIds(TOPIC)).hasSize(11);
    fixture.verifyRecords(TOPIC);
  }

  /** Loses offsets 2 to 4, appends 6 records, and returns the truncated segment. */
  private SegmentInfo truncateAndExtendRange(Runnable beforeLoss) {
    fixture.runSeconds(1);
    SegmentInfo segment = fixture.listSegments().getLast();
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    replicas.getLast().getMachine().cutPower();
    fixture.appendRecords(3);
    beforeLoss.run();
    replicas.subList(0, 2).forEach(SimulatedBroker::wipeDisk);
    replicas.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(30);
    fixture.<Empty>requireSuccess(
        callback -> fixture.admin.sealUncleanly(new TopicRange(TOPIC, 0), callback));
    assertThat(fixture.listSegments().getFirst().getEndOffset()).isEqualTo(2);
    fixture.getRecordIds(TOPIC).tailMap(2L).clear();
    fixture.appendRecords(6);
    return segment;
  }

  /** Committed offsets, also those that race the seal, and external stores hold such positions. */
  @Test
  void deliversLaterRecordsFromStoredPosition() {
    truncateAndExtendRange(() -> {});
    Map<Long, Long> readIds = new TreeMap<>();

    fixture
        .startConsumer(TOPIC, ConsumerConfig.DEFAULT, readIds)
        .assign(new TopicRange(TOPIC, 0), StartPosition.ofOffset(5));
    fixture.runSeconds(10);

    assertThat(readIds).isEqualTo(fixture.getRecordIds(TOPIC).tailMap(2L));
  }

  @ParameterizedTest(name = "committedOffset={0}")
  @CsvSource({"1, 7", "2, 6", "5, 6", "1000000004, 4"})
  void excludesGapFromLag(long committedOffset, long expectedLag) {
    truncateAndExtendRange(() -> {});
    var commit = GroupCommitRequest.newBuilder().setGroup("group");
    commit.addTopicsBuilder().setTopic(TOPIC).addOffsetsBuilder().setOffset(committedOffset);
    callMethod(GroupMethods.COMMIT_OFFSETS, commit.build());

    assertThat(describeLag()).isEqualTo(expectedLag);
    fixture.<Long>requireSuccess(
        callback -> fixture.admin.trimRange(new TopicRange(TOPIC, 0), 2, callback));
    assertThat(describeLag()).isEqualTo(Math.min(expectedLag, 6));
  }

  private long describeLag() {
    return callMethod(GroupMethods.DESCRIBE_GROUP, GroupName.newBuilder().setGroup("group").build())
        .getRanges(0)
        .getLag();
  }

  private <Q extends MessageLite, R extends MessageLite> R callMethod(
      RpcMethod<Q, R> method, Q request) {
    return fixture.requireSuccess(callback ->
        fixture
            .client
            .getControlClient()
            .call(method, request, Duration.ofSeconds(10).toNanos(), callback));
  }

  /** KIP-320: a consumer keeps its position unless the end of its epoch is lower. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversLaterRecordsToKafkaConsumer(boolean validatesEpoch) {
    SegmentInfo segment = truncateAndExtendRange(() -> {});
    SimulatedBroker leader = fixture.listActiveReplicas().getFirst();
    long offset =
        validatesEpoch
            ? Math.min(5, fixture.findEpochEnd(leader, segment.getEpoch()).endOffset())
            : 5;

    var client =
        new SimulatedKafkaClient(
            fixture.cluster, fixture.client.getEnvironment(), leader, SimulatedKafkaClient.JAVA);
    var readOffsets = new ArrayList<Long>();
    for (int fetchCount = 0; fetchCount < 10; fetchCount++) {
      var partition = new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(1 << 20);
      var request =
          new FetchRequestData()
              .setReplicaId(-1)
              .setMaxWaitMs(500)
              .setMinBytes(1)
              .setTopics(
                  List.of(new FetchTopic().setTopic(TOPIC).setPartitions(List.of(partition))));
      var response = (FetchResponseData) client.callApi(request, 11);
      for (RecordBatch batch :
          FetchResponse.recordsOrFail(response.responses().getFirst().partitions().getFirst())
              .batches()) {
        batch.ensureValid();
        for (var record : batch) {
          if (record.offset() >= offset) {
            readOffsets.add(record.offset());
          }
        }
        offset = batch.nextOffset();
      }
    }

    assertThat(readOffsets)
        .containsExactlyElementsOf(fixture.getRecordIds(TOPIC).tailMap(2L).keySet());
  }

  /** librdkafka compares the end with the position that it has when the answer arrives. */
  @Test
  void reportsEpochEndThatCoversLaterRecords() {
    int epoch = fixture.listSegments().getLast().getEpoch();

    EpochEndOffset end = fixture.findEpochEnd(fixture.listActiveReplicas().getFirst(), epoch);
    fixture.appendRecords(1);

    assertThat(end.endOffset()).isGreaterThan(fixture.getRecordIds(TOPIC).lastKey());
  }
}
