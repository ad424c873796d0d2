package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.TopicNames;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a broker that is cut off from its peers tells the Kafka clients that still reach it. */
class IsolatedBrokerClientsTest {
  private static final String TOPIC = "clicks";

  private final GroupCluster cluster = new GroupCluster(1, 5, "64MiB");
  private final SimulatedBroker coordinator = cluster.getCoordinator();

  /** Java's admin client sends each topic change to the controller. */
  @Test
  void namesAnotherBrokerAsController() {
    requestMetadataInIsolation()
        .ifPresent(
            response -> assertThat(response.controllerId()).isNotEqualTo(coordinator.getId()));
  }

  @Test
  void closesConnectionOfTopicChange() {
    isolateCoordinator();
    cluster.simulator.runFor(Duration.ofSeconds(5));
    SimulatedKafkaClient client = cluster.connectKafkaClient(coordinator, JAVA);

    client.sendRequest(new CreateTopicsRequestData(), 7);

    assertThat(client.awaitResponse()).isEmpty();
  }

  @Test
  void startsNoRebalanceBeforeDetectingIsolation() {
    cluster.createTopic(TOPIC, 1);
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    member.commitOffset(TOPIC, 0);
    cluster.simulator.runFor(Duration.ofSeconds(6));

    isolateCoordinator();
    member.commitOffset(TOPIC, 0);

    for (int count = 0; count < 40; count++) {
      assertThat(member.sendHeartbeat()).isIn(Errors.NONE, Errors.NOT_COORDINATOR);
      cluster.simulator.runFor(Duration.ofMillis(500));
    }
  }

  @Test
  void namesBrokerOfMajorityInMinorityWithShardQuorum() {
    List<Integer> minorityIds = isolateQuorumOfFirstShard();
    SimulatedKafkaClient client = connectRedirectedClient(minorityIds.getFirst());

    assertThat(fetchControllerId(client)).isNotIn(minorityIds);
  }

  /** The majority may be down, and the client asks again after a failed connection attempt. */
  @Test
  void namesItselfInMinorityIfClientRepeatsRequest() {
    int brokerId = isolateQuorumOfFirstShard().getFirst();
    SimulatedKafkaClient client = connectRedirectedClient(brokerId);
    fetchControllerId(client);

    assertThat(fetchControllerId(client)).isEqualTo(brokerId);
  }

  /** A client of healthy shards must not wait for connections to hosts that are gone. */
  @Test
  void namesItselfInMinorityIfNoChangeWasRefused() {
    int brokerId = isolateQuorumOfFirstShard().getFirst();

    assertThat(fetchControllerId(connectJavaClient(brokerId))).isEqualTo(brokerId);
  }

  @Test
  void redirectsInMinorityOnlyForTopicOfUnreachableShard() {
    List<Integer> minorityIds = isolateQuorumOfFirstShard();
    var outcomes = new HashSet<Boolean>();
    for (int index = 0; index < 40; index++) {
      String name = "topic-" + index;
      Errors error = createTopic(connectJavaClient(minorityIds.getFirst()), name);

      boolean hasQuorum = areVotersOfTopic(minorityIds, name);
      assertThat(error).as(name).isEqualTo(hasQuorum ? Errors.NONE : Errors.NOT_CONTROLLER);
      outcomes.add(hasQuorum);
    }
    assertThat(outcomes).hasSize(2);
  }

  private SimulatedKafkaClient connectRedirectedClient(int brokerId) {
    SimulatedKafkaClient client = connectJavaClient(brokerId);
    assertThat(IntStream.range(0, 40).mapToObj(index -> createTopic(client, "topic-" + index)))
        .contains(Errors.NOT_CONTROLLER);
    return client;
  }

  private static Errors createTopic(SimulatedKafkaClient client, String name) {
    var request = new CreateTopicsRequestData();
    request
        .topics()
        .add(
            new CreatableTopic()
                .setName(name)
                .setNumPartitions(1)
                .setReplicationFactor((short) -1));
    var response = (CreateTopicsResponseData) client.callApi(request, 7);
    return Errors.forCode(response.topics().find(name).errorCode());
  }

  private static int fetchControllerId(SimulatedKafkaClient client) {
    return ((MetadataResponseData) client.callApi(new MetadataRequestData(), 12)).controllerId();
  }

