package io.seglog.simulation.kafka;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** An acknowledged trim or delete holds for every later read, and for running consumers. */
class StaleReadTest {
  private static final TopicRange RANGE = new TopicRange(TOPIC, 0);
  private static final String LIBRDKAFKA = "librdkafka";
  private static final int RECORD_COUNT = 4;
  private static final int NO_EPOCH = -1;

  private final ClusterFixture fixture = new ClusterFixture(9, settings -> settings);
  private List<SimulatedBroker> replicas = List.of();

  @BeforeEach
  void openSegment() {
    fixture.appendRecords(RECORD_COUNT);
    replicas = fixture.listActiveReplicas();
  }

  @ParameterizedTest(name = "replicaIndex={0}")
  @ValueSource(ints = {0, 1, 2})
  void servesNoTrimmedRecordToKafkaConsumer(int replicaIndex) {
    SimulatedBroker broker = replicas.get(replicaIndex);
    SimulatedKafkaClient client = connectClient(broker, SimulatedKafkaClient.JAVA);
    broker.getMachine().setNetworkDelay(Duration.ofMillis(20));
    for (long offset = 0; offset < 30; offset++) {
      fixture.appendRecords(1);
      client.fetchPartition(TOPIC, getDatacenter(broker), offset);
      trimRange(offset + 1);
      assertThat(
              FetchResponse.recordsSize(
                  client.fetchPartition(TOPIC, getDatacenter(broker), offset)))
          .as("record bytes at offset=%d", offset)
          .isZero();
    }
  }

  @Test
  void servesNoTrimmedRecordToNativeConsumer() {
    List<Object> outcomes = new ArrayList<>();
    var consumer =
        new ConsumerCore(
            fixture.client,
            ConsumerConfig.DEFAULT,
            new RecordHandler() {
              @Override
              public void onRecord(TopicRange range, RecordCursor record) {
                outcomes.add(record.getOffset());
              }

              @Override
              public void onFailure(TopicRange range, Failure failure) {
                outcomes.add(failure.getCode());
              }
            });
    for (long offset = 0; offset < 60; offset++) {
      fixture.appendRecords(1);
      fixture.listActiveReplicas().getFirst().getMachine().setNetworkDelay(Duration.ofMillis(20));
      trimRange(offset + 1);
      consumer.assign(RANGE, StartPosition.ofOffset(offset));
      fixture.simulator.runUntil(() -> !outcomes.isEmpty(), Duration.ofSeconds(10));
      assertThat(outcomes).containsExactly(ErrorCode.OFFSET_OUT_OF_RANGE);
      outcomes.clear();
    }
  }

  @ParameterizedTest(name = "replicaIndex={0}")
  @ValueSource(ints = {0, 1, 2})
  void servesNoRecordOfDeletedTopicFromIsolatedBroker(int replicaIndex) {
    SimulatedBroker isolated = replicas.get(replicaIndex);
    String rack = getDatacenter(isolated);
    // Each data loop caches the topic's id.
    for (int index = 0; index < 8; index++) {
      assertThat(
              FetchResponse.recordsSize(
                  connectClient(isolated, LIBRDKAFKA).fetchPartition(TOPIC, rack, 0)))
          .isPositive();
    }
    for (SimulatedBroker peer : fixture.cluster.getBrokers()) {
      if (!peer.equals(isolated)) {
        fixture.blockLink(peer, isolated);
        fixture.blockLink(isolated, peer);
      }
    }
    recreateTopic();
    assertThat(
            FetchResponse.recordsSize(
                connectClient(isolated, LIBRDKAFKA).fetchPartition(TOPIC, rack, 0)))
        .isZero();
  }

