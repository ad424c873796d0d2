package io.seglog.simulation.repair;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.MembershipSettings;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.maintenance.MaintenanceSettings;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.server.DataLoop;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.storage.SegmentStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow repair leaves the only copy of some segments on one broker. */
class LastCopyTest {
  private static final String QUARANTINE_PREFIX = "damaged-";

  @ParameterizedTest(name = "powerLoss={0}, delay={1}")
  @CsvSource({"true, 60s", "false, 1ms"})
  void emptyMountPointDoesNotReplaceVolume(boolean powerLoss, String delay) {
    ClusterFixture fixture = startWithLastCopy(delay);
    SimulatedBroker holder = fixture.cluster.getBrokers().getFirst();
    BrokerIdentity volume = getIdentity(holder);
    if (powerLoss) {
      fixture.cluster.getBrokers().forEach(broker -> broker.getMachine().cutPower());
    }

    Runnable mount = holder.unmountDisk();
    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(150);

    assertThat(isLost(fixture, volume)).isFalse();
    mount.run();
    holder.startIfStopped();
    fixture.verifyRecords(TOPIC);
  }

  @ParameterizedTest(name = "declaredLost={0}")
  @ValueSource(booleans = {false, true})
  void keepsQuarantineAfterPowerLoss(boolean declaredLost) {
    ClusterFixture fixture = startWithLastCopy("60s");
    SimulatedBroker holder = fixture.cluster.getBrokers().getFirst();
    BrokerIdentity volume = getIdentity(holder);
    fixture.cluster.getBrokers().forEach(broker -> broker.getMachine().cutPower());
    holder.markDiskCorrupted();
    SimulatedDisk disk = holder.getMachine().getDisk();
    disk.flipRandomBit("segments-0/catalog");
    disk.flipRandomBit("segments-0/catalog-copy");
    List<String> dataPaths =
        disk.listFiles().stream()
            .filter(path -> path.matches("segments-0/.*\\.(log|pack)"))
            .toList();
    assertThat(dataPaths).hasSizeGreaterThan(1);

    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(20);
    holder.startIfStopped();
    fixture.runSeconds(10);
    if (declaredLost) {
      fixture.admin.manageBroker(
          ManageBrokerRequest.newBuilder()
              .setBrokerId(holder.getId())
              .setAction(ManageBrokerRequest.Action.DECLARE_LOST)
              .setAcceptsShardLoss(true)
              .build(),
          _ -> {});
    }
    fixture.runSeconds(150);

    assertThat(disk.listFiles())
        .filteredOn(path -> path.startsWith(QUARANTINE_PREFIX))
        .map(path -> path.substring(path.indexOf('/') + 1))
        .containsAll(dataPaths);
    assertThat(isLost(fixture, volume)).isEqualTo(declaredLost);
  }

  /** More replicas are missing than the copies that a data loop starts at a time. */
  @Test
  void restoredBrokerReportsEveryMissingReplicaBeforeItIsReady() {
    var fixture =
        new ClusterFixture(
            3, 1, settings -> settings.withValue(MaintenanceSettings.REPAIR_RATE, "16KiB"));
    List<String> topics = IntStream.range(0, 100).mapToObj(index -> "topic-" + index).toList();
    for (String topic : topics) {
      fixture.<TopicInfo>requireSuccess(callback ->
          fixture.admin.createTopic(topic, 1, Map.of("segment.bytes", "4096"), callback));
    }
    SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
    SimulatedDisk.Snapshot backup = broker.getMachine().getDisk().createSnapshot();
    for (int index = 0; index < 50; index++) {
      topics.forEach(fixture::sendRecord);
      fixture.awaitAppends();
      fixture.runSeconds(1);
    }
    fixture.awaitHealth();
    long sealedCount = fixture.getHealth().getCounts().getSealedCount();
    assertThat(sealedCount).isGreaterThan(4500);

    broker.getMachine().cutPower();
    broker.getMachine().getDisk().restoreSnapshot(backup);
    broker.startIfStopped();
    fixture.simulator.runUntil(broker::isReady, Duration.ofMinutes(1));

    assertThat(fixture.getHealth().getCounts().getUnderReplicatedCount())
        .isGreaterThan(sealedCount - 100);
  }

  /** As after a seal that counts the previous process, and is applied after the first audit. */
  @Test
  void findsReplicaThatFirstAuditAfterRestartCouldNotSee() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.appendRecords(20);
    SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
    broker.restartProcess();
    fixture.awaitHealth();

    for (DataLoop loop : broker.findInstance().orElseThrow().dataLoops()) {
      SegmentStore store = loop.context().store();
      store.listSegments().stream().limit(1).forEach(store::deleteSegment);
    }
    fixture.runSeconds(100);

    assertThat(ClusterFixture.getMetric(broker, "replicas_missing")).isOne();
  }

  /** One broker is no voter, but only the shard knows whether it holds a last copy. */
  @Test
  void noBrokerIsSafeToStopWhileShardDoesNotAnswer() {
    var fixture =
        new ClusterFixture(
            6, 1, settings -> settings.withValue(MaintenanceSettings.REPAIR_RATE, "16KiB"));
    fixture.createTopic(TOPIC);
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    fixture.appendRecords(100);
    fixture.awaitHealth();

    fixture.cluster.getBrokers().stream()
        .filter(broker -> voterIds.contains(broker.getId()))
        .limit(3)
        .forEach(broker -> broker.getMachine().cutPower());
    fixture.runSeconds(20);

    ClusterHealth health = fixture.getHealth();
    assertThat(health.getStopBlockersMap()).hasSize(6);
  }

  private static ClusterFixture startWithLastCopy(String replacementDelay) {
    var fixture =
        new ClusterFixture(
            3,
            settings ->
                settings
                    .withValue(MaintenanceSettings.REPAIR_RATE, "4KiB")
                    .withValue(MembershipSettings.DISK_REPLACEMENT_DELAY, replacementDelay));
    fixture.appendRecords(600);
    fixture.awaitHealth();
    for (SimulatedBroker broker : fixture.cluster.getBrokers().subList(1, 3)) {
      broker.wipeDisk();
      broker.startIfStopped();
      fixture.waitUntil(broker::isReady);
      fixture.runSeconds(20);
    }
    assertThat(fixture.getHealth().getStopBlockersMap())
        .containsEntry(
            fixture.cluster.getBrokers().getFirst().getId(),
            "a segment on it has too few other live replicas");
    return fixture;
  }

  private static BrokerIdentity getIdentity(SimulatedBroker broker) {
    return broker.findInstance().orElseThrow().context().identity();
  }

  private static boolean isLost(ClusterFixture fixture, BrokerIdentity storage) {
    return fixture.cluster.getBrokers().getLast().findMembership().orElseThrow().isLost(storage);
  }
}
