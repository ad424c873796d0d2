package io.seglog.simulation.usage;

import static io.seglog.simulation.fixture.ClusterFixture.RECORD_BYTES;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A storage quota holds while a measurement cannot reach every broker and shard. */
class QuotaOutageTest {
  private static final int QUOTA_RECORD_COUNT = 200;
  private static final int RECORDS_PER_SECOND = 4;

  private ClusterFixture fixture = createFixture();

  @ParameterizedTest(name = "restartsBrokers={0}")
  @ValueSource(booleans = {false, true})
  void countsLastKnownBytesOfDeadShardAndStopsNoOtherTeam(boolean restartsBrokers) {
    List<Integer> deadIds = fixture.getShard(0).getVoterIdsList();
    Predicate<List<Integer>> keepsQuorum = ids -> keepsQuorum(ids, deadIds, restartsBrokers);
    String deadTopic = findTopicName("team.", deadIds::equals);
    String liveTopic = findTopicName("team.", keepsQuorum);
    String smallTopic = findTopicName("small.", keepsQuorum);
    fixture.createTopic(deadTopic);
    setQuotas(Map.of("team.", QUOTA_RECORD_COUNT, "small.", 100 * QUOTA_RECORD_COUNT));
    sendRecords(deadTopic, 150);

    deadIds.forEach(id -> getBroker(id).getMachine().cutPower());
    fixture.runSeconds(30);
    if (restartsBrokers) {
      for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
        if (!deadIds.contains(broker.getId())) {
          broker.restartProcess();
          fixture.runSeconds(5);
        }
      }
    }
    List<String> topics = List.of(liveTopic, smallTopic);
    topics.forEach(fixture::createTopic);
    appendForSeconds(topics, 60);

