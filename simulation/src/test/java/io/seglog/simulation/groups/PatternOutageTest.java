package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A topic that a listing has without partitions leaves a Java consumer's pattern. Kafka Streams
 * then commits it during the revocation, where every final error stops the job.
 */
class PatternOutageTest {
  private final GroupCluster cluster =
      new GroupCluster(Long.getLong("simulation.seed", 1), 15, "64MiB");
  private final List<Integer> voterIds;
  private final String topic;
  private final ClassicMember member;

  PatternOutageTest() {
    List<ShardInfo> shards = cluster.getControlLoop().membership().getShardMap().listShards();
    int coordinatorId = cluster.getCoordinator().getId();
    var input =
        IntStream.range(0, 100)
            .mapToObj(index -> cluster.createTopic("input-" + index, 1))
            .filter(
                info -> !shards.get(info.getShardId()).getVoterIdsList().contains(coordinatorId))
            .findFirst()
            .orElseThrow();
    topic = input.getName();
    voterIds = shards.get(input.getShardId()).getVoterIdsList();
    member = new ClassicMember(cluster, JAVA, topic);
    member.protocolName = "stream";
    assertThat(member.takeRanges(topic, 1)).hasSize(1);
    assertThat(member.commitOffset(topic, 0)).isEqualTo(Errors.NONE);
    assertThat(isTopicListedWithPartitions()).isTrue();
  }

  @Test
  void keepsTopicInPatternWhileOneReplicaAnswers() {
    killBrokers(voterIds.subList(1, voterIds.size()));

    assertThat(isTopicListedWithPartitions()).isTrue();
  }

  /** kafka-python and aiokafka send no name. Their admin clients forbid the creation of topics. */
  @ParameterizedTest
  @CsvSource({
    "librdkafka, 4, false, 1",
    "librdkafka, 4, true, 0",
    "'', 1, true, 1",
    "'', 7, true, 1",
    "'', 7, false, 0"
  })
  void listsPartitionsForConsumersOfOtherLibraries(
      String library, int version, boolean allowsCreation, int expectedCount) {
    killBrokers(voterIds.subList(1, voterIds.size()));
    var request =
        new MetadataRequestData().setTopics(null).setAllowAutoTopicCreation(allowsCreation);

    assertThat(countPartitions(cluster.connectKafkaClient(library).callApi(request, version)))
        .isEqualTo(expectedCount);
  }

  /** Only a disconnect makes a consumer that has dropped the topic refresh its metadata early. */
  @Test
  void closesConnectionWithIncompleteListingWhenShardReturns() {
    killBrokers(voterIds);
    SimulatedKafkaClient consumer = cluster.connectKafkaClient(JAVA);
    SimulatedKafkaClient admin = cluster.connectKafkaClient(JAVA);
    admin.setClientId("adminclient-1");
    consumer.callApi(new MetadataRequestData().setTopics(null), 12);
    admin.callApi(new MetadataRequestData().setTopics(null), 12);
    cluster.simulator.runFor(Duration.ofSeconds(20));
    assertThat(isConnected(consumer)).isTrue();

    voterIds.forEach(id -> cluster.brokers.findBroker(id).orElseThrow().restartProcess());
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(isConnected(consumer)).isFalse();
    assertThat(isConnected(admin)).isTrue();
    assertThat(isTopicListedWithPartitions()).isTrue();
  }

  /** After a disconnect, it would repeat a pending creation and get TOPIC_ALREADY_EXISTS. */
  @Test
  void keepsConnectionOfAdminClientWithCustomIdWhenShardReturns() {
    killBrokers(voterIds);
    SimulatedKafkaClient admin = cluster.connectKafkaClient(JAVA);
    admin.setClientId("pipeline-1");
    admin.callApi(new MetadataRequestData().setTopics(null), 12);
    admin.callApi(new CreateTopicsRequestData(), 7);

    voterIds.forEach(id -> cluster.brokers.findBroker(id).orElseThrow().restartProcess());
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(isConnected(admin)).isTrue();
  }

  /** The group's coordinator knows the topic. */
  @Test
  void keepsTopicInPatternIfNoReplicaAnswers() {
    killBrokers(voterIds);
    boolean isListed = isTopicListedWithPartitions();

    assertAll(() -> assertThat(isListed).isTrue());
  }

