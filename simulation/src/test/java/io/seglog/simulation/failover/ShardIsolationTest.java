package io.seglog.simulation.failover;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.TopicRange;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.UsageReport;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** G4 when a majority of one shard's voters fail at the same moment, with all their segments. */
class ShardIsolationTest {
  private static final int TOPIC_COUNT = 60;

  private final ClusterFixture fixture =
      new ClusterFixture(
          12, 4, settings -> settings.withValue(HostingSettings.REBALANCE_INTERVAL, "1h"));

  /** The first three voters of shard 0 may hold two replicas of no range, which is a valid case. */
  @ParameterizedTest(name = "requiresDoubleLoss={0}")
  @ValueSource(booleans = {false, true})
  void rangeOfAnotherShardStallsOnlyIfItLosesItsLeaderAndFollower(boolean requiresDoubleLoss) {
    List<String> topics =
        IntStream.range(0, TOPIC_COUNT).mapToObj(index -> "topic-" + index).toList();
    topics.forEach(fixture::createTopic);
    topics.forEach(fixture::sendRecord);
    fixture.awaitAppends();
    List<Integer> pausedIds =
        requiresDoubleLoss
            ? selectMajorityWithLeaderAndFollower(topics)
            : fixture.getShard(0).getVoterIdsList().subList(0, 3);
    List<String> otherTopics = listTopicsWithQuorum(topics, pausedIds);
    List<String> unrecoverableTopics =
        otherTopics.stream().filter(topic -> losesLeaderAndFollower(topic, pausedIds)).toList();
    List<SimulatedBroker> pausedBrokers =
        pausedIds.stream().map(id -> fixture.cluster.findBroker(id).orElseThrow()).toList();

    ClusterFixture.setPaused(pausedBrokers, true);
    topics.forEach(fixture::sendRecord);
    fixture.runSeconds(5);

    assertThat(unrecoverableTopics)
        .hasSizeBetween(requiresDoubleLoss ? 1 : 0, otherTopics.size() / 2 - 1);
    assertThat(otherTopics)
        .filteredOn(topic -> fixture.getRecordIds(topic).size() < 2)
        .isEqualTo(unrecoverableTopics);

    ClusterFixture.setPaused(pausedBrokers, false);
    fixture.awaitAppends();
    assertThat(fixture.appendFailures).isEmpty();
    topics.forEach(fixture::verifyRecords);
  }

  @Test
  void retriesOfManyLookupsShareFewConnections() {
    List<Integer> pausedIds = fixture.getShard(0).getVoterIdsList().subList(0, 3);
    pauseBrokers(pausedIds);
    fixture.runSeconds(5);
    long initialCount = countClientConnections(pausedIds);
    var admin = new AdminCore(fixture.cluster.addClient(Duration.ofSeconds(5)));
    List<Result<TopicInfo>> results = new ArrayList<>();

    IntStream.range(0, 400).forEach(index -> admin.lookupTopic("absent-" + index, results::add));
    fixture.runSeconds(3);

    assertThat(results).hasSizeBetween(1, 399);
    assertThat(countClientConnections(pausedIds) - initialCount).isBetween(1L, 4L);
    fixture.runSeconds(10);
    assertThat(results).hasSize(400);
    assertThat(countClientConnections(pausedIds) - initialCount).isLessThanOrEqualTo(1);
  }

  /** The client's window holds 8,192 attempts, and each one for the dead shard takes 2 s. */
  @ParameterizedTest(name = "deadLookupCount={0}")
  @ValueSource(ints = {4000, 20_000})
  void lookupsOfDeadShardDelayNoOtherRequest(int deadLookupCount) {
    List<Integer> pausedIds = fixture.getShard(0).getVoterIdsList().subList(0, 3);
    List<String> topics =
        IntStream.range(0, 5 * deadLookupCount).mapToObj(index -> "topic-" + index).toList();
    String liveTopic = listTopicsWithQuorum(topics, pausedIds).getFirst();
    List<String> deadTopics =
        topics.stream()
            .filter(topic -> listVoterIds(topic).containsAll(pausedIds))
            .limit(deadLookupCount)
            .toList();
    fixture.createTopic(liveTopic);
    pauseBrokers(pausedIds);
    fixture.runSeconds(10);

    List<Result<TopicInfo>> results = new ArrayList<>();
    deadTopics.forEach(topic -> fixture.admin.lookupTopic(topic, results::add));

    for (int count = 0; count < 8; count++) {
      fixture.runSeconds(1);
      long startNanos = fixture.simulator.getNanoTime();
      fixture.<TopicInfo>requireSuccess(callback -> fixture.admin.lookupTopic(liveTopic, callback));
      fixture.getShard(0);
      assertThat(Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(1));
    }
    fixture.runSeconds(5);
    assertThat(results).hasSize(deadLookupCount).allMatch(Result::isFailure);
  }