    assertThat(fixture.getRecordIds(liveTopic).size()).isBetween(45, 50 + 5 * RECORDS_PER_SECOND);
    assertThat(fixture.getRecordIds(smallTopic)).hasSize(60 * RECORDS_PER_SECOND);
    assertThat(fixture.appendFailures).allMatch(Failures::isRetryable);
  }

  /** One team is at 110% of its quota and the other at 85%, so a half omitted or doubled shows. */
  @Test
  void keepsEachVerdictWhileShardsSplit() {
    for (int index = 0; index < 10; index++) {
      for (String topic : List.of("team." + index, "small." + index)) {
        fixture.createTopic(topic);
        sendRecords(topic, topic.startsWith("team.") ? 22 : 17);
      }
    }
    setQuotas(Map.of("team.", QUOTA_RECORD_COUNT, "small.", QUOTA_RECORD_COUNT));
    fixture.runSeconds(10);
    fixture.simulator.getNetwork().setLatency(Duration.ofMillis(20), Duration.ofMillis(40));

    for (int round = 0; round < 12; round++) {
      fixture.admin.splitShard(fixture.cluster.getShardMap().listShards().get(round), _ -> {});
      fixture.sendRecord("team.0");
      fixture.sendRecord("small.0");
      fixture.simulator.runFor(Duration.ofMillis(830));
    }
    fixture.awaitAppends();

    assertThat(fixture.cluster.getShardMap().listShards()).hasSize(16);
    assertThat(fixture.getRecordIds("team.0")).hasSize(22);
    assertThat(fixture.getRecordIds("small.0")).hasSize(17 + 12);
  }

  @Test
  void countsSegmentWhoseSealAwaitsDeadShard() {
    List<Integer> deadIds = fixture.getShard(0).getVoterIdsList();
    String liveTopic = findTopicNameWithQuorum(deadIds);
    List<String> deadTopics =
        IntStream.range(0, 12)
            .mapToObj(index -> findTopicName("team." + index + ".", deadIds::equals))
            .toList();
    deadTopics.forEach(fixture::createTopic);
    setQuotas(Map.of("team.", QUOTA_RECORD_COUNT));
    deadTopics.forEach(topic -> sendRecords(topic, 14));
    deadIds.forEach(id -> getBroker(id).getMachine().cutPower());
    fixture.runSeconds(30);

    // Each remaining segment fills, and its leader proposes the seal.
    deadTopics.forEach(topic -> IntStream.range(0, 4).forEach(_ -> fixture.sendRecord(topic)));
    fixture.awaitAppends();
    int deadRecordCount =
        deadTopics.stream().mapToInt(topic -> fixture.getRecordIds(topic).size()).sum();
    fixture.createTopic(liveTopic);
    appendForSeconds(List.of(liveTopic), 60);

    assertThat(deadRecordCount + fixture.getRecordIds(liveTopic).size())
        .isLessThanOrEqualTo(QUOTA_RECORD_COUNT + 5 * RECORDS_PER_SECOND);
  }

  /** With some delays, no measurement falls between the leader's suspicion and the recovery. */
  @ParameterizedTest(name = "delayMillis={0}")
  @ValueSource(ints = {0, 500, 1000, 1500})
  void countsRecoveredSegmentOnceInShardOutage(int delayMillis) {
    List<Integer> deadIds = fixture.getShard(0).getVoterIdsList();
    String topic =
        findTopicName("team.live", ids -> keepsQuorum(ids, deadIds, /* restartsVoter= */ true));
    setQuotas(Map.of("team.", 24));
    deadIds.forEach(id -> getBroker(id).getMachine().cutPower());
    fixture.runSeconds(60);
    fixture.createTopic(topic);
    sendRecords(topic, 14);
    SimulatedBroker leader = getBroker(lookUpRoute(topic).getLeaderId());
    fixture.simulator.runFor(Duration.ofMillis(delayMillis));
    leader.getMachine().cutPower();
    fixture.runSeconds(40);

    appendForSeconds(List.of(topic), 1);

    assertThat(fixture.appendFailures).isEmpty();
    appendForSeconds(List.of(topic), 20);
    assertThat(fixture.getRecordIds(topic).size()).isLessThanOrEqualTo(24 + 5 * RECORDS_PER_SECOND);
  }

  /** The seal of such a segment cannot commit, so its bytes return to no measurement. */
  @ParameterizedTest(name = "delayMillis={0}")
  @ValueSource(ints = {0, 500, 1000, 1500})
  void countsGrowthDuringRecoveriesInDeadShard(int delayMillis) {
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    List<String> deadTopics =
        IntStream.range(0, 40)
            .mapToObj(index -> findTopicName("team." + index + ".", voterIds::equals))
            .toList();
    deadTopics.forEach(fixture::createTopic);
    int quotaRecordCount = 14 * deadTopics.size() + QUOTA_RECORD_COUNT;
    setQuotas(Map.of("team.", quotaRecordCount));
    deadTopics.forEach(topic -> sendRecords(topic, 14));
    List<Route> routes = deadTopics.stream().map(this::lookUpRoute).toList();
    // Which majority of the voters spares two leaders and their followers depends on the placement.
    List<Integer> deadIds =
        IntStream.range(0, 3)
            .mapToObj(index -> voterIds.subList(2 - index, 5 - index))
            .flatMap(
                ids -> Stream.of(ids, List.of(voterIds.get(0), voterIds.get(1), ids.getLast())))
            .filter(ids -> findUnaffectedLeaderIds(routes, ids).size() == 2)
            .findFirst()
            .orElseThrow();
    List<Integer> leaderIds = findUnaffectedLeaderIds(routes, deadIds);
    String liveTopic =
        findTopicNameWithQuorum(Stream.concat(deadIds.stream(), leaderIds.stream()).toList());
    deadIds.forEach(id -> getBroker(id).getMachine().cutPower());
    fixture.runSeconds(30);
    fixture.createTopic(liveTopic);

    for (int leaderId : leaderIds) {
      fixture.simulator.runFor(Duration.ofMillis(delayMillis));
      getBroker(leaderId).getMachine().cutPower();
      appendForSeconds(List.of(liveTopic), 15);
    }
    appendForSeconds(List.of(liveTopic), 40);

    assertThat(fixture.getRecordIds(liveTopic).size())
        .isLessThanOrEqualTo(QUOTA_RECORD_COUNT + 5 * RECORDS_PER_SECOND);
  }

  @Test
  void minorityOfBrokersKeepsRefusingAtTheQuota() {
    String topic = "team.active";
    partitionReplicasFromOtherBrokers(topic, QUOTA_RECORD_COUNT);

    appendForSeconds(List.of(topic), 60);
    fixture.simulator.getNetwork().healPartitions();
    appendForSeconds(List.of(topic), 20);

    assertThat(fixture.getRecordIds(topic)).hasSize(1);
    assertThat(fixture.appendFailures)
        .isNotEmpty()
        .allMatch(failure ->
            Failures.isRetryable(failure) || failure.getCode() == ErrorCode.STORAGE_QUOTA_EXCEEDED);
  }

  @Test
  void minorityOfBrokersUsesHalfOfTheRemainingSpace() {
    String topic = "team.active";
    partitionReplicasFromOtherBrokers(topic, QUOTA_RECORD_COUNT - 100);

    appendForSeconds(List.of(topic), 60);

    int recordCount = fixture.getRecordIds(topic).size();
    assertThat(recordCount).isBetween(45, 50 + 5 * RECORDS_PER_SECOND);
    assertThat(fixture.appendFailures).allMatch(Failures::isRetryable);
    fixture.simulator.getNetwork().healPartitions();
    sendRecords(topic, 1);
    assertThat(fixture.getRecordIds(topic)).hasSize(recordCount + 1);
  }

  @Test
  void bothSidesOfPartitionUseAtMostOneAndAHalfOfTheRemainingSpace() {
    int remainingCount = 100;
    int overshootCount = 5 * RECORDS_PER_SECOND;
    String minorityTopic = "team.active";
    List<Integer> minorityIds =
        partitionReplicasFromOtherBrokers(minorityTopic, QUOTA_RECORD_COUNT - remainingCount);
    String majorityTopic = findTopicNameWithQuorum(minorityIds);
    fixture.createTopic(majorityTopic);

    appendForSeconds(List.of(minorityTopic, majorityTopic), 90);

    int minorityCount = fixture.getRecordIds(minorityTopic).size();
    int majorityCount = fixture.getRecordIds(majorityTopic).size();
    assertThat(minorityCount).isBetween(45, remainingCount / 2 + overshootCount);
    assertThat(majorityCount).isBetween(90, remainingCount + overshootCount);
    fixture.simulator.getNetwork().healPartitions();
    appendForSeconds(List.of(minorityTopic, majorityTopic), 30);
    assertThat(fixture.getRecordIds(minorityTopic)).hasSize(minorityCount);
    assertThat(fixture.getRecordIds(majorityTopic)).hasSize(majorityCount);
  }

  /**
   * The quota is reached after 50 s, so the later cuts precede that by less than a relay's start.
   */
  @ParameterizedTest(name = "secondsBeforeCut={0}, maxOvershootSeconds={1}")
  @CsvSource({"0, 5", "47, 9", "48, 9"})
  void countsShardWhoseLeaderHasNoLinkToMeasuringBroker(
      int secondsBeforeCut, int maxOvershootSeconds) {
    SimulatedBroker first = fixture.cluster.getBrokers().getFirst();
    String topic = createTopicWithQuotaOutside(first);
    SimulatedBroker shardLeader = getShardLeader(topic);
    appendForSeconds(List.of(topic), secondsBeforeCut);
    fixture.blockLink(first, shardLeader);
    fixture.blockLink(shardLeader, first);

    appendForSeconds(List.of(topic), 120);

    assertThat(fixture.getRecordIds(topic).size())
        .isBetween(
            QUOTA_RECORD_COUNT - 10, QUOTA_RECORD_COUNT + maxOvershootSeconds * RECORDS_PER_SECOND);
    assertThat(fixture.appendFailures.getLast().getCode())
        .isEqualTo(ErrorCode.STORAGE_QUOTA_EXCEEDED);
  }

  /** The overshoot depends on the timing of the measurements, so one start time can pass. */
  @Test
  void countsShardWhoseLeaderHasSlowLinkToMeasuringBroker() {
    for (int startSeconds = 0; startSeconds < 8; startSeconds++) {
      fixture = createFixture();
      fixture.runSeconds(startSeconds);
      SimulatedBroker first = fixture.cluster.getBrokers().getFirst();
      String topic = createTopicWithQuotaOutside(first);
      // Only between these two does a round trip exceed the timeout of a measurement.
      first.getMachine().setNetworkDelay(Duration.ofMillis(700));
      getShardLeader(topic).getMachine().setNetworkDelay(Duration.ofMillis(100));

      appendForSeconds(List.of(topic), 120);

      assertThat(fixture.getRecordIds(topic).size())
          .isLessThanOrEqualTo(QUOTA_RECORD_COUNT + 9 * RECORDS_PER_SECOND);
    }
  }

  @Test
  void slowMeasuringBrokerStopsNoAppends() {
    fixture.createTopic("team.a");
    setQuotas(Map.of("team.", 100 * QUOTA_RECORD_COUNT));
    sendRecords("team.a", 1);
    fixture.cluster.getBrokers().getFirst().getMachine().setNetworkDelay(Duration.ofMillis(900));

    appendForSeconds(List.of("team.a"), 120);

    assertThat(fixture.sumCounter("replication_quota_refusals")).isZero();
  }

  @Test
  void ignoresOutdatedEstimateOfReturningBroker() {
    SimulatedBroker first = fixture.cluster.getBrokers().getFirst();
    List<Integer> deadIds = findVoterIdsWithout(first);
    String liveTopic =
        findTopicName("team.live", ids -> keepsQuorum(ids, deadIds, ids.contains(first.getId())));
    fillQuota("team.old");
    first.getMachine().cutPower();
    fixture.runSeconds(15);
    deleteTopic("team.old");
    deadIds.forEach(id -> getBroker(id).getMachine().cutPower());
    first.startIfStopped();
    fixture.runSeconds(30);

    fixture.createTopic(liveTopic);
    appendForSeconds(List.of(liveTopic), 10);

    assertThat(fixture.appendFailures).isEmpty();
  }

  @Test
  void ignoresDeletedTopicOfLaggingFollower() {
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    String deletedTopic = findTopicName("team.old", voterIds::equals);
    String liveTopic = findTopicNameWithQuorum(voterIds);
    fillQuota(deletedTopic);
    int leaderId = fixture.getShard(0).getLeaderId();
    int followerId = voterIds.stream().filter(id -> id != leaderId).toList().getLast();
    Predicate<SimulatedBroker> isFollower = broker -> broker.getId() == followerId;
    partitionBrokers(isFollower);
    deleteTopic(deletedTopic);
    voterIds.stream()
        .filter(id -> id != followerId)
        .forEach(id -> getBroker(id).getMachine().cutPower());
    fixture
        .simulator
        .getNetwork()
        .resetConnections(getBroker(followerId).getMachine().getHostName(), 1);
    fixture.simulator.getNetwork().healPartitions();
    fixture.runSeconds(30);

    fixture.createTopic(liveTopic);
    appendForSeconds(List.of(liveTopic), 10);

    assertThat(fixture.appendFailures).isEmpty();
  }

  /**
   * After the short partition, the check from its start arrives late. After the long one, the
   * broker that took over measures first.
   */
  @ParameterizedTest(name = "isVoterOfDeadShard={0}, extraPartitionSeconds={1}")
  @CsvSource({"false, 0", "true, 0", "false, 20", "true, 20"})
  void ignoresOutdatedEstimateOfMeasuringBrokerThatWasCutOff(
      boolean isVoterOfDeadShard, int extraPartitionSeconds) {
    SimulatedBroker first = fixture.cluster.getBrokers().getFirst();
    List<Integer> voterIds =
        fixture.cluster.getShardMap().listShards().stream()
            .map(ShardInfo::getVoterIdsList)
            .filter(ids -> ids.contains(first.getId()) == isVoterOfDeadShard)
            .findFirst()
            .orElseThrow();
    String deletedTopic = findTopicName("team.old", voterIds::equals);
    String liveTopic = findTopicNameWithQuorum(voterIds);
    fillQuota(deletedTopic);
    partitionBrokers(first::equals);
    deleteTopic(deletedTopic);
    fixture.runSeconds(extraPartitionSeconds);
    voterIds.stream()
        .filter(id -> id != first.getId())
        .forEach(id -> getBroker(id).getMachine().cutPower());
    fixture.simulator.getNetwork().healPartitions();
    fixture.runSeconds(30);

    fixture.createTopic(liveTopic);
    appendForSeconds(List.of(liveTopic), 10);

    assertThat(fixture.appendFailures).isEmpty();
  }

  @Test
  void keepsEstimateOfMajorityWhenMeasuringBrokerRejoins() {
    SimulatedBroker first = fixture.cluster.getBrokers().getFirst();
    List<Integer> deadIds = findVoterIdsWithout(first);
    String deadTopic = findTopicName("team.dead", deadIds::equals);
    String liveTopic = findTopicNameWithQuorum(deadIds);
    setQuotas(Map.of("team.", QUOTA_RECORD_COUNT));
    fixture.runSeconds(7);
    partitionBrokers(first::equals);
    fixture.runSeconds(20);
    fillQuota(deadTopic);
    deadIds.forEach(id -> getBroker(id).getMachine().cutPower());
    fixture.runSeconds(20);
    fixture.simulator.getNetwork().healPartitions();
    fixture.runSeconds(30);

    fixture.createTopic(liveTopic);
    appendForSeconds(List.of(liveTopic), 10);

    assertThat(fixture.getRecordIds(liveTopic)).isEmpty();
  }

  @Test
  void brokersThatMissTheChecksMeasureByThemselves() {
    fixture.createTopic("team.a");
    setQuotas(Map.of("team.", 100 * QUOTA_RECORD_COUNT));
    List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
    brokers.subList(1, 5).forEach(broker -> fixture.blockLink(brokers.getFirst(), broker));

    appendForSeconds(List.of("team.a"), 120);

    assertThat(fixture.appendFailures).isEmpty();
    assertThat(fixture.sumCounter("replication_quota_refusals")).isZero();
  }

  private static ClusterFixture createFixture() {
    return new ClusterFixture(
        12, 4, settings -> settings.withValue(HostingSettings.REBALANCE_INTERVAL, "1h"));
  }

  /**
   * Returns a topic whose shard and range have different leaders, neither of them {@code broker}.
   */
  private String createTopicWithQuotaOutside(SimulatedBroker broker) {
    List<Integer> voterIds = findVoterIdsWithout(broker);
    setQuotas(Map.of("team.", QUOTA_RECORD_COUNT));
    for (int index = 0; ; index++) {
      String topic = findTopicName("team." + index + ".", voterIds::equals);
      fixture.createTopic(topic);
      sendRecords(topic, 1);
      int leaderId = lookUpRoute(topic).getLeaderId();
      if (leaderId != broker.getId() && leaderId != getShardLeader(topic).getId()) {
        return topic;
      }
    }
  }

  private SimulatedBroker getShardLeader(String topic) {
    return getBroker(
        requireNonNull(fixture.cluster.getShardMap().findShardByHash(TopicNames.hashName(topic)))
            .getLeaderId());
  }

  private Route lookUpRoute(String topic) {
    return fixture
        .<TopicInfo>requireSuccess(callback -> fixture.admin.lookupTopic(topic, callback))
        .getRoutes(0);
  }

  /**
   * Stores {@code otherRecordCount} records in another topic of the team before the partition.
   * Returns the broker ids of the minority.
   */
  private List<Integer> partitionReplicasFromOtherBrokers(String topic, int otherRecordCount) {
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(topic, 1, Map.of(), callback));
    fixture.createTopic("team.full");
    sendRecords(topic, 1);
    sendRecords("team.full", otherRecordCount);
    setQuotas(Map.of("team.", QUOTA_RECORD_COUNT));
    fixture.runSeconds(7);
    Route route = lookUpRoute(topic);
    List<Integer> replicaIds = new ArrayList<>(route.getFollowerIdsList());
    replicaIds.add(route.getLeaderId());
    partitionBrokers(broker -> replicaIds.contains(broker.getId()));
    fixture.runSeconds(20);
    return replicaIds;
  }

  private void partitionBrokers(Predicate<SimulatedBroker> isInMinority) {
    fixture
        .simulator
        .getNetwork()
        .partitionHosts(listHostNames(isInMinority), listHostNames(isInMinority.negate()));
  }

  private void fillQuota(String topic) {
    fixture.createTopic(topic);
    sendRecords(topic, QUOTA_RECORD_COUNT + 50);
    setQuotas(Map.of("team.", QUOTA_RECORD_COUNT));
    fixture.runSeconds(10);
  }

  /** Also waits for the measurements that count the deletion. */
  private void deleteTopic(String topic) {
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(topic, callback));
    fixture.runSeconds(15);
  }

  private List<Integer> findVoterIdsWithout(SimulatedBroker broker) {
    return fixture.cluster.getShardMap().listShards().stream()
        .map(ShardInfo::getVoterIdsList)
        .filter(ids -> !ids.contains(broker.getId()))
        .findFirst()
        .orElseThrow();
  }

  private String findTopicNameWithQuorum(List<Integer> deadIds) {
    return findTopicName("team.live", ids -> keepsQuorum(ids, deadIds, /* restartsVoter= */ false));
  }

  /** A restarted voter counts only after a quorum of the others has committed its rejoin (G6). */
  private static boolean keepsQuorum(
      List<Integer> voterIds, List<Integer> deadIds, boolean restartsVoter) {
    return voterIds.stream().filter(deadIds::contains).count() + (restartsVoter ? 1 : 0) < 3;
  }

  private List<String> listHostNames(Predicate<SimulatedBroker> filter) {
    return fixture.cluster.getBrokers().stream()
        .filter(filter)
        .map(broker -> broker.getMachine().getHostName())
        .toList();
  }

  private SimulatedBroker getBroker(int brokerId) {
    return fixture.cluster.findBroker(brokerId).orElseThrow();
  }

  /** Returns up to two leaders, other than broker 0, of routes without any of {@code deadIds}. */
  private static List<Integer> findUnaffectedLeaderIds(List<Route> routes, List<Integer> deadIds) {
    return routes.stream()
        .filter(route -> route.getFollowerIdsList().stream().noneMatch(deadIds::contains))
        .map(Route::getLeaderId)
        .filter(id -> id != 0 && !deadIds.contains(id))
        .distinct()
        .limit(2)
        .toList();
  }

  private String findTopicName(String prefix, Predicate<List<Integer>> acceptsVoterIds) {
    return IntStream.range(0, 100)
        .mapToObj(index -> prefix + index)
        .filter(name ->
            acceptsVoterIds.test(
                requireNonNull(
                        fixture.cluster.getShardMap().findShardByHash(TopicNames.hashName(name)))
                    .getVoterIdsList()))
        .findFirst()
        .orElseThrow();
  }

  /** Also waits for the measurements that count the records. */
  private void sendRecords(String topic, int recordCount) {
    IntStream.range(0, recordCount).forEach(_ -> fixture.sendRecord(topic));
    fixture.awaitAppends();
    fixture.runSeconds(7);
  }

  private void appendForSeconds(List<String> topics, int seconds) {
    for (int tick = 0; tick < seconds * RECORDS_PER_SECOND; tick++) {
      topics.forEach(fixture::sendRecord);
      fixture.simulator.runFor(Duration.ofSeconds(1).dividedBy(RECORDS_PER_SECOND));
    }
    fixture.awaitAppends();
  }

  private void setQuotas(Map<String, Integer> recordCountsByPrefix) {
    recordCountsByPrefix.keySet().stream()
        .sorted()
        .forEach(prefix ->
            fixture.<Map<String, String>>requireSuccess(callback ->
                fixture.admin.changeClusterSettings(
                    ClusterSetting.Kind.STORAGE_QUOTA,
                    Map.of(prefix, String.valueOf(recordCountsByPrefix.get(prefix) * RECORD_BYTES)),
                    Set.of(),
                    callback)));
  }
}