  /** After {@code NOT_COORDINATOR}, a member could continue at the majority's coordinator. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void releasesGroupInMinorityWithQuorumOfOtherShard() {
    var shardMap = cluster.getControlLoop().membership().getShardMap();
    int peerId =
        shardMap.listShards().stream()
            .filter(shard -> shard.getVoterIdsList().contains(coordinator.getId()))
            .flatMap(shard -> shard.getVoterIdsList().stream())
            .filter(id -> id != coordinator.getId())
            .findFirst()
            .orElseThrow();
    List<Integer> minorityIds = List.of(coordinator.getId(), peerId);
    String topic =
        IntStream.range(0, 40)
            .mapToObj(index -> "topic-" + index)
            .filter(name -> !areVotersOfTopic(minorityIds, name))
            .findFirst()
            .orElseThrow();
    cluster.createTopic(topic, 1);
    var member = new ClassicMember(cluster, JAVA, topic);
    member.takeRanges(topic, 1);

    isolateBrokers(minorityIds);
    cluster.simulator.runFor(Duration.ofSeconds(40));

    assertThat(member.commitOffset(topic, 0)).isIn(Errors.NONE, Errors.NOT_COORDINATOR);
  }

  /** The minority would name a gateway that reaches only some of the client's leaders. */
  @Test
  void disconnectsGatewayClientOfMinorityThatAsksAgain() {
    List<String> names = IntStream.range(0, 12).mapToObj(index -> "topic-" + index).toList();
    names.forEach(name -> cluster.createTopic(name, 1));
    SimulatedBroker broker =
        cluster.brokers.findBroker(isolateQuorumOfFirstShard().getFirst()).orElseThrow();
    SimulatedKafkaClient client = cluster.connectKafkaClient(broker, SimulatedKafkaClient.UNNAMED);
    var request =
        new MetadataRequestData()
            .setAllowAutoTopicCreation(false)
            .setTopics(
                names.stream()
                    .map(name -> new MetadataRequestData.MetadataRequestTopic().setName(name))
                    .toList());
    assertThat(((MetadataResponseData) client.callApi(request, 6)).topics())
        .extracting(topic -> Errors.forCode(topic.errorCode()))
        .contains(Errors.NONE, Errors.LEADER_NOT_AVAILABLE);

    client.sendRequest(request, 6);

    assertThat(client.awaitResponse()).isEmpty();
  }

  private boolean areVotersOfTopic(List<Integer> brokerIds, String topic) {
    return cluster
        .getControlLoop()
        .membership()
        .getShardMap()
        .findShardByHash(TopicNames.hashName(topic))
        .getVoterIdsList()
        .containsAll(brokerIds);
  }

  private SimulatedKafkaClient connectJavaClient(int brokerId) {
    return cluster.connectKafkaClient(cluster.brokers.findBroker(brokerId).orElseThrow(), JAVA);
  }

  /** Returns the ids of the isolated brokers. */
  private List<Integer> isolateQuorumOfFirstShard() {
    List<Integer> minorityIds =
        cluster
            .getControlLoop()
            .membership()
            .getShardMap()
            .listShards()
            .getFirst()
            .getVoterIdsList()
            .subList(0, 2);
    isolateBrokers(minorityIds);
    cluster.simulator.runFor(Duration.ofSeconds(40));
    return minorityIds;
  }

  /** Returns no response if the broker closes the connection. */
  private Optional<MetadataResponseData> requestMetadataInIsolation() {
    cluster.createTopic(TOPIC, 1);
    isolateCoordinator();
    cluster.simulator.runFor(Duration.ofSeconds(40));
    SimulatedKafkaClient client = cluster.connectKafkaClient(coordinator, JAVA);
    client.sendRequest(new MetadataRequestData(), 12);
    return client.awaitResponse().map(MetadataResponseData.class::cast);
  }

  private void isolateCoordinator() {
    isolateBrokers(List.of(coordinator.getId()));
  }

  private void isolateBrokers(List<Integer> brokerIds) {
    cluster
        .simulator
        .getNetwork()
        .partitionHosts(
            brokerIds.stream()
                .map(id -> cluster.brokers.findBroker(id).orElseThrow().getMachine().getHostName())
                .toList(),
            cluster.brokers.getBrokers().stream()
                .filter(broker -> !brokerIds.contains(broker.getId()))
                .map(broker -> broker.getMachine().getHostName())
                .toList());
  }
}