  @Test
  void storageQuotaIsSetEnforcedAndFreedWhileEveryVoterOfAnotherShardIsDown() {
    List<Integer> pausedIds = fixture.getShard(0).getVoterIdsList();
    String topic =
        IntStream.range(0, TOPIC_COUNT)
            .mapToObj(index -> "team." + index)
            .filter(name -> listVoterIds(name).stream().filter(pausedIds::contains).count() < 3)
            .findFirst()
            .orElseThrow();
    pauseBrokers(pausedIds);
    fixture.runSeconds(30);
    fixture.createTopic(topic);
    fixture.sendRecord(topic);
    fixture.awaitAppends();

    fixture.<Map<String, String>>requireSuccess(callback ->
        fixture.admin.changeClusterSettings(
            ClusterSetting.Kind.STORAGE_QUOTA, Map.of("team.", "1000"), Set.of(), callback));
    fixture.runSeconds(30);
    fixture.sendRecord(topic);
    fixture.awaitAppends();
    assertThat(fixture.appendFailures)
        .extracting(Failure::getCode)
        .containsExactly(ErrorCode.STORAGE_QUOTA_EXCEEDED);
    assertThat(
            fixture
                .<UsageReport>requireSuccess(callback -> fixture.admin.getUsage("", 1, callback))
                .getMissingShardIdsList())
        .contains(0);

    fixture.<Long>requireSuccess(
        callback -> fixture.admin.trimRange(new TopicRange(topic, 0), 1, callback));
    fixture.runSeconds(5);
    fixture.sendRecord(topic);
    fixture.awaitAppends();
    assertThat(fixture.getRecordIds(topic)).hasSize(2);
  }

  @Test
  void capIsEnforcedWhileAnotherShardIsDown() {
    List<Integer> pausedIds = fixture.getShard(0).getVoterIdsList().subList(0, 3);
    List<String> topics =
        listTopicsWithQuorum(
            IntStream.range(0, TOPIC_COUNT).mapToObj(index -> "team." + index).toList(), pausedIds);
    fixture.<Map<String, String>>requireSuccess(callback ->
        fixture.admin.changeClusterSettings(
            ClusterSetting.Kind.TOPIC_CAP, Map.of("team.", "5"), Set.of(), callback));
    pauseBrokers(pausedIds);
    fixture.runSeconds(10);

    topics.subList(0, 5).forEach(fixture::createTopic);
    Result<TopicInfo> result =
        fixture.simulator.awaitResult(
            callback -> fixture.admin.createTopic(topics.get(5), 1, Map.of(), callback));

    assertThat(result.getFailure().getCode()).isEqualTo(ErrorCode.STORAGE_QUOTA_EXCEEDED);
  }

  @Test
  void describesLogDirectoryWithAnErrorAndTheTopicsOfOtherShards() {
    List<String> topics =
        IntStream.range(0, TOPIC_COUNT).mapToObj(index -> "topic-" + index).toList();
    topics.forEach(fixture::createTopic);
    topics.forEach(fixture::sendRecord);
    fixture.awaitAppends();
    List<Integer> pausedIds = fixture.getShard(0).getVoterIdsList().subList(0, 3);
    List<String> otherTopics = listTopicsWithQuorum(topics, pausedIds);
    SimulatedBroker broker =
        fixture.cluster.getBrokers().stream()
            .filter(candidate -> !pausedIds.contains(candidate.getId()))
            .max(
                Comparator.comparingInt(
                    candidate -> describeLogDirectory(candidate).topics().size()))
            .orElseThrow();
    List<String> storedTopics =
        describeLogDirectory(broker).topics().stream().map(topic -> topic.name()).toList();

    pauseBrokers(pausedIds);
    fixture.runSeconds(10);

    DescribeLogDirsResult directory = describeLogDirectory(broker);
    assertThat(directory.errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
    assertThat(directory.topics())
        .map(topic -> topic.name())
        .isSubsetOf(otherTopics)
        .containsAll(storedTopics.stream().filter(otherTopics::contains).toList());
  }

  private void pauseBrokers(List<Integer> brokerIds) {
    ClusterFixture.setPaused(
        brokerIds.stream().map(id -> fixture.cluster.findBroker(id).orElseThrow()).toList(), true);
  }

  private DescribeLogDirsResult describeLogDirectory(SimulatedBroker broker) {
    var client =
        new SimulatedKafkaClient(
            fixture.cluster, fixture.client.getEnvironment(), broker, SimulatedKafkaClient.JAVA);
    return ((DescribeLogDirsResponseData)
            client.callApi(new DescribeLogDirsRequestData().setTopics(null), 4))
        .results()
        .getFirst();
  }

  private long countClientConnections(List<Integer> pausedIds) {
    return fixture.cluster.getBrokers().stream()
        .filter(broker -> !pausedIds.contains(broker.getId()))
        .mapToLong(broker -> ClusterFixture.getMetric(broker, "client_connections"))
        .sum();
  }

  /** Returns three voters of one shard that hold two replicas of a topic of another shard. */
  private List<Integer> selectMajorityWithLeaderAndFollower(List<String> topics) {
    return IntStream.range(0, 4)
        .mapToObj(shardId -> fixture.getShard(shardId).getVoterIdsList())
        .flatMap(ids -> IntStream.range(0, 3).mapToObj(start -> ids.subList(start, start + 3)))
        .filter(ids ->
            listTopicsWithQuorum(topics, ids).stream()
                .anyMatch(topic -> losesLeaderAndFollower(topic, ids)))
        .findFirst()
        .orElseThrow();
  }

  private List<String> listTopicsWithQuorum(List<String> topics, List<Integer> pausedIds) {
    return topics.stream().filter(topic -> !listVoterIds(topic).containsAll(pausedIds)).toList();
  }

  private List<Integer> listVoterIds(String topic) {
    return requireNonNull(fixture.cluster.getShardMap().findShardByHash(TopicNames.hashName(topic)))
        .getVoterIdsList();
  }

  private boolean losesLeaderAndFollower(String topic, List<Integer> pausedIds) {
    Route route =
        fixture
            .<TopicInfo>requireSuccess(callback -> fixture.admin.lookupTopic(topic, callback))
            .getRoutes(0);
    return pausedIds.contains(route.getLeaderId())
        && route.getFollowerIdsList().stream().anyMatch(pausedIds::contains);
  }
}
