package io.seglog.simulation.usage;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.server.Broker;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A team at its storage quota is refused, can free space, and causes no error for another team. */
class StorageQuotaTest {
  private static final String FULL_TOPIC = "full.events";
  private static final String OTHER_TOPIC = "fuller";
  private static final int QUOTA_RECORD_COUNT = 100;
  private static final int RECORDS_PER_SECOND = 20;

  private final ClusterFixture fixture = new ClusterFixture(6, 4, settings -> settings);
  private int otherRecordCount;

  @BeforeEach
  void fillQuota() {
    // The whole quota fits in the active segment, which only a seal can free.
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(FULL_TOPIC, 1, Map.of(), callback));
    fixture.createTopic(OTHER_TOPIC);
    setQuota("full.", QUOTA_RECORD_COUNT * ClusterFixture.RECORD_BYTES);
    setQuota("f", 1 << 30);
    appendForSeconds(10);
  }

  @AfterEach
  void verifyOtherTeam() {
    assertThat(fixture.getRecordIds(OTHER_TOPIC)).hasSize(otherRecordCount);
    fixture.verifyRecords(OTHER_TOPIC);
  }

  @Test
  void refusesDefinitelyWithinOneIntervalAndStoresNoRefusedRecord() {
    assertThat(fixture.getRecordIds(FULL_TOPIC).size())
        .isBetween(QUOTA_RECORD_COUNT * 97 / 100, QUOTA_RECORD_COUNT + RECORDS_PER_SECOND * 5 / 2);
    assertThat(fixture.appendFailures)
        .isNotEmpty()
        .allSatisfy(failure -> {
          assertThat(failure.getCode()).isEqualTo(ErrorCode.STORAGE_QUOTA_EXCEEDED);
          assertThat(failure.getMessage()).contains("\"full.\"", "409600");
        });

    setQuota("full.", 1 << 20);

    assertThat(appendForSeconds(1)).isEqualTo(RECORDS_PER_SECOND);
    fixture.verifyRecords(FULL_TOPIC);
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "trim", "retention.ms", "retention.bytes", "removal"})
  void acceptsAppendsAgainAfterSpaceIsFreed(String method) {
    switch (method) {
      case "delete" -> {
        fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(FULL_TOPIC, callback));
        fixture.getRecordIds(FULL_TOPIC).clear();
        fixture.createTopic(FULL_TOPIC);
      }
      case "trim" ->
          fixture.<Long>requireSuccess(callback ->
              fixture.admin.trimRange(
                  new TopicRange(FULL_TOPIC, 0),
                  fixture.getRecordIds(FULL_TOPIC).size(),
                  callback));
      case "removal" ->
          fixture.<Map<String, String>>requireSuccess(callback ->
              fixture.admin.changeClusterSettings(
                  ClusterSetting.Kind.STORAGE_QUOTA, Map.of(), Set.of("full."), callback));
      default ->
          fixture.<TopicInfo>requireSuccess(callback ->
              fixture.admin.alterTopic(FULL_TOPIC, 0, Map.of(method, "0"), Set.of(), callback));
    }
    fixture.runSeconds(6);

    assertThat(appendForSeconds(1)).isEqualTo(RECORDS_PER_SECOND);
  }

  /** The measuring broker learns of the first quota before the others, and measures at once. */
  @Test
  void reportsAllStoredBytesInFirstRefusal() {
    fixture.<Map<String, String>>requireSuccess(callback ->
        fixture.admin.changeClusterSettings(
            ClusterSetting.Kind.STORAGE_QUOTA, Map.of(), Set.of("full.", "f"), callback));
    int topicCount = 24;
    for (int index = 0; index < topicCount; index++) {
      fixture.createTopic("new." + index);
      fixture.sendRecord("new." + index);
    }
    fixture.runSeconds(5);
    fixture.appendFailures.clear();

    var quota =
        ClusterSetting.newBuilder()
            .setKind(ClusterSetting.Kind.STORAGE_QUOTA)
            .setName("new.")
            .setValue("1");
    Broker measuring = fixture.cluster.getBrokers().getFirst().findInstance().orElseThrow();
    MembershipService membership = measuring.controlLoop().membership();
    long epochMillis = measuring.controlLoop().environment().clock().getEpochMillis();
    measuring
        .getEventLoop()
        .execute(() ->
            membership.publishSettings(
                List.of(membership.getSettingTable().assignVersion(quota.build(), epochMillis)),
                _ -> {}));
    while (fixture.appendFailures.isEmpty()) {
      fixture.simulator.runFor(Duration.ofMillis(100));
      fixture.sendRecord("new.0");
    }

    String storedBytes =
        fixture.appendFailures.getFirst().getMessage().replaceAll(".* store (\\d+) bytes.*", "$1");
    assertThat(Long.parseLong(storedBytes))
        .isGreaterThan((long) topicCount * ClusterFixture.RECORD_BYTES);
  }

  @Test
  void keepsRefusingAfterTheMeasuringBrokerFails() {
    fixture.cluster.getBrokers().getFirst().getMachine().killProcess();

    assertThat(appendForSeconds(40)).isZero();

    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(FULL_TOPIC, callback));
    fixture.getRecordIds(FULL_TOPIC).clear();
    fixture.createTopic(FULL_TOPIC);
    fixture.runSeconds(3);
    assertThat(appendForSeconds(1)).isEqualTo(RECORDS_PER_SECOND);
  }

  @Test
  void refusesAgainAfterPowerLossOnAllBrokers() {
    fixture.cluster.getBrokers().forEach(broker -> broker.getMachine().cutPower());
    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    fixture.awaitHealth();
    fixture.runSeconds(3);

    assertThat(appendForSeconds(2)).isZero();
    assertThat(fixture.appendFailures.getLast().getCode())
        .isEqualTo(ErrorCode.STORAGE_QUOTA_EXCEEDED);
  }

  /** Appends for both teams, and returns how many records of the limited one were acknowledged. */
  private int appendForSeconds(int seconds) {
    int initialCount = fixture.getRecordIds(FULL_TOPIC).size();
    for (int tick = 0; tick < seconds * RECORDS_PER_SECOND; tick++) {
      fixture.sendRecord(FULL_TOPIC);
      fixture.sendRecord(OTHER_TOPIC);
      otherRecordCount++;
      fixture.simulator.runFor(Duration.ofSeconds(1).dividedBy(RECORDS_PER_SECOND));
    }
    fixture.awaitAppends();
    return fixture.getRecordIds(FULL_TOPIC).size() - initialCount;
  }

  private void setQuota(String prefix, long limitBytes) {
    fixture.<Map<String, String>>requireSuccess(callback ->
        fixture.admin.changeClusterSettings(
            ClusterSetting.Kind.STORAGE_QUOTA,
            Map.of(prefix, String.valueOf(limitBytes)),
            Set.of(),
            callback));
  }
}
