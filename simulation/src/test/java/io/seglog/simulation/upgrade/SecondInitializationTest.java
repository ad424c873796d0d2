package io.seglog.simulation.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientContext;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.membership.Member;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.StorageIdentity;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.storage.StorageSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deployment script adds three brokers and repeats `cluster init` while they are partitioned. */
class SecondInitializationTest {
  private static final int TOPIC_COUNT = 20;
  private static final int SHARD_COUNT = 4;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsAcknowledgedRecordsOfFirstCluster(long seed) {
    verifySecondInitialization(seed, (_, _) -> {});
  }

  @Test
  void keepsAcknowledgedRecordsIfNeitherClusterHasId() {
    verifySecondInitialization(1, (_, brokers) -> restartWithoutIds(brokers));
  }

  @Test
  void keepsAcknowledgedRecordsIfOnlyOneClusterHasGotIdInUpgrade() {
    verifySecondInitialization(
        1,
        (simulator, brokers) -> {
          restartWithoutIds(brokers.subList(0, 3));
          simulator.runFor(Duration.ofSeconds(30));
          assertThat(getInitializationId(brokers.getFirst())).isNegative();
          restartWithoutIds(brokers.subList(3, 6));
        });
  }

  /**
   * The clusters know each other's data directories, so only the stored plans tell the clusters
   * apart.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void separatesClustersWithoutIdsThatListEachOtherAsMembers(long seed) {
    var simulator = new Simulator(seed);
    SimulatedCluster cluster = createCluster(simulator);
    List<SimulatedBroker> firstBrokers = Stream.generate(cluster::addBroker).limit(3).toList();
    cluster.addBroker();
    cluster.addBroker();
    simulator.runFor(Duration.ofSeconds(10));
    // An initialization needs a majority of the known brokers: 3 of 5, and 4 of 7.
    cluster.addBroker();
    cluster.addBroker();
    List<SimulatedBroker> brokers = cluster.getBrokers();
    ClientContext client = cluster.addClient(Duration.ofSeconds(30));
    var admin = new AdminCore(client);
    String clientHost = cluster.getMachines().getLast().getHostName();
    var secondAdmin = new AdminCore(cluster.addClient(Duration.ofSeconds(30)));
    separateBrokers(cluster, firstBrokers, brokers.subList(3, 7), clientHost);
    initializeCluster(simulator, admin);
    initializeCluster(simulator, secondAdmin);
    appendRecordToEachTopic(simulator, client, admin);

    simulator.getNetwork().healPartitions();
    restartWithoutIds(brokers);
    simulator.runFor(Duration.ofMinutes(70));

    long firstId = getInitializationId(brokers.getFirst());
    long secondId = getInitializationId(brokers.getLast());
    assertThat(firstId).isNegative().isNotEqualTo(secondId);
    assertThat(brokers)
        .map(SecondInitializationTest::getInitializationId)
        .containsExactly(firstId, firstId, firstId, secondId, secondId, secondId, secondId);
    assertThat(countReplicas(firstBrokers)).isEqualTo(3 * TOPIC_COUNT);
  }

  @ParameterizedTest(name = "stoppedMemberCount={0}")
  @ValueSource(ints = {0, 1})
  void admitsNewBrokerOnceClusterHasId(int stoppedMemberCount) throws IOException {
    var fixture = new ClusterFixture(3, UnaryOperator.identity());
    if (stoppedMemberCount > 0) {
      fixture.addStoppedMember(99);
      fixture.runSeconds(10);
    }
    restartWithoutIds(fixture.cluster.getBrokers());

    SimulatedBroker newBroker = fixture.cluster.addBroker();
    fixture.runSeconds(20);

    assertThat(newBroker.isReady()).isTrue();
    assertThat(getInitializationId(newBroker)).isNegative();
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      assertThat(broker.findMembership().orElseThrow().listMembers())
          .hasSize(4 + stoppedMemberCount)
          .filteredOn(Member::acceptsSegments)
          .hasSize(4);
    }
  }

  private static SimulatedCluster createCluster(Simulator simulator) {
    Settings settings =
        Settings.DEFAULTS
            .withValue(StorageSettings.CACHE_BYTES, "256KiB")
            .withValue(StorageSettings.FILE_BYTES, "128KiB")
            .withValue(StorageSettings.RESERVED_BYTES, "8MiB");
    return new SimulatedCluster(simulator, new ClusterProfile(6, 3, 2, SHARD_COUNT, settings));
  }

  /** The newest client reaches only {@code second}, and {@code firstClients} only {@code first}. */
  private static void separateBrokers(
      SimulatedCluster cluster,
      List<SimulatedBroker> first,
      List<SimulatedBroker> second,
      String... firstClients) {
    cluster
        .getSimulator()
        .getNetwork()
        .partitionHosts(
            listHosts(first, firstClients),
            listHosts(second, cluster.getMachines().getLast().getHostName()));
  }

