package io.seglog.simulation.disk;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.membership.gossip.persistence.HintStore;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.CheckReplica;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.protocol.message.MembershipHints;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.UpdateReplica;
import io.seglog.runtime.disk.AtomicFile;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.simulation.cluster.Operator;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker that starts before its volume is mounted looks like one with a new disk. */
class UnmountedVolumeTest {
  private static final List<String> OTHER_TOPICS =
      IntStream.range(0, 8).mapToObj(index -> "other-" + index).toList();

  @ParameterizedTest(name = "brokers={0}, unmounted={1}, seconds={2}, powerLoss={3}")
  @CsvSource({
    "3, 2, 5, true",
    "3, 2, 400, true",
    "3, 1, 30, false",
    "3, 1, 30, true",
    "6, 2, 5, true",
    "6, 2, 120, false",
    "6, 3, 30, false"
  })
  void remountingRestoresEverything(
      int brokerCount, int unmountedCount, int seconds, boolean powerLoss) {
    ClusterFixture fixture = startCluster(brokerCount);
    List<SimulatedBroker> affected = selectBrokers(fixture, unmountedCount);
    List<BrokerIdentity> volumes = listIdentities(affected);
    if (powerLoss) {
      cutPower(fixture);
    }
    List<Runnable> mounts = affected.stream().map(SimulatedBroker::unmountDisk).toList();
    startBrokers(fixture);
    appendThroughout(fixture, seconds);
    assertThat(affected).noneMatch(SimulatedBroker::isReady);

    for (Runnable mount : mounts) {
      mount.run();
      startBrokers(fixture);
      appendThroughout(fixture, 10);
    }

    verifyCluster(fixture);
    assertThat(volumes).noneMatch(volume -> isLost(fixture, volume));
  }

  @ParameterizedTest(name = "brokers={0}, replaced={1}, powerLoss={2}")
  @CsvSource({"3, 1, false", "3, 1, true", "6, 1, true", "6, 2, false"})
  void replacedDisksHealWithoutOperator(int brokerCount, int replacedCount, boolean powerLoss) {
    ClusterFixture fixture = startCluster(brokerCount);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    List<SimulatedBroker> affected =
        Stream.concat(
                Stream.of(replicas.getFirst()),
                fixture.cluster.getBrokers().stream().filter(broker -> !replicas.contains(broker)))
            .limit(replacedCount)
            .toList();
    List<BrokerIdentity> oldDisks = listIdentities(affected);
    if (powerLoss) {
      cutPower(fixture);
    }
    affected.forEach(SimulatedBroker::wipeDisk);
    startBrokers(fixture);
    appendThroughout(fixture, 90);

    verifyCluster(fixture);
    assertThat(oldDisks).allMatch(disk -> isLost(fixture, disk));
  }