  /** As on Kafka, the client decides whether its position outlives the topic. */
  @ParameterizedTest(name = "replicaIndex={0}, isJava={1}")
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void refusesFetchThatWaitsWhileTopicIsDeleted(int replicaIndex, boolean isJava) {
    SimulatedBroker broker = replicas.get(replicaIndex);
    SimulatedKafkaClient client =
        connectClient(broker, isJava ? SimulatedKafkaClient.JAVA : LIBRDKAFKA);
    client.sendRequest(createFetch(getDatacenter(broker), RECORD_COUNT, NO_EPOCH), 11);
    fixture.runSeconds(1);
    recreateTopic();

    PartitionData response = awaitPartition(client);
    // After an error, librdkafka would stay at the follower.
    boolean isRedirected = !isJava && replicaIndex > 0;
    assertThat(Errors.forCode(response.errorCode()))
        .isEqualTo(isRedirected ? Errors.NONE : Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(response.preferredReadReplica())
        .isEqualTo(isRedirected ? replicas.getFirst().getId() : -1);
    assertThat(FetchResponse.recordsSize(response)).isZero();
  }

  /** Its validation leads to the new topic's first record, whatever its auto.offset.reset is. */
  @Test
  void leavesPositionWithEpochToValidationOfJavaClient() {
    int epoch = fixture.listSegments().getLast().getEpoch();
    SimulatedKafkaClient client = connectClient(replicas.getFirst(), SimulatedKafkaClient.JAVA);
    client.callApi(createFetch("", 0, epoch), 11);
    client.sendRequest(createFetch("", RECORD_COUNT, epoch), 11);
    fixture.runSeconds(1);
    recreateTopic();
    assertThat(awaitPartition(client).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @ParameterizedTest(name = "replicaIndex={0}")
  @ValueSource(ints = {0, 1})
  void fencesFetchWithEpochOfDeletedTopic(int replicaIndex) {
    int oldEpoch = fixture.listSegments().getLast().getEpoch();
    recreateTopic();
    fixture.appendRecords(2 * RECORD_COUNT);
    SimulatedBroker broker = fixture.listActiveReplicas().get(replicaIndex);
    SimulatedKafkaClient client = connectClient(broker, SimulatedKafkaClient.JAVA);
    client.sendRequest(createFetch(getDatacenter(broker), RECORD_COUNT, oldEpoch), 11);
    assertThat(awaitPartition(client).errorCode()).isEqualTo(Errors.FENCED_LEADER_EPOCH.code());

    int newEpoch = fixture.listSegments().getLast().getEpoch();
    client.sendRequest(createFetch(getDatacenter(broker), 0, newEpoch), 11);
    assertThat(FetchResponse.recordsSize(awaitPartition(client))).isPositive();
  }

  /** After an error, these clients stay with their preferred replica for five minutes. */
  @ParameterizedTest
  @ValueSource(strings = {LIBRDKAFKA, "unknown"})
  void namesLeaderAsPreferredReplicaWhenFollowerCannotServe(String softwareName) {
    SimulatedBroker follower = replicas.get(1);
    trimRange(1);
    PartitionData redirect =
        connectClient(follower, softwareName).fetchPartition(TOPIC, getDatacenter(follower), 0);
    assertThat(redirect.errorCode()).isEqualTo(Errors.NONE.code());
    assertThat(redirect.preferredReadReplica()).isEqualTo(replicas.getFirst().getId());
  }

  /** An error with a leader hint can leave librdkafka at the old leader for five minutes. */
  @Test
  void namesLeaderAsPreferredReplicaInVersionWithLeaderHints() {
    SimulatedBroker follower = replicas.get(1);
    trimRange(1);
    SimulatedKafkaClient client = connectClient(follower, LIBRDKAFKA);
    var listing =
        (MetadataResponseData) client.callApi(new MetadataRequestData().setTopics(null), 12);
    FetchRequestData request =
        SimulatedKafkaClient.createFetchRequest(TOPIC, getDatacenter(follower), 0);
    request.topics().getFirst().setTopicId(listing.topics().find(TOPIC).topicId());

    var response = (FetchResponseData) client.callApi(request, 16);

    PartitionData redirect = response.responses().getFirst().partitions().getFirst();
    assertThat(redirect.errorCode()).isEqualTo(Errors.NONE.code());
    assertThat(redirect.preferredReadReplica()).isEqualTo(replicas.getFirst().getId());
  }

  /** librdkafka ignores OFFSET_OUT_OF_RANGE beyond the end until it knows the sender as leader. */
  @Test
  void refreshesMetadataOfLibrdkafkaWithRackBeforeResetBeyondEnd() {
    SimulatedKafkaClient client = connectClient(replicas.getFirst(), LIBRDKAFKA);

    assertThat(client.fetchPartition(TOPIC, "rack", RECORD_COUNT + 1).errorCode())
        .isEqualTo(Errors.FENCED_LEADER_EPOCH.code());
    assertThat(client.fetchPartition(TOPIC, "rack", RECORD_COUNT + 1).errorCode())
        .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
  }

  /** KafkaJS keeps a former leader that was named as its preferred replica, in any rack. */
  @Test
  void namesLeaderAsPreferredReplicaOutsideRackOfConsumer() {
    SimulatedBroker formerLeader = replicas.getFirst();
    fixture.cluster.getOperator().startAction(formerLeader, ManageBrokerRequest.Action.DRAIN);
    fixture.runSeconds(10);
    fixture.appendRecords(1);
    PartitionData redirect =
        connectClient(formerLeader, "unknown").fetchPartition(TOPIC, "other-rack", 0);
    assertThat(redirect.errorCode()).isEqualTo(Errors.NONE.code());
    assertThat(redirect.preferredReadReplica())
        .isEqualTo(fixture.listActiveReplicas().getFirst().getId());
  }

  @Test
  void servesOffsetThatConnectionHasFoundInRecreatedTopic() {
    SimulatedKafkaClient client = readAndRecreateTopic();
    trimRange(2);
    var partition = new ListOffsetsPartition().setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP);
    client.callApi(
        new ListOffsetsRequestData()
            .setTopics(
                List.of(new ListOffsetsTopic().setName(TOPIC).setPartitions(List.of(partition)))),
        5);
    assertThat(FetchResponse.recordsSize(client.fetchPartition(TOPIC, "", 2))).isPositive();
  }

  @Test
  void servesSeekIntoLastReadOfDeletedTopic() {
    SimulatedKafkaClient client = readAndRecreateTopic();
    // The broker has cached the id of the deleted topic.
    assertThat(client.fetchPartition(TOPIC, "", 2).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(FetchResponse.recordsSize(client.fetchPartition(TOPIC, "", 2))).isPositive();
  }

  /** The fetch equals that of {@link #servesSeekIntoLastReadOfDeletedTopic}, which is valid. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void resetsPositionWithoutEpochInRecreatedTopic() {
    recreateTopic();
    fixture.appendRecords(2 * RECORD_COUNT);
    SimulatedKafkaClient client = connectClient(fixture.listActiveReplicas().getFirst(), "unknown");

    PartitionData response = client.fetchPartition(TOPIC, "", RECORD_COUNT);

    assertAll(() -> assertThat(FetchResponse.recordsSize(response)).isZero());
  }

  /** Returns an idle connection that has read the deleted topic from the new topic's leader. */
  private SimulatedKafkaClient readAndRecreateTopic() {
    for (int count = 0; count < 100; count++) {
      SimulatedBroker leader = fixture.listActiveReplicas().getFirst();
      SimulatedKafkaClient client = connectClient(leader, "unknown");
      assertThat(FetchResponse.recordsSize(client.fetchPartition(TOPIC, "", 0))).isPositive();
      client.callApi(new FetchRequestData(), 11);
      recreateTopic();
      fixture.appendRecords(RECORD_COUNT);
      if (fixture.listActiveReplicas().getFirst().equals(leader)) {
        return client;
      }
    }
    throw new IllegalStateException("no recreated topic had the leader of its predecessor");
  }

  private void trimRange(long startOffset) {
    fixture.<Long>requireSuccess(callback -> fixture.admin.trimRange(RANGE, startOffset, callback));
  }

  private void recreateTopic() {
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
    fixture.createTopic(TOPIC);
    fixture.getRecordIds(TOPIC).clear();
  }

  static FetchRequestData createFetch(String rack, long offset, int leaderEpoch) {
    var partition =
        new FetchPartition()
            .setFetchOffset(offset)
            .setCurrentLeaderEpoch(leaderEpoch)
            .setPartitionMaxBytes(1 << 20);
    return new FetchRequestData()
        .setRackId(rack)
        .setMinBytes(1)
        .setMaxWaitMs(20_000)
        .setTopics(List.of(new FetchTopic().setTopic(TOPIC).setPartitions(List.of(partition))));
  }

  private static PartitionData awaitPartition(SimulatedKafkaClient client) {
    var response = (FetchResponseData) client.awaitResponse().orElseThrow();
    return response.responses().getFirst().partitions().getFirst();
  }

  private SimulatedKafkaClient connectClient(SimulatedBroker broker, String softwareName) {
    return new SimulatedKafkaClient(
        fixture.cluster, fixture.client.getEnvironment(), broker, softwareName);
  }

  private static String getDatacenter(SimulatedBroker broker) {
    return broker.getSettings().getValue(BrokerSettings.DATACENTER);
  }
}
