package io.seglog.simulation.client;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static io.seglog.simulation.fixture.ClusterFixture.getMetric;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumers that name the data center of a follower. */
class FollowerReadTest {
  private static final TopicRange RANGE = new TopicRange(TOPIC, 0);

  private final ClusterFixture fixture = new ClusterFixture(6, settings -> settings);
  private final Map<Long, Long> readIds = new TreeMap<>();
  private SimulatedBroker leader;
  private SimulatedBroker follower;
  private SimulatedBroker otherFollower;
  private String datacenter;
  private ClientContext client;

  @BeforeEach
  void openSegment() {
    fixture.appendRecords(2);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    leader = replicas.getFirst();
    follower = replicas.get(1);
    otherFollower = replicas.get(2);
    datacenter = getDatacenter(follower);
    client = fixture.cluster.addClient(Duration.ofSeconds(10), datacenter);
  }

  @Test
  void pushesFromLocalReplicaAcrossRolls() {
    startConsumer();

    for (int i = 0; i < 300; i++) {
      fixture.appendRecords(1);
      fixture.simulator.runFor(Duration.ofMillis(30));
    }

    awaitRecords(Duration.ofMillis(50));
    assertThat(fixture.listSegments()).hasSizeGreaterThan(15);
    assertThat(fixture.cluster.getBrokers())
        .filteredOn(broker -> !getDatacenter(broker).equals(datacenter))
        .allMatch(broker -> getMetric(broker, "native_pushed_bytes") == 0);
  }

  @Test
  void sendsNoticeFramesOnlyOnQuietLinksWithReaders() {
    fixture.<TopicInfo>requireSuccess(callback ->
        fixture.admin.alterTopic(
            TOPIC, 0, Map.of("segment.bytes", "100000000"), Set.of(), callback));
    fixture.runSeconds(1);
    assertThat(fixture.cluster.sumCounters()).doesNotContainKey("replication_commit_notice_frames");
    startConsumer();
    long initialCount = fixture.sumCounter("replication_commit_notice_frames");

    for (int i = 0; i < 200; i++) {
      fixture.sendRecord(TOPIC);
      fixture.simulator.runFor(Duration.ofMillis(2));
    }

    fixture.awaitAppends();
    awaitRecords(Duration.ofMillis(20));
    assertThat(fixture.sumCounter("replication_commit_notice_frames") - initialCount)
        .isBetween(1L, 3L);
  }

  @Test
  void sendsSparseNoticesWithoutTimer() {
    fixture.<TopicInfo>requireSuccess(callback ->
        fixture.admin.alterTopic(
            TOPIC, 0, Map.of("segment.bytes", "100000000"), Set.of(), callback));
    startConsumer();
    for (int i = 0; i < 10; i++) {
      fixture.appendRecords(1);
      fixture.simulator.runFor(Duration.ofMillis(100));
    }

    fixture.appendRecords(1);

    awaitRecords(Duration.ofMillis(3));
  }

  /** All three replicas sync the batch, but the leader hears of none of the other two. */
  @Test
  void servesNoBatchThatLeaderHasNotCommitted() {
    startConsumer();
    fixture.blockLink(follower, leader);
    fixture.blockLink(otherFollower, leader);

    fixture.sendRecord(TOPIC);
    fixture.simulator.runFor(Duration.ofMillis(300));

    assertThat(follower.findStoredSegment(getSegmentId()).orElseThrow().getEndOffset())
        .isEqualTo(3);
    assertThat(readIds).hasSize(2);
  }

  @Test
  void redirectsReaderWithinOneSecondWhenFollowerIsCutOff() {
    startConsumer();
    fixture.runSeconds(20);
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      if (!broker.equals(follower)) {
        fixture.blockLink(broker, follower);
        fixture.blockLink(follower, broker);
      }
    }