  /** A Java leader rebalances if a named topic loses its partitions. */
  @Test
  void keepsPartitionsOfNamedTopicIfNoReplicaAnswers() {
    killBrokers(voterIds);

    for (SimulatedBroker broker : cluster.brokers.getBrokers()) {
      if (broker.isReady()) {
        assertThat(countNamedPartitions(broker)).contains(1);
      }
    }
  }

  /** The restarted voter has no leader to tell it which entries are committed. */
  @Test
  void keepsPartitionsIfOnlyReplicaHasRestarted() {
    member.leaveGroup();
    cluster.simulator.runFor(Duration.ofSeconds(130)); // No coordinator knows the topic any more.
    killBrokers(voterIds);
    SimulatedBroker voter = cluster.brokers.findBroker(voterIds.getFirst()).orElseThrow();
    voter.restartProcess();
    cluster.simulator.runFor(Duration.ofSeconds(30));

    assertThat(countNamedPartitions(voter)).contains(1);
    assertThat(isTopicListedWithPartitions()).isTrue();
  }

  /** Without a response, the client keeps the partitions that it knows. */
  @Test
  void removesNoPartitionWhileClusterStartsWithoutVotersOfTopic() {
    killBrokers(cluster.brokers.getBrokers().stream().map(SimulatedBroker::getId).toList());
    List<SimulatedBroker> others =
        cluster.brokers.getBrokers().stream()
            .filter(broker -> !voterIds.contains(broker.getId()))
            .toList();
    others.forEach(SimulatedBroker::restartProcess);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    List<SimulatedBroker> readyBrokers = others.stream().filter(SimulatedBroker::isReady).toList();

    assertThat(countNamedPartitions(readyBrokers.getFirst())).isNotEqualTo(Optional.of(0));
    SimulatedKafkaClient client = cluster.connectKafkaClient(readyBrokers.getLast(), JAVA);
    client.sendRequest(new MetadataRequestData().setTopics(null), 12);
    assertThat(client.awaitResponse().map(this::countPartitions)).isNotEqualTo(Optional.of(0));
  }