  private static List<String> listHosts(List<SimulatedBroker> brokers, String... clientHosts) {
    return Stream.concat(
            brokers.stream().map(broker -> broker.getMachine().getHostName()),
            Stream.of(clientHosts))
        .toList();
  }

  private static void restartWithoutIds(List<SimulatedBroker> brokers) {
    brokers.forEach(broker ->
        EarlierDirectories.downgradeIdentity(
            broker, StorageIdentity.Builder::clearInitializationId));
    brokers.forEach(SimulatedBroker::startIfStopped);
  }

  private static void verifySecondInitialization(
      long seed, BiConsumer<Simulator, List<SimulatedBroker>> beforeHealing) {
    var simulator = new Simulator(seed);
    SimulatedCluster cluster = createCluster(simulator);
    List<SimulatedBroker> oldBrokers = Stream.generate(cluster::addBroker).limit(3).toList();
    ClientContext client = cluster.addClient(Duration.ofSeconds(30));
    var admin = new AdminCore(client);
    initializeCluster(simulator, admin);
    appendRecordToEachTopic(simulator, client, admin);
    assertThat(countReplicas(oldBrokers)).isEqualTo(3 * TOPIC_COUNT);

    List<SimulatedBroker> newBrokers = Stream.generate(cluster::addBroker).limit(3).toList();
    var newAdmin = new AdminCore(cluster.addClient(Duration.ofSeconds(30)));
    separateBrokers(cluster, oldBrokers, newBrokers);
    initializeCluster(simulator, newAdmin);
    simulator.runFor(Duration.ofSeconds(10));
    long firstId = getInitializationId(oldBrokers.getFirst());
    beforeHealing.accept(simulator, cluster.getBrokers());
    simulator.getNetwork().healPartitions();
    simulator.runFor(Duration.ofMinutes(70));

    assertThat(countReplicas(cluster.getBrokers()))
        .as("stored replicas; replicas_deleted=%d", cluster.sumCounters().get("replicas_deleted"))
        .isGreaterThanOrEqualTo(3 * TOPIC_COUNT);
    assertThat(cluster.sumCounters().get("initialization_mismatches")).isPositive();
    assertThat(oldBrokers)
        .allMatch(broker -> broker.findMembership().orElseThrow().listMembers().size() == 3);

    // A client keeps the id that it met first, so one that outlived the removal of ids is unusable.
    AdminCore firstAdmin =
        getInitializationId(oldBrokers.getFirst()) == firstId
            ? admin
            : connectWhileStopped(cluster, newBrokers);

    // Only brokers of the second initialization remain, and they do not know the topic.
    oldBrokers.forEach(broker -> broker.getMachine().killProcess());
    Result<TopicInfo> lookup =
        simulator.awaitResult(callback -> firstAdmin.lookupTopic("topic-0", callback));
    assertThat(Failures.isRetryable(lookup.getFailure())).as("%s", lookup).isTrue();
    oldBrokers.forEach(SimulatedBroker::startIfStopped);
    assertThat(
            simulator.<Result<TopicInfo>>awaitResult(
                callback -> firstAdmin.lookupTopic("topic-0", callback)))
        .matches(Result::isSuccess);
  }