    fixture.simulator.runUntil(
        () -> getMetric(follower, "native_subscriptions") == 0, Duration.ofSeconds(1));
    fixture.appendRecords(1);
    awaitRecords(Duration.ofMillis(100));
  }

  @Test
  void returnsToLocalReplicaAfterItRestarts() {
    startConsumer();
    follower.restartProcess();
    fixture.appendRecords(1);
    awaitRecords(Duration.ofMillis(200));

    fixture.runSeconds(15);

    assertThat(fixture.cluster.getBrokers())
        .filteredOn(broker -> getMetric(broker, "native_subscriptions") > 0)
        .extracting(FollowerReadTest::getDatacenter)
        .containsExactly(datacenter);
  }

  @Test
  void readsFromLeaderWhileLocalReplicaReturnsFromLongPause() {
    List<SimulatedBroker> localBrokers =
        fixture.cluster.listNeighbors(follower, List.of(BrokerSettings.DATACENTER));
    ClusterFixture.setPaused(localBrokers, true);
    fixture.runSeconds(6);
    ClusterFixture.setPaused(localBrokers, false);
    fixture.waitUntil(() -> {
      fixture.appendRecords(20);
      return fixture.listActiveReplicas().stream().anyMatch(localBrokers::contains);
    });

    ClusterFixture.startConsumer(client, TOPIC, ConsumerConfig.DEFAULT, readIds);

    awaitRecords(Duration.ofMillis(500));
  }

  @Test
  void redirectsKafkaConsumerToFollowerUnlessItReturnsWithoutProgress() {
    SimulatedKafkaClient leaderClient = connectKafkaClient(leader);

    PartitionData redirect = leaderClient.fetchPartition(TOPIC, datacenter, 0);
    PartitionData served = connectKafkaClient(follower).fetchPartition(TOPIC, datacenter, 0);
    PartitionData fallback = leaderClient.fetchPartition(TOPIC, datacenter, 0);

    assertThat(redirect.preferredReadReplica()).isEqualTo(follower.getId());
    assertThat(FetchResponse.recordsSize(redirect)).isZero();
    assertThat(FetchResponse.recordsOrFail(served).records()).hasSize(2);
    assertThat(fallback.preferredReadReplica()).isEqualTo(-1);
    assertThat(FetchResponse.recordsOrFail(fallback).records()).hasSize(2);
    fixture.runSeconds(1);
    assertThat(leaderClient.fetchPartition(TOPIC, datacenter, 2).preferredReadReplica())
        .isEqualTo(follower.getId());
  }

  @Test
  void refusesKafkaConsumerOfOtherRack() {
    assertThat(connectKafkaClient(follower).fetchPartition(TOPIC, "", 0).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  /** sarama sleeps for 2 s after an error. */
  @Test
  void namesLeaderAsPreferredReplicaToSarama() {
    var sarama =
        new SimulatedKafkaClient(fixture.cluster, client.getEnvironment(), follower, "sarama");

    PartitionData redirect = sarama.fetchPartition(TOPIC, "", 0);

    assertThat(redirect.errorCode()).isEqualTo(Errors.NONE.code());
    assertThat(redirect.preferredReadReplica()).isEqualTo(leader.getId());
    assertThat(FetchResponse.recordsSize(redirect)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3})
  void leavesOffsetOutOfRangeToLeader(long offset) {
    startConsumer();
    fixture.<Long>requireSuccess(callback -> fixture.admin.trimRange(RANGE, 1, callback));
    fixture.runSeconds(1);

    assertThat(connectKafkaClient(follower).fetchPartition(TOPIC, datacenter, offset).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(connectKafkaClient(leader).fetchPartition(TOPIC, datacenter, offset).errorCode())
        .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
  }

  /** The follower gets the delayed batches and their commit before the new start offset. */
  @Test
  void servesNoTrimmedRecordThatFollowerLacksWhenReadStarts() {
    startConsumer();
    var outcomes = new ArrayList<Object>();
    var consumer =
        new ConsumerCore(
            client,
            ConsumerConfig.DEFAULT,
            new RecordHandler() {
              @Override
              public void onRecord(TopicRange range, RecordCursor record) {
                outcomes.add(record.getOffset());
              }

              @Override
              public void onFailure(TopicRange range, Failure failure) {
                outcomes.add(failure.getCode());
              }
            });
    fixture.blockLink(leader, follower);
    fixture.appendRecords(2);
    fixture.<Long>requireSuccess(callback -> fixture.admin.trimRange(RANGE, 3, callback));

    consumer.assign(RANGE, StartPosition.ofOffset(2));
    fixture.simulator.runFor(Duration.ofMillis(50));
    fixture.simulator.getNetwork().healPartitions();
    fixture.simulator.runUntil(() -> !outcomes.isEmpty(), Duration.ofSeconds(10));

    assertThat(outcomes).containsExactly(ErrorCode.OFFSET_OUT_OF_RANGE);
  }

  private void startConsumer() {
    ClusterFixture.startConsumer(client, TOPIC, ConsumerConfig.DEFAULT, readIds);
    awaitRecords(Duration.ofSeconds(1));
    assertThat(getMetric(follower, "native_subscriptions")).isOne();
  }

  private void awaitRecords(Duration timeout) {
    fixture.simulator.runUntil(() -> readIds.equals(fixture.getRecordIds(TOPIC)), timeout);
  }

  private SegmentId getSegmentId() {
    return follower.findInstance().orElseThrow().dataLoops().stream()
        .flatMap(loop -> loop.context().store().listSegments().stream())
        .findFirst()
        .orElseThrow()
        .getSegmentId();
  }

  private SimulatedKafkaClient connectKafkaClient(SimulatedBroker broker) {
    return new SimulatedKafkaClient(
        fixture.cluster, client.getEnvironment(), broker, SimulatedKafkaClient.JAVA);
  }

  private static String getDatacenter(SimulatedBroker broker) {
    return broker.getSettings().getValue(BrokerSettings.DATACENTER);
  }
}