  /** The coordinator evaluates this pattern, and its listings lack the topic's shard. */
  @Test
  void leavesUncommittedRangeWithKip848PatternMemberInLongOutage() {
    member.leaveGroup();
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(topic, callback));
    cluster.createTopic(topic, 1);
    cluster.appendRecords(topic, 0, 1);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    var heartbeat = GroupRequests.createJoin().setSubscribedTopicRegex(topic);
    int rangeCount = 0;
    for (int second = 0; second < 180; second++) {
      var response = (ConsumerGroupHeartbeatResponseData) client.callApi(heartbeat, 1);
      assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
      heartbeat.setMemberEpoch(response.memberEpoch()).setTopicPartitions(null);
      if (response.assignment() != null) {
        rangeCount = response.assignment().topicPartitions().size();
      }
      if (second == 30) {
        client.callApi(GroupRequests.createOffsetFetch(topic), 5);
        voterIds.forEach(
            id -> cluster.brokers.findBroker(id).orElseThrow().getMachine().killProcess());
      }
      if (second >= 30) {
        assertThat(rangeCount).as("ranges at second=%d", second).isOne();
      }
      cluster.simulator.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void causesNoFatalStreamsRevocationIfNoReplicaAnswers() {
    killBrokers(voterIds);

    if (!isTopicListedWithPartitions()) {
      Errors error = member.commitOffset(topic, 1);
      assertAll(() ->
          assertThat(error)
              .matches(
                  code -> code == Errors.NONE || code.exception() instanceof RetriableException,
                  "NONE or retriable"));
    }
  }

  @Test
  void keepsTopicInPatternIfCoordinatorFailsWithAllReplicas() {
    var failedIds = new ArrayList<>(voterIds);
    failedIds.add(cluster.getCoordinator().getId());
    killBrokers(failedIds);
    assertThat(isTopicListedWithPartitions()).isTrue();

    new ClassicMember(cluster, JAVA, topic).sendHeartbeat();
    cluster.simulator.runFor(Duration.ofSeconds(5));

    assertThat(isTopicListedWithPartitions())
        .as("after the successor has loaded the group")
        .isTrue();
  }

  /** No broker knows yet that the coordinator is dead. */
  @Test
  void keepsTopicInPatternRightAfterCoordinatorFails() {
    killBrokers(voterIds);
    SimulatedBroker coordinator = cluster.getCoordinator();
    SimulatedBroker other =
        cluster.brokers.getBrokers().stream()
            .filter(broker -> broker.isReady() && !broker.equals(coordinator))
            .findFirst()
            .orElseThrow();
    coordinator.getMachine().killProcess();

    assertThat(isTopicListedWithPartitions(cluster.connectKafkaClient(other, JAVA))).isTrue();
  }

  /** A consumer's listing includes the topics of groups, so the successor must have loaded its. */
  @Test
  void omitsDeletedTopicOfRestoredGroupIfNoReplicaAnswers() {
    deleteTopicAfterCoordinatorFailure();
    cluster.simulator.runFor(Duration.ofSeconds(5)); // A group looks its topics up this often.
    killBrokers(voterIds);

    assertThat(isTopicListedWithPartitions()).isFalse();
  }

  @Test
  void omitsDeletedTopicOfRestoredGroupIfReplicaListsNoTopics() {
    deleteTopicAfterCoordinatorFailure();
    killBrokers(voterIds.subList(1, voterIds.size()));

    assertThat(isTopicListedWithPartitions()).isFalse();
  }

  @Test
  void omitsDeletedTopicOfRestoredGroupForAdminClient() {
    deleteTopicAfterCoordinatorFailure();
    killBrokers(voterIds);
    SimulatedKafkaClient client = cluster.connectKafkaClient(JAVA);
    client.callApi(new MetadataRequestData().setTopics(null), 12);
    cluster.simulator.runFor(Duration.ofSeconds(5));
    client.setClientId("adminclient-1");

    var listing =
        (MetadataResponseData) client.callApi(new MetadataRequestData().setTopics(null), 12);

    assertThat(listing.topics().find(topic)).isNull();
  }

  private void deleteTopicAfterCoordinatorFailure() {
    cluster.simulator.runFor(Duration.ofSeconds(3));
    killBrokers(List.of(cluster.getCoordinator().getId()));
    var request = new DeleteTopicsRequestData().setTopicNames(List.of(topic)).setTimeoutMs(30_000);
    cluster.connectKafkaClient(JAVA).callApi(request, 5);
    assertThat(isTopicListedWithPartitions()).isFalse();
    cluster.simulator.runFor(Duration.ofSeconds(3));
  }

  /** Returns nothing if the broker closes the connection. */
  private Optional<Integer> countNamedPartitions(SimulatedBroker broker) {
    SimulatedKafkaClient client = cluster.connectKafkaClient(broker, JAVA);
    client.sendRequest(
        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(topic))),
        12);
    return client.awaitResponse().map(this::countPartitions);
  }

  private int countPartitions(ApiMessage response) {
    return ((MetadataResponseData) response)
        .topics().stream()
            .filter(entry -> entry.name().equals(topic))
            .mapToInt(entry -> entry.partitions().size())
            .sum();
  }

  private static boolean isConnected(SimulatedKafkaClient client) {
    client.sendRequest(new MetadataRequestData(), 12);
    return client.awaitResponse().isPresent();
  }

  private void killBrokers(List<Integer> brokerIds) {
    brokerIds.forEach(
        id -> cluster.brokers.findBroker(id).orElseThrow().getMachine().killProcess());
    cluster.simulator.runFor(Duration.ofSeconds(20));
  }

  private boolean isTopicListedWithPartitions() {
    return isTopicListedWithPartitions(cluster.connectKafkaClient(JAVA));
  }

  private boolean isTopicListedWithPartitions(SimulatedKafkaClient client) {
    var listing =
        (MetadataResponseData) client.callApi(new MetadataRequestData().setTopics(null), 12);
    return listing.topics().stream()
        .anyMatch(entry -> entry.name().equals(topic) && !entry.partitions().isEmpty());
  }
}