  /** The followers return without the segment, as a lagging one and a rolled-back one may. */
  @Test
  void emptyLeaderDoesNotCountItsOwnVolumeAsLost() {
    var fixture = new ClusterFixture(9, settings -> settings);
    Map<SimulatedBroker, SimulatedDisk.Snapshot> earlyDisks = new HashMap<>();
    fixture
        .cluster
        .getBrokers()
        .forEach(broker -> earlyDisks.put(broker, broker.getMachine().getDisk().createSnapshot()));
    fixture.appendRecords(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    replicas.subList(1, 3).forEach(broker -> broker.getMachine().killProcess());
    Runnable mount = replicas.getFirst().unmountDisk();
    replicas
        .subList(1, 3)
        .forEach(broker -> broker.getMachine().getDisk().restoreSnapshot(earlyDisks.get(broker)));
    startBrokers(fixture);

    fixture.sendRecord(TOPIC);
    fixture.runSeconds(15);
    mount.run();
    startBrokers(fixture);

    fixture.awaitAppends();
    verifyAcknowledgedRecords(fixture, TOPIC);
    assertThat(fixture.getRecordIds(TOPIC)).hasSize(2);
  }

  /** Empty directories join each other, so the remounted volume receives a record of its own id. */
  @Test
  void decommissionExcludesEmptyDirectoryThatWasAnnounced() {
    ClusterFixture fixture = startCluster(6);
    List<SimulatedBroker> affected = List.copyOf(fixture.cluster.getBrokers().subList(0, 3));
    SimulatedBroker target = affected.getLast();
    cutPower(fixture);
    List<Runnable> mounts = affected.stream().map(SimulatedBroker::unmountDisk).toList();
    affected.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(5);
    BrokerIdentity emptyDirectory = listIdentities(affected).getLast();
    mounts.getLast().run();
    target.startIfStopped();
    fixture.runSeconds(2);
    mounts.subList(0, 2).forEach(Runnable::run);
    startBrokers(fixture);

    fixture.cluster.getOperator().startAction(target, ManageBrokerRequest.Action.DECOMMISSION);
    fixture.waitUntil(() -> !fixture.cluster.getBrokers().contains(target));

    assertThat(isLost(fixture, emptyDirectory)).isTrue();
  }

  /**
   * A few tables can hold the record of a mount point, which spreads once the volume is removed.
   */
  @Test
  void decommissionRemovesDeadDirectoryThatAppearsAfterRemoval() throws IOException {
    ClusterFixture fixture = startCluster(4);
    SimulatedBroker broker = fixture.cluster.getBrokers().getLast();
    fixture.decommissionBroker(broker);
    fixture.runSeconds(5);
    fixture.addStoppedMember(broker.getId());
    fixture.runSeconds(30);

    ManageBrokerResponse response =
        fixture.requireSuccess(callback ->
            fixture.admin.manageBroker(
                broker.getId(), ManageBrokerRequest.Action.DECOMMISSION, callback));

    assertThat(response.getRemainingWork()).isEmpty();
    fixture.awaitHealth();
  }

  /** Only a broker that is down during the first command has a record of the mount point. */
  @Test
  void declareLostAlsoCoversMountPointThatAppearsLater() {
    ClusterFixture fixture = startCluster(4);

    declareLostBeforeMountPointAppears(fixture);

    assertThat(fixture.getHealth().getProblemsList())
        .noneMatch(problem -> problem.getDescription().startsWith("unreachable brokers"));
    verifyCluster(fixture);
  }

  private static void declareLostBeforeMountPointAppears(ClusterFixture fixture) {
    List<SimulatedBroker> affected = List.copyOf(fixture.cluster.getBrokers());
    SimulatedBroker target = affected.getLast();
    List<Runnable> mounts = affected.stream().map(SimulatedBroker::unmountDisk).toList();
    startBrokers(fixture);
    SimulatedBroker newBroker = fixture.cluster.addBroker();
    fixture.runSeconds(10);
    newBroker.getMachine().killProcess();
    mounts.forEach(Runnable::run);
    affected.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(10);
    Operator operator = fixture.cluster.getOperator();
    operator.startAction(target, ManageBrokerRequest.Action.DECLARE_LOST);
    fixture.cluster.removeBroker(target);
    fixture.waitUntil(() -> operator.completeActions().isEmpty());
    newBroker.startIfStopped();
    fixture.runSeconds(30);
  }

  /** The new broker's table lists the mount points, and rejects the volumes as conflicting. */
  @Test
  void excludesUnusedMountPointsThatNewBrokerHasMet() {
    ClusterFixture fixture = startCluster(3);
    List<SimulatedBroker> affected = List.copyOf(fixture.cluster.getBrokers());
    List<BrokerIdentity> volumes = listIdentities(affected);
    List<Runnable> mounts = affected.stream().map(SimulatedBroker::unmountDisk).toList();
    startBrokers(fixture);
    SimulatedBroker newBroker = fixture.cluster.addBroker();
    fixture.runSeconds(3);
    mounts.forEach(Runnable::run);
    startBrokers(fixture);

    fixture.runSeconds(15);

    assertThat(newBroker.findMembership().orElseThrow().listMembers())
        .extracting(member -> member.identity().getStorageId())
        .containsAll(volumes.stream().map(BrokerIdentity::getStorageId).toList());
    verifyCluster(fixture);
  }

  /** Empty directories that have joined each other know none of the real members. */
  @Test
  void declareLostWaitsWhileOnlyEmptyDirectoriesAnswer() {
    ClusterFixture fixture = startCluster(3);
    SimulatedBroker lostBroker = fixture.cluster.getBrokers().getLast();
    BrokerIdentity lostDisk = listIdentities(List.of(lostBroker)).getFirst();
    fixture.cluster.removeBroker(lostBroker);
    List<Runnable> mounts =
        fixture.cluster.getBrokers().stream().map(SimulatedBroker::unmountDisk).toList();
    startBrokers(fixture);
    fixture.runSeconds(2);

    List<Result<ManageBrokerResponse>> results = new ArrayList<>();
    new AdminCore(fixture.cluster.addClient(Duration.ofMinutes(1)))
        .manageBroker(lostBroker.getId(), ManageBrokerRequest.Action.DECLARE_LOST, results::add);
    fixture.runSeconds(5);
    assertThat(results).isEmpty();
    mounts.forEach(Runnable::run);
    startBrokers(fixture);

    fixture.waitUntil(() -> !results.isEmpty());
    assertThat(results).singleElement().matches(Result::isSuccess);
    assertThat(isLost(fixture, lostDisk)).isTrue();
  }

  @Test
  void repairsCopyOnDirectoryThatNoBrokerKnows() {
    ClusterFixture fixture = startCluster(3);
    SegmentInfo segment = fixture.listSegments().getFirst();
    BrokerIdentity replica = segment.getReplicas(0);
    BrokerIdentity unknown = replica.toBuilder().setStorageId(replica.getStorageId() + 1).build();
    TopicInfo topic =
        fixture.requireSuccess(callback -> fixture.admin.lookupTopic(TOPIC, callback));
    var segmentId =
        new SegmentId(TopicId.fromKey(topic.getTopicId()).getRangeId(0), segment.getEpoch());
    var update =
        UpdateReplica.newBuilder()
            .setReplica(CheckReplica.newBuilder().setSegment(segmentId.toKey()).setBroker(unknown))
            .setReplacedStorageId(replica.getStorageId());
    for (var step : List.of(update.build(), update.setComplete(true).build())) {
      fixture.<OperationResult>requireSuccess(callback ->
          fixture
              .cluster
              .getBrokers()
              .getFirst()
              .findInstance()
              .orElseThrow()
              .controlLoop()
              .router()
              .submitOperation(
                  Operation.newBuilder().setUpdateReplica(step).build(),
                  TimeUnit.SECONDS.toNanos(5),
                  callback));
    }

    assertThat(fixture.getHealth().getCounts().getUnderReplicatedCount()).isOne();
    fixture.runSeconds(600);
    fixture.awaitHealth();
    assertThat(fixture.listSegments().getFirst().getReplicasList()).contains(replica);
  }

  /** The lost voter is removed before its replacement is promoted. */
  @Test
  void reportsProblemUntilShardHasThreeVotersAgain() {
    ClusterFixture fixture = startCluster(5);
    SimulatedBroker voter =
        fixture
            .cluster
            .findBroker(Collections.max(fixture.getShard(0).getVoterIdsList()))
            .orElseThrow();
    fixture.cluster.getOperator().startAction(voter, ManageBrokerRequest.Action.DECLARE_LOST);
    fixture.cluster.removeBroker(voter);
    fixture.simulator.runUntil(() -> hasTwoVoters(fixture), Duration.ofMinutes(1));
    fixture.simulator.runFor(Duration.ofMillis(50));

    ClusterHealth health = fixture.getHealth();

    assertThat(hasTwoVoters(fixture)).isTrue();
    assertThat(health.getProblemsList())
        .anyMatch(problem -> problem.getDescription().startsWith("shards with a voter"));
  }

  private static boolean hasTwoVoters(ClusterFixture fixture) {
    return fixture.cluster.getBrokers().stream()
        .flatMap(broker ->
            broker
                .findInstance()
                .orElseThrow()
                .controlLoop()
                .shardHost()
                .describeReplicas()
                .stream())
        .anyMatch(replica ->
            replica.getMembersList().stream().filter(member -> member.getVoter()).count() == 2);
  }

  /** The survivor knows no shard from its hints, which must not pass for an empty cluster. */
  @ParameterizedTest(name = "replaced={0}")
  @ValueSource(booleans = {false, true})
  void protectsVolumesAndHealsWithoutHintFiles(boolean replaced) throws IOException {
    ClusterFixture fixture = startCluster(3);
    List<SimulatedBroker> brokers = List.copyOf(fixture.cluster.getBrokers());
    fixture.runSeconds(2);
    cutPower(fixture);
    for (SimulatedBroker broker : brokers) {
      removeShardsFromHints(broker);
    }
    List<Runnable> mounts =
        brokers.subList(replaced ? 2 : 1, 3).stream().map(SimulatedBroker::unmountDisk).toList();
    startBrokers(fixture);
    fixture.runSeconds(120);

    if (!replaced) {
      mounts.forEach(Runnable::run);
      startBrokers(fixture);
    }

    verifyCluster(fixture);
  }

  private static void removeShardsFromHints(SimulatedBroker broker) throws IOException {
    var file = new AtomicFile(broker.getMachine().getDisk(), HintStore.PATH, 1);
    MembershipHints.Builder hints =
        MembershipHints.parseFrom(file.readPayload().orElseThrow()).toBuilder();
    hints.getStateBuilder().clearShards();
    file.writePayload(hints.build().toByteArray());
  }

  @Test
  void stopsWhenVolumeIsMountedOverRunningBroker() {
    ClusterFixture fixture = startCluster(3);
    SimulatedBroker broker = fixture.cluster.getBrokers().getLast();
    broker.getMachine().cutPower();
    SimulatedDisk.Snapshot volume = broker.getMachine().getDisk().createSnapshot();
    broker.wipeDisk();
    broker.startIfStopped();
    List<Throwable> failures = new ArrayList<>();
    broker.getMachine().getProcess().setFailureHandler(failures::add);
    fixture.runSeconds(3);

    broker.getMachine().getDisk().restoreSnapshot(volume);
    fixture.runSeconds(10);

    assertThat(failures).singleElement().asString().contains("was mounted");
    broker.restartProcess();
    verifyCluster(fixture);
  }

  @Test
  void declareLostEndsWaitOfFiveVotersAfterAllRestarted() {
    ClusterFixture fixture = startCluster(6);
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    assertThat(voterIds).hasSize(5);
    SimulatedBroker absent = fixture.cluster.findBroker(Collections.max(voterIds)).orElseThrow();
    cutPower(fixture);
    fixture.cluster.getBrokers().stream()
        .filter(broker -> !broker.equals(absent))
        .forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(60);
    ClusterHealth health = fixture.getHealth();
    assertThat(health.getUnavailableShardIdsList()).containsExactly(0);
    assertThat(health.getProblemsList())
        .anyMatch(problem -> problem.getRemedy().contains("declare-lost"));

    fixture.cluster.getOperator().startAction(absent, ManageBrokerRequest.Action.DECLARE_LOST);
    fixture.cluster.removeBroker(absent);

    fixture.appendRecords(5);
    verifyCluster(fixture);
  }

  private static ClusterFixture startCluster(int brokerCount) {
    var fixture = new ClusterFixture(brokerCount, settings -> settings);
    OTHER_TOPICS.forEach(fixture::createTopic);
    fixture.appendRecords(100);
    fixture.awaitHealth();
    return fixture;
  }

  /** Starts with the replicas of the active segment. */
  private static List<SimulatedBroker> selectBrokers(ClusterFixture fixture, int count) {
    return fixture.listActiveReplicas().subList(0, count);
  }

  private static List<BrokerIdentity> listIdentities(List<SimulatedBroker> brokers) {
    return brokers.stream()
        .map(broker -> broker.findInstance().orElseThrow().context().identity())
        .toList();
  }

  private static boolean isLost(ClusterFixture fixture, BrokerIdentity disk) {
    return fixture.cluster.getBrokers().stream()
        .anyMatch(broker -> broker.findMembership().orElseThrow().isLost(disk));
  }

  private static void cutPower(ClusterFixture fixture) {
    fixture.cluster.getBrokers().forEach(broker -> broker.getMachine().cutPower());
  }

  private static void startBrokers(ClusterFixture fixture) {
    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
  }

  /** Most other topics keep a quorum of replicas, so some of these appends are acknowledged. */
  private static void appendThroughout(ClusterFixture fixture, int seconds) {
    for (int second = 0; second < seconds; second++) {
      fixture.sendRecord(TOPIC);
      fixture.sendRecord(OTHER_TOPICS.get(second % OTHER_TOPICS.size()));
      fixture.runSeconds(1);
    }
  }

  private static void verifyCluster(ClusterFixture fixture) {
    fixture.awaitAppends();
    fixture.awaitHealth();
    fixture.appendFailures.clear();
    OTHER_TOPICS.forEach(fixture::sendRecord);
    fixture.appendRecords(5);
    Stream.concat(Stream.of(TOPIC), OTHER_TOPICS.stream())
        .forEach(topic -> verifyAcknowledgedRecords(fixture, topic));
  }

  /** A range can also hold records whose appends timed out. */
  private static void verifyAcknowledgedRecords(ClusterFixture fixture, String topic) {
    NavigableMap<Long, Long> expectedIds = fixture.getRecordIds(topic);
    Map<Long, Long> readIds = new TreeMap<>();
    ConsumerCore consumer = fixture.startConsumer(topic, ConsumerConfig.DEFAULT, readIds);
    fixture.waitUntil(() -> readIds.containsKey(expectedIds.lastKey()));
    consumer.close();
    assertThat(readIds).containsAllEntriesOf(expectedIds);
  }
}
