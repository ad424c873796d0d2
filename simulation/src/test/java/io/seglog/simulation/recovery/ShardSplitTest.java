package io.seglog.simulation.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.MembershipSettings;
import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AdvanceGroupEpoch;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicPage;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.protocol.message.UsageReport;
import io.seglog.protocol.message.UsageRequest;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.server.Broker;
import io.seglog.server.BrokerSettings;
import io.seglog.server.ControlLoop;
import io.seglog.server.usage.UsageServices;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShardSplitTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** The lookups stand for seals, which are all that an append can wait for. */
  @Test
  void answersEveryLookupSoonAndSpreadsChildren() {
    var fixture = new RecoveryFixture(1, 9);
    var load = new SplitLoad(fixture);
    var latencies = new LongSummaryStatistics();
    SplitLoad.TOPICS.forEach(topic ->
        repeatLookup(fixture, topic, latencies, fixture.simulator.getNanoTime() + 4_000_000_000L));

    splitShard(fixture, 0);
    splitShard(fixture, 1);
    splitShard(fixture, 0);
    fixture.runSeconds(1);

    assertThat(Duration.ofNanos(latencies.getMax())).isLessThan(Duration.ofMillis(250));
    load.verifyResults();
    assertThat(listShards(fixture)).extracting(ShardInfo::getShardId).containsExactly(0, 1, 2, 3);
    assertThat(
            listShards(fixture).stream()
                .flatMap(shard -> shard.getVoterIdsList().stream())
                .distinct())
        .hasSize(9);
  }

  @Test
  void reportsNoMovedTopicAsUnknownToAdmittedRead() {
    var fixture = new RecoveryFixture(2, 3);
    List<String> names = createTopics(fixture, 8);
    var results = new ArrayList<Result<OperationResult>>();
    Broker leader = fixture.listVoters().getFirst().findInstance().orElseThrow();
    fixture.simulator.getNetwork().setLatency(Duration.ofMillis(2), Duration.ofMillis(3));

    fixture.admin.splitShard(fixture.getShard(), _ -> {});
    for (int round = 0; round < 200; round++) {
      leader
          .getEventLoop()
          .execute(() ->
              names.forEach(name ->
                  leader
                      .controlLoop()
                      .router()
                      .submitOperation(
                          Operations.createLookup(name), TIMEOUT.toNanos(), results::add)));
      fixture.simulator.runFor(Duration.ofMillis(1));
    }
    fixture.simulator.runUntil(() -> results.size() == 200 * names.size(), TIMEOUT);

    assertThat(results).allMatch(Result::isSuccess);
    assertThat(results)
        .extracting(result -> result.getValue().getTopic().getShardId())
        .contains(0, 1);
  }

  /** A client of 0.3 sends no epoch. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void listsEachTopicOnceIfShardsSplitBetweenPages(boolean sendsEpoch) {
    var fixture = new RecoveryFixture(3, 3);
    List<String> names = createTopics(fixture, 60);
    splitShard(fixture, 0);
    var listedNames = new ArrayList<String>();

    for (ShardInfo shard : listShards(fixture)) {
      var request = Operation.newBuilder();
      request.getListTopicsBuilder().setShardId(shard.getShardId()).setLimit(7);
      if (sendsEpoch) {
        request.setIntervalEpoch(shard.getIntervalEpoch());
      }
      TopicPage page;
      do {
        page =
            fixture
                .<OperationResult>requireSuccess(callback ->
                    fixture
                        .client
                        .getControlClient()
                        .executeOperation(request, TIMEOUT.toNanos(), callback))
                .getTopicPage();
        assertThat(page.getTopicsCount()).isLessThanOrEqualTo(7);
        page.getTopicsList().forEach(topic -> listedNames.add(topic.getName()));
        request.getListTopicsBuilder().setAfterName(listedNames.getLast());
        splitShard(
            fixture,
            listShards(fixture).size() % 2 == 0
                ? shard.getShardId()
                : listShards(fixture).getLast().getShardId());
      } while (page.getHasMore());
    }

    assertThat(listedNames).containsExactlyInAnyOrderElementsOf(names);
  }

  @Test
  void givesKafkaClientEveryTopicDuringSplit() {
    var fixture = new RecoveryFixture(4, 3);
    List<String> names = createTopics(fixture, 60);
    var client =
        new SimulatedKafkaClient(
            fixture.cluster,
            fixture.client.getEnvironment(),
            fixture.listVoters().getLast(),
            SimulatedKafkaClient.JAVA);
    fixture.simulator.getNetwork().setLatency(Duration.ofMillis(2), Duration.ofMillis(3));

    for (int round = 0; round < 6; round++) {
      fixture.runSeconds(2);
      fixture.admin.splitShard(listShards(fixture).get(round / 2), _ -> {});
      fixture.simulator.runFor(Duration.ofMillis(5L * round));
      var response =
          (MetadataResponseData) client.callApi(new MetadataRequestData().setTopics(null), 12);
      assertThat(response.topics())
          .extracting(topic -> topic.name())
          .containsExactlyInAnyOrderElementsOf(names);
    }

    fixture.runSeconds(1);
    assertThat(listShards(fixture)).hasSize(7);
  }

  @Test
  void splitsByItselfUntilHalvesFitOrHaveOneLargeTopic() {
    var fixture =
        new RecoveryFixture(
            5,
            3,
            Settings.DEFAULTS
                .withValue(MetadataSettings.SPLIT_RANGES, 100)
                .withValue(HostingSettings.SPLIT_INTERVAL, "1s"));
    fixture.createTopic("large", 1000, Map.of());
    createTopics(fixture, 20);
    fixture.runSeconds(20);
    assertThat(listShards(fixture)).hasSize(1);

    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic("large", callback));
    IntStream.range(0, 70).forEach(index -> fixture.createTopic("wide-" + index, 4, Map.of()));
    fixture.runSeconds(40);

    assertThat(listShards(fixture)).hasSizeBetween(4, 5);
    assertThat(fixture.listTopics()).hasSize(90);
  }

  /** Each split halves the limit for the offsets, which stay in one half. */
  @ParameterizedTest
  @CsvSource({"16384, 128KiB", "30, 32MiB"})
  void acceptsGroupsOfTopicThatHasMostOffsets(int splitRangeCount, String splitBytes) {
    var fixture =
        new RecoveryFixture(
            14,
            3,
            Settings.DEFAULTS
                .withValue(MetadataSettings.STATE_BYTES, "1MiB")
                .withValue(MetadataSettings.SPLIT_RANGES, splitRangeCount)
                .withValue(MetadataSettings.SPLIT_BYTES, splitBytes)
                .withValue(HostingSettings.SPLIT_INTERVAL, "1s"));
    TopicInfo topic = fixture.createTopic("broadcast", 1, Map.of());
    IntStream.range(0, 600).forEach(index -> addGroup(fixture, topic, "group-" + index));
    createTopics(fixture, 40);

    fixture.runSeconds(20);

    assertThat(addGroup(fixture, topic, "new-group")).matches(Result::isSuccess);
    assertThat(listShards(fixture)).hasSize(1);
  }

  @Test
  void splitsByItselfOnlyWhileBytesAreInBothHalves() {
    var fixture =
        new RecoveryFixture(
            15,
            3,
            Settings.DEFAULTS
                .withValue(MetadataSettings.SPLIT_BYTES, "256KiB")
                .withValue(HostingSettings.SPLIT_INTERVAL, "1s"));
    createTopics(fixture, 20);
    TopicInfo topic = fixture.createTopic("broadcast", 1, Map.of());
    IntStream.range(0, 600).forEach(index -> addGroup(fixture, topic, "group-" + index));
    fixture.runSeconds(20);
    assertThat(listShards(fixture)).hasSize(1);

    for (int index = 0; index < 20; index++) {
      TopicInfo other = fixture.describeTopic("topic-" + index).info();
      IntStream.range(0, 15).forEach(group -> addGroup(fixture, other, "group-" + group));
    }
    fixture.runSeconds(20);

    assertThat(listShards(fixture)).hasSizeBetween(2, 3);
  }

  @Test
  void splitsByItselfWhenClusterOutgrowsShardCount() {
    var fixture =
        new RecoveryFixture(
            11,
            3,
            Settings.DEFAULTS
                .withValue(HostingSettings.SPLIT_INTERVAL, "100ms")
                .withValue(BrokerSettings.DATA_LOOP_COUNT, 1));
    IntStream.range(3, 135).forEach(_ -> fixture.cluster.addBroker());
    fixture.runSeconds(4);
    assertThat(listShards(fixture)).hasSize(1);

    var addedBytes = new AtomicLong(Long.MAX_VALUE / 4);
    fixture
        .cluster
        .findBroker(listShards(fixture).getFirst().getVoterIds(0))
        .orElseThrow()
        .getMachine()
        .getProcess()
        .getMemory()
        .addSource(MemoryKind.GROUPS, addedBytes::get);
    fixture.runSeconds(2);
    fixture.cluster.addBroker();
    fixture.runSeconds(4);
    assertThat(listShards(fixture)).as("shards while a voter is at state.bytes").hasSize(1);

    addedBytes.set(0);

    fixture.simulator.runUntil(
        () -> fixture.cluster.getShardMap().listShards().size() > 2, TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 16})
  void reportsSameUsageOrMissingShardDuringSplit(int activeTopicCount) {
    var fixture = new RecoveryFixture(12, 5);
    // The digest of an active segment would reveal the omission of its topic, and cause a retry.
    createWrittenTopics(fixture).stream()
        .skip(activeTopicCount)
        .forEach(name -> fixture.alterTopic(name, 1, Map.of("segment.ms", "1000")));
    fixture.runSeconds(5);
    Supplier<UsageReport> usage =
        () -> fixture.requireSuccess(callback -> fixture.admin.getUsage("", 1, callback));
    long expectedBytes = usage.get().getTotal().getStoredBytes();
    fixture.simulator.getNetwork().setLatency(Duration.ofMillis(2), Duration.ofMillis(3));

    // A follower asks the leader after that has applied the split, and before it knows of it.
    for (int round = 0; round < 8; round++) {
      ShardInfo shard = listShards(fixture).get(round / 2);
      ControlLoop follower =
          fixture
              .cluster
              .getBrokers()
              .get((shard.getLeaderId() + 1) % 5)
              .findInstance()
              .orElseThrow()
              .controlLoop();
      long splitCount = round;
      fixture.admin.splitShard(shard, _ -> {});
      fixture.simulator.runUntil(
          () -> fixture.cluster.sumCounters().getOrDefault("shard_splits", 0L) > splitCount,
          TIMEOUT);
      fixture.simulator.runFor(Duration.ofMillis(2L + round));
      UsageRequest request = UsageRequest.newBuilder().setLimit(1).build();
      assertThat(
              fixture.<UsageReport>requireSuccess(callback ->
                  follower
                      .environment()
                      .eventLoop()
                      .execute(() -> UsageServices.queryUsage(follower, null, request, callback))))
          .matches(report ->
              report.getMissingShardIdsCount() > 0
                  || report.getTotal().getStoredBytes() == expectedBytes);
      fixture.runSeconds(2);
      assertThat(usage.get().getTotal().getStoredBytes()).isEqualTo(expectedBytes);
    }
  }

  @Test
  void refusesSplitWhileVoterIsDown() {
    var fixture = new RecoveryFixture(6, 3);
    ShardInfo shard = fixture.getShard();
    fixture.listVoters().getLast().getMachine().killProcess();
    fixture.runSeconds(3);

    Result<ShardInfo> result =
        fixture.simulator.awaitResult(callback -> fixture.admin.splitShard(shard, callback));

    assertThat(result.getFailure().getMessage()).contains("a voter is down");
    assertThat(listShards(fixture)).hasSize(1);
  }

  @Test
  void recoversParentAndChildAndSplitsThemAgain() {
    var fixture = new RecoveryFixture(7, 3);
    List<String> names = createWrittenTopics(fixture);
    splitShard(fixture, 0);
    names.forEach(name -> fixture.appendRecords(name, 1, 10));

    fixture.destroyRaftFiles(fixture.listMajority());
    recoverShard(fixture, 0);
    recoverShard(fixture, 1);
    fixture.followAdviceUntilAvailable();
    splitShard(fixture, 0);
    splitShard(fixture, 1);

    assertThat(listShards(fixture)).hasSize(4).allMatch(shard -> shard.getGeneration() == 1);
    assertThat(fixture.getHealth().getCleanupSuspendedShardIdsList()).hasSize(4);
    verifyTopics(fixture, names);
  }

  /** The survivor's log lacks the split, of which only the shard map knows. */
  @Test
  void recoversChildFromLogOfParent() {
    var fixture = new RecoveryFixture(8, 3);
    List<String> names = createWrittenTopics(fixture);
    List<SimulatedBroker> majority = fixture.listMajority();
    SimulatedBroker survivor = fixture.listMinority().getFirst();
    ShardInfo split = splitWithout(fixture, survivor);

    fixture.destroyRaftFiles(majority);
    fixture.simulator.getNetwork().healPartitions();
    survivor.startIfStopped();
    fixture.runSeconds(2);
    Broker instance = survivor.findInstance().orElseThrow();
    instance
        .getEventLoop()
        .execute(() -> instance.controlLoop().membership().getShardMap().mergeShard(split));
    fixture.runSeconds(10);

    assertThat(fixture.requestRecovery(fixture.admin, 0).getFailure().getMessage())
        .contains("recover shard 1 first");
    recoverShard(fixture, 1);
    recoverShard(fixture, 0);
    verifyTopics(fixture, names);
  }

  /** Only the two voters that are down know of the split, and they form a quorum of the child. */
  @Test
  void discardsChildOfSplitThatRecoveryHasUndone() {
    var fixture = new RecoveryFixture(9, 5);
    List<String> names = createWrittenTopics(fixture);
    List<SimulatedBroker> majority = fixture.listMajority();
    Broker leader = majority.getFirst().findInstance().orElseThrow();
    fixture.partitionBrokers(majority);
    Operation split = Operation.newBuilder().setSplitShardId(0).setIntervalEpoch(0).build();
    leader
        .getEventLoop()
        .execute(
            () -> leader.controlLoop().router().submitOperation(split, TIMEOUT.toNanos(), _ -> {}));
    fixture.runSeconds(20);
    assertThat(leader.controlLoop().shardHost().describeReplicas()).hasSize(2);

    fixture.recoverShard();
    fixture.simulator.getNetwork().healPartitions();
    fixture.runSeconds(30);

    assertThat(listShards(fixture)).hasSize(1);
    assertThat(leader.controlLoop().shardHost().describeReplicas())
        .noneMatch(replica -> replica.getShardId() == 1);
    fixture.followAdviceUntilAvailable();
    splitShard(fixture, 0);
    verifyTopics(fixture, names);
  }

  /** The parent's log still has the moved topics, of whose segments no copy remains. */
  @Test
  void replacesEmptyDiskAfterPowerLossDespiteOutdatedTopicsInParentLog() {
    var fixture =
        new RecoveryFixture(
            10, 3, Settings.DEFAULTS.withValue(MembershipSettings.DISK_REPLACEMENT_DELAY, "1s"));
    SimulatedBroker wiped = fixture.listMinority().getFirst();

    List<String> names = createTopics(fixture, 4);
    names.forEach(name -> fixture.appendRecords(name, 1, 10));
    splitShard(fixture, 0);
    List<String> movedNames =
        names.stream()
            .filter(name -> fixture.describeTopic(name).info().getShardId() == 1)
            .toList();
    assertThat(movedNames).isNotEmpty();
    movedNames.forEach(name ->
        fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(name, callback)));
    fixture.runSeconds(5);

    wiped.wipeDisk();
    fixture.cluster.getBrokers().forEach(broker -> broker.getMachine().cutPower());
    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);

    fixture.awaitHealth();
    assertThat(fixture.listTopics()).hasSize(names.size() - movedNames.size());
  }

  /** The voter that has missed the split is needed for the quorums of both halves. */
  @Test
  void resumesAfterTwoOfFiveVotersAreLostDuringSplit() {
    var fixture = new RecoveryFixture(13, 7);
    List<String> names = createTopics(fixture, 8);
    List<SimulatedBroker> voters = fixture.listVoters();
    splitWithout(fixture, voters.getLast());
    List<SimulatedBroker> lostVoters = voters.subList(0, 2);
    lostVoters.forEach(fixture.cluster::removeBroker);
    voters.getLast().startIfStopped();
    fixture.runSeconds(20);

    for (SimulatedBroker voter : lostVoters) {
      assertThat(fixture.declareLost(voter, /* acceptsShardLoss= */ false))
          .matches(Result::isSuccess);
    }

    fixture.runSeconds(10);
    assertThat(fixture.listTopics()).hasSameSizeAs(names);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesDiskThatIsLostBeforeThirdVoterHasAppliedSplit(boolean restartsSurvivor) {
    var fixture =
        new RecoveryFixture(
            16, 3, Settings.DEFAULTS.withValue(MembershipSettings.DISK_REPLACEMENT_DELAY, "1s"));
    List<String> names = createTopics(fixture, 8);
    List<SimulatedBroker> voters = fixture.listVoters();
    splitWithout(fixture, voters.getLast());

    voters.getFirst().wipeDisk();
    if (restartsSurvivor) {
      voters.get(1).getMachine().cutPower();
    }
    voters.forEach(SimulatedBroker::startIfStopped);

    fixture.awaitHealth();
    assertThat(listShards(fixture)).hasSize(2);
    assertThat(fixture.listTopics()).hasSameSizeAs(names);
  }

  /** Returns the parent's value after a split that {@code voter} misses, because it has stopped. */
  private static ShardInfo splitWithout(RecoveryFixture fixture, SimulatedBroker voter) {
    Broker leader = fixture.listVoters().getFirst().findInstance().orElseThrow();
    fixture.admin.splitShard(fixture.getShard(), _ -> {});
    fixture.simulator.runUntil(
        () -> fixture.cluster.sumCounters().getOrDefault("shard_splits", 0L) > 0, TIMEOUT);
    voter.getMachine().killProcess();
    fixture.runSeconds(2);
    return requireNonNull(leader.controlLoop().membership().getShardMap().findShard(0));
  }

  private static Result<OperationResult> addGroup(
      RecoveryFixture fixture, TopicInfo topic, String group) {
    var advance = AdvanceGroupEpoch.newBuilder().setRequestId(1).setRetentionMillis(3_600_000);
    advance.getKeyBuilder().setGroup(group).setTopicId(topic.getTopicId());
    return fixture.submitOperation(Operation.newBuilder().setAdvanceGroupEpoch(advance));
  }

  private static void verifyTopics(RecoveryFixture fixture, List<String> names) {
    fixture.followAdviceUntilAvailable();
    fixture.restartProducer();
    names.forEach(name -> fixture.appendRecords(name, 1, 3));
    fixture.runSeconds(25);
    assertThat(fixture.listTopics())
        .extracting(TopicSummary::getName)
        .containsExactlyInAnyOrderElementsOf(names);
    fixture.verifyAllRecords();
  }

  private static void recoverShard(RecoveryFixture fixture, int shardId) {
    long deadlineNanos = fixture.simulator.getNanoTime() + TIMEOUT.toNanos();
    Result<RecoverShardResponse> result;
    do {
      fixture.simulator.runFor(Duration.ofMillis(250));
      result =
          fixture.simulator.awaitResult(
              callback -> fixture.admin.recoverShard(shardId, 0, callback));
    } while (!RecoveryFixture.isComplete(result)
        && fixture.simulator.getNanoTime() < deadlineNanos);
    assertThat(result).matches(RecoveryFixture::isComplete);
  }

  private static List<String> createTopics(RecoveryFixture fixture, int count) {
    return IntStream.range(0, count)
        .mapToObj(index ->
            fixture.createTopic("topic-" + index, 1, RecoveryFixture.SMALL_SEGMENTS).getName())
        .toList();
  }

  static List<String> createWrittenTopics(RecoveryFixture fixture) {
    List<String> names = createTopics(fixture, 16);
    names.forEach(name -> fixture.appendRecords(name, 1, 10));
    return names;
  }

  static List<ShardInfo> listShards(RecoveryFixture fixture) {
    return fixture
        .<DescribeClusterResponse>requireSuccess(fixture.admin::describeCluster)
        .getShardsList();
  }

  static void splitShard(RecoveryFixture fixture, int shardId) {
    ShardInfo shard =
        listShards(fixture).stream()
            .filter(other -> other.getShardId() == shardId)
            .findFirst()
            .orElseThrow();
    fixture.<ShardInfo>requireSuccess(callback -> fixture.admin.splitShard(shard, callback));
  }

  private static void repeatLookup(
      RecoveryFixture fixture, String topic, LongSummaryStatistics latencies, long endNanos) {
    long startNanos = fixture.simulator.getNanoTime();
    fixture.admin.lookupTopic(
        topic,
        result -> {
          assertThat(result).matches(Result::isSuccess);
          latencies.accept(fixture.simulator.getNanoTime() - startNanos);
          if (startNanos < endNanos) {
            fixture.simulator.schedule(
                Duration.ofMillis(5), () -> repeatLookup(fixture, topic, latencies, endNanos));
          }
        });
  }
}
