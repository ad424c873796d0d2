package io.seglog.simulation.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.Empty;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker retries the batches of KafkaJS, and then gives it an error that it retries. */
class KafkaJsProducerTest {
  private static final int KAFKAJS_VERSION = 7;
  private static final int SHARD_COUNT = 4;
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterFixture fixture = createFixture();
  private final KafkaTopicProbe topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);
  private final SimulatedBroker leader = topic.findLeader();
  private SimulatedKafkaClient connection = topic.connectTo(leader, "");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesInRecreatedTopicAtEachBroker(boolean isIdempotent) {
    int sequence = 0;
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      connection = topic.connectTo(broker, "");
      assertThat(produceBatch(isIdempotent, sequence++)).isEqualTo(Errors.NONE);
      recreateTopic();
      assertThat(produceBatch(isIdempotent, sequence++)).isEqualTo(Errors.NONE);
    }
    assertThat(readValues()).containsExactly(String.valueOf(sequence - 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0})
  void keepsOrderOfPipelinedBatchesInRecreatedTopic(int acks) {
    assertThat(produceBatch(false, 0)).isEqualTo(Errors.NONE);
    recreateTopic();
    for (int sequence = 0; sequence < 200; sequence++) {
      connection.sendRequest(
          topic.createRequest(acks, createBatch(false, sequence)), KAFKAJS_VERSION);
      fixture.simulator.runFor(Duration.ofNanos(100_000));
    }
    assertThat(readValues()).isEqualTo(IntStream.range(0, 200).mapToObj(String::valueOf).toList());
  }

  /** The lookup for the second batch fails, and the cache already has the topic's new id. */
  @Test
  void keepsOrderOfBatchesThatFallBackToCachedIdOfRecreatedTopic() {
    int shardLeaderId = fixture.getShard(getShardId(ClusterFixture.TOPIC)).getLeaderId();
    SimulatedBroker forwarder =
        listOtherBrokers().stream()
            .filter(broker -> broker.getId() != shardLeaderId)
            .findFirst()
            .orElseThrow();
    connection = topic.connectTo(forwarder, "");
    assertThat(produceBatch(false, 0)).isEqualTo(Errors.NONE);
    fixture.blockLink(forwarder, leader);
    sendBatch(false, 1);
    fixture.simulator.runFor(Duration.ofMillis(10));
    recreateTopic();
    var lookup =
        MetadataRequest.Builder.forTopicNames(List.of(ClusterFixture.TOPIC), false).build().data();
    // Each loop of the broker has its own cache.
    for (int index = 0; index < 4; index++) {
      topic.connectTo(forwarder, "").callApi(lookup, 6);
    }
    fixture.cluster.getBrokers().stream()
        .filter(broker -> !broker.equals(forwarder))
        .forEach(broker -> fixture.blockLink(forwarder, broker));

    sendBatch(false, 2);
    fixture.runSeconds(2);
    fixture.simulator.getNetwork().healPartitions();

    assertThat(readValues()).containsExactly("1", "2");
  }

  @Test
  void answersFirstOffsetSearchInRecreatedTopic() {
    List<SimulatedKafkaClient> clients = new ArrayList<>();
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      clients.add(topic.connectTo(broker, SimulatedKafkaClient.JAVA));
      listEndOffset(clients.getLast());
    }
    recreateTopic();
    int leaderIndex = fixture.cluster.getBrokers().indexOf(topic.findLeader());
    assertThat(listEndOffset(clients.get(leaderIndex))).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesRetryInRecreatedTopic(boolean isIdempotent) {
    assertThat(produceBatch(isIdempotent, 0)).isEqualTo(Errors.NONE);
    for (int sequence = 1; sequence <= 3; sequence++) {
      deleteTopic();
      assertThat(produceBatch(isIdempotent, sequence)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
      fixture.createTopic(ClusterFixture.TOPIC);
      assertThat(produceBatch(isIdempotent, sequence)).isEqualTo(Errors.NONE);
    }
    assertThat(readValues()).containsExactly("3");
  }

  /** A wait would delay the other topics of the connection. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotWaitForDeletedTopic(boolean isIdempotent) {
    deleteTopic();
    sendBatch(isIdempotent, 0);
    fixture.simulator.runUntil(connection::hasResponse, Duration.ofSeconds(1));
    assertThat(awaitError()).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  /** The client requests the creation in the metadata refresh that precedes its retry. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void createsDeletedTopicIfAutomaticCreationIsOn(boolean isIdempotent) {
    var creatingFixture =
        new ClusterFixture(
            3, settings -> settings.withValue(KafkaSettings.AUTO_CREATE_TOPICS, "true"));
    var probe = new KafkaTopicProbe(creatingFixture, ClusterFixture.TOPIC);
    connection = probe.connectTo(probe.findLeader(), "");
    for (int sequence = 0; sequence < 3; sequence++) {
      assertThat(produceBatch(isIdempotent, sequence)).isEqualTo(Errors.NONE);
      creatingFixture.<Empty>requireSuccess(
          callback -> creatingFixture.admin.deleteTopic(ClusterFixture.TOPIC, callback));
      assertThat(produceBatch(isIdempotent, sequence + 1))
          .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
      connection.callApi(
          MetadataRequest.Builder.forTopicNames(List.of(ClusterFixture.TOPIC), true).build().data(),
          6);
    }
  }

  /** KafkaJS sends that option only with Metadata, and to any one of its brokers. */
  @Test
  void createsNoDeletedTopicIfProducerForbidsCreation() {
    var creatingFixture =
        new ClusterFixture(
            3, settings -> settings.withValue(KafkaSettings.AUTO_CREATE_TOPICS, "true"));
    var probe = new KafkaTopicProbe(creatingFixture, ClusterFixture.TOPIC);
    var request = MetadataRequest.Builder.forTopicNames(List.of(ClusterFixture.TOPIC), false);
    probe
        .connectTo(creatingFixture.cluster.getBrokers().getFirst(), "")
        .callApi(request.build().data(), 6);
    connection = probe.connectTo(probe.findLeader(), "");
    assertThat(produceBatch(false, 0)).isEqualTo(Errors.NONE);
    creatingFixture.<Empty>requireSuccess(
        callback -> creatingFixture.admin.deleteTopic(ClusterFixture.TOPIC, callback));

    Errors error = produceBatch(false, 1);

    assertThat(error).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsSendToDeletedTopic(boolean isIdempotent) {
    assertThat(produceBatch(isIdempotent, 0)).isEqualTo(Errors.NONE);
    deleteTopic();
    assertThat(produceBatch(isIdempotent, 1)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  @ParameterizedTest
  @CsvSource({"false, 3", "true, 3", "false, 8", "true, 20"})
  void storesBatchOfIsolatedLeaderOnceItReturns(boolean isIdempotent, int isolationSeconds) {
    produceToOtherShard(isIdempotent);
    assertThat(produceBatch(isIdempotent, 0)).isEqualTo(Errors.NONE);
    isolateLeader();
    sendBatch(isIdempotent, 1);
    fixture.runSeconds(isolationSeconds);
    fixture.simulator.getNetwork().healPartitions();
    assertThat(awaitError()).isEqualTo(Errors.NONE);
    assertThat(readValues()).containsExactly("0", "1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesBatchThatIsForwardedToPausedLeader(boolean isIdempotent) {
    connection = topic.connectTo(listOtherBrokers().getFirst(), "");
    assertThat(produceBatch(isIdempotent, 0)).isEqualTo(Errors.NONE);
    ClusterFixture.setPaused(List.of(leader), true);
    assertThat(produceBatch(isIdempotent, 1)).isEqualTo(Errors.NONE);
    ClusterFixture.setPaused(List.of(leader), false);
    assertThat(readValues()).containsExactly("0", "1");
  }

  @Test
  void awaitsFirstLookupOfIsolatedBroker() {
    isolateLeader();
    sendBatch(false, 0);
    fixture.runSeconds(4);
    fixture.simulator.getNetwork().healPartitions();
    assertThat(awaitError()).isEqualTo(Errors.NONE);
    assertThat(readValues()).containsExactly("0");
  }

  @Test
  void refusesBatchAtLeaderThatStaysIsolated() {
    assertThat(produceBatch(false, 0)).isEqualTo(Errors.NONE);
    isolateLeader();
    sendBatch(false, 1);
    fixture.simulator.runUntil(connection::hasResponse, CLIENT_TIMEOUT);
    assertThat(awaitError().exception()).isInstanceOf(RetriableException.class);
  }

  @Test
  void refusesIdempotentBatchAtLeaderThatStaysIsolatedAndStoresRetry() {
    assertThat(produceBatch(true, 0)).isEqualTo(Errors.NONE);
    isolateLeader();
    sendBatch(true, 1);
    fixture.simulator.runUntil(connection::hasResponse, CLIENT_TIMEOUT);
    assertThat(awaitError().exception()).isInstanceOf(RetriableException.class);
    sendBatch(true, 1);
    fixture.simulator.getNetwork().healPartitions();
    assertThat(awaitError()).isEqualTo(Errors.NONE);
    assertThat(readValues()).containsExactly("0", "1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delaysOtherTopicsOnlyBrieflyInShardOutage(boolean isIdempotent) {
    startShardOutage(isIdempotent);
    sendBatch(isIdempotent, 0);
    fixture.simulator.runUntil(connection::hasResponse, Duration.ofMillis(1700));
    assertThat(awaitError()).isNotEqualTo(Errors.NONE);
  }

  @Test
  void storesIdempotentRetryAfterShortShardOutage() {
    startShardOutage(true);

    assertThat(produceBatch(true, 0).exception()).isInstanceOf(RetriableException.class);
    ClusterFixture.setPaused(fixture.cluster.getBrokers(), false);
    fixture.runSeconds(5);

    assertThat(produceBatch(true, 0)).isEqualTo(Errors.NONE);
    assertThat(readValues()).containsExactly("0");
  }

  private static ClusterFixture createFixture() {
    var fixture = new ClusterFixture(9, SHARD_COUNT, settings -> settings);
    fixture.createTopic(ClusterFixture.TOPIC);
    return fixture;
  }

  /** Returns a batch with the header fields of KafkaJS, whose value is {@code sequence}. */
  private static MemoryRecords createBatch(boolean isIdempotent, int sequence) {
    var record = new SimpleRecord(1, String.valueOf(sequence).getBytes(UTF_8));
    return KafkaTopicProbe.createKafkaJsBatch(
        isIdempotent ? 1 : -1, isIdempotent ? sequence : 0, record);
  }

  private static Errors listEndOffset(SimulatedKafkaClient client) {
    var partition = new ListOffsetsPartition().setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
    var request = new ListOffsetsRequestData().setReplicaId(-1);
    request
        .topics()
        .add(
            new ListOffsetsTopic().setName(ClusterFixture.TOPIC).setPartitions(List.of(partition)));
    var response = (ListOffsetsResponseData) client.callApi(request, 6);
    return Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }

  /** Connects to a broker that reaches the shard of another topic, but not that of the topic. */
  private void startShardOutage(boolean isIdempotent) {
    List<Integer> voterIds = fixture.getShard(getShardId(ClusterFixture.TOPIC)).getVoterIdsList();
    List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
    SimulatedBroker survivor =
        brokers.stream()
            .filter(broker -> !voterIds.contains(broker.getId()))
            .findFirst()
            .orElseThrow();
    connection = topic.connectTo(survivor, "");
    List<Integer> otherVoterIds =
        fixture.getShard(produceToOtherShard(isIdempotent)).getVoterIdsList();
    List<SimulatedBroker> pausedVoters =
        brokers.stream()
            .filter(broker -> voterIds.contains(broker.getId()))
            .sorted(Comparator.comparing(broker -> otherVoterIds.contains(broker.getId())))
            .limit(voterIds.size() / 2 + 1)
            .toList();
    ClusterFixture.setPaused(pausedVoters, true);
    fixture.runSeconds(5);
  }

  /** Returns the id of the shard that owns the new topic. */
  private int produceToOtherShard(boolean isIdempotent) {
    String name =
        IntStream.range(0, 100)
            .mapToObj(index -> "other-" + index)
            .filter(other -> getShardId(other) != getShardId(ClusterFixture.TOPIC))
            .findFirst()
            .orElseThrow();
    fixture.createTopic(name);
    connection.sendRequest(
        new KafkaTopicProbe(fixture, name).createRequest(-1, createBatch(isIdempotent, 0)),
        KAFKAJS_VERSION);
    assertThat(awaitError()).isEqualTo(Errors.NONE);
    return getShardId(name);
  }

  private int getShardId(String name) {
    return fixture.cluster.getShardMap().getShardId(TopicNames.hashName(name));
  }

  private List<SimulatedBroker> listOtherBrokers() {
    return fixture.cluster.getBrokers().stream().filter(broker -> !broker.equals(leader)).toList();
  }

  private void isolateLeader() {
    for (SimulatedBroker broker : listOtherBrokers()) {
      fixture.blockLink(leader, broker);
      fixture.blockLink(broker, leader);
    }
  }

  private void deleteTopic() {
    fixture.<Empty>requireSuccess(
        callback -> fixture.admin.deleteTopic(ClusterFixture.TOPIC, callback));
  }

  private void recreateTopic() {
    deleteTopic();
    fixture.createTopic(ClusterFixture.TOPIC);
  }

  private void sendBatch(boolean isIdempotent, int sequence) {
    connection.sendRequest(
        topic.createRequest(-1, createBatch(isIdempotent, sequence)), KAFKAJS_VERSION);
  }

  private Errors produceBatch(boolean isIdempotent, int sequence) {
    sendBatch(isIdempotent, sequence);
    return awaitError();
  }

  private Errors awaitError() {
    return Errors.forCode(KafkaTopicProbe.awaitResult(connection).errorCode());
  }

  private List<String> readValues() {
    topic.startReading();
    fixture.runSeconds(10);
    return topic.storedValues;
  }
}