  private static AdminCore connectWhileStopped(
      SimulatedCluster cluster, List<SimulatedBroker> stoppedBrokers) {
    stoppedBrokers.forEach(broker -> broker.getMachine().killProcess());
    var admin = new AdminCore(cluster.addClient(Duration.ofSeconds(30)));
    Result<TopicInfo> lookup =
        cluster.getSimulator().awaitResult(callback -> admin.lookupTopic("topic-0", callback));
    assertThat(lookup).matches(Result::isSuccess);
    stoppedBrokers.forEach(SimulatedBroker::startIfStopped);
    cluster.getSimulator().runFor(Duration.ofSeconds(10));
    return admin;
  }

  @Test
  void assignsOneIdToDirectoriesOfFirstRelease() {
    var fixture = new ClusterFixture(6, UnaryOperator.identity());
    fixture.appendRecords(20);
    List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
    restartWithoutIds(brokers);
    fixture.runSeconds(20);
    long assignedId = getInitializationId(brokers.getLast());
    brokers.forEach(SimulatedBroker::restartProcess);
    fixture.waitUntil(() -> brokers.stream().allMatch(SimulatedBroker::isReady));
    Map<Long, Long> readIds = new TreeMap<>();
    ClusterFixture.startConsumer(
        fixture.cluster.addClient(Duration.ofSeconds(30)),
        ClusterFixture.TOPIC,
        ConsumerConfig.DEFAULT,
        readIds);
    fixture.runSeconds(10);

    assertThat(assignedId).isNegative();
    assertThat(brokers).allMatch(broker -> getInitializationId(broker) == assignedId);
    assertThat(readIds).isEqualTo(fixture.getRecordIds(ClusterFixture.TOPIC));
  }

  private static long getInitializationId(SimulatedBroker broker) {
    return broker.findInstance().orElseThrow().context().initialization().getId();
  }

  private static void initializeCluster(Simulator simulator, AdminCore admin) {
    simulator.runFor(Duration.ofSeconds(30));
    Result<Empty> result =
        simulator.awaitResult(callback -> admin.initializeCluster(SHARD_COUNT, 3, callback));
    assertThat(result).matches(Result::isSuccess);
    simulator.runFor(Duration.ofSeconds(5));
  }

  private static void appendRecordToEachTopic(
      Simulator simulator, ClientContext client, AdminCore admin) {
    var producer = new ProducerCore(client, ProducerConfig.DEFAULT);
    List<Long> offsets = new ArrayList<>();
    for (int index = 0; index < TOPIC_COUNT; index++) {
      String name = "topic-" + index;
      Result<TopicInfo> topic =
          simulator.awaitResult(callback -> admin.createTopic(name, 1, Map.of(), callback));
      assertThat(topic).matches(Result::isSuccess);
      producer.send(
          ProducerRecord.of(name, new byte[100]),
          new SendCallback() {
            @Override
            public void onAcknowledged(RangeId rangeId, long offset) {
              offsets.add(offset);
            }

            @Override
            public void onFailed(Failure failure) {
              throw new AssertionError("append to topic=" + name + " failed with " + failure);
            }
          });
    }
    simulator.runUntil(() -> offsets.size() == TOPIC_COUNT, Duration.ofMinutes(1));
    simulator.runFor(Duration.ofSeconds(1));
  }

  private static long countReplicas(List<SimulatedBroker> brokers) {
    return brokers.stream()
        .mapToLong(broker -> ClusterFixture.getMetric(broker, "storage_segments"))
        .sum();
  }
}
