package io.seglog.simulation.compaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.storage.SegmentStore;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compaction on whole simulated brokers, as a native client sees it. */
class CompactionTest extends CompactedTopicScenario {
  @Test
  void keepsLatestValuesAtTheirOffsetsAndRemovesTombstonesAfterTheirRetention() {
    startCluster("0s", "delete.retention.ms=60000");
    appendRecords("a=1", "b=1", "a=2", "c=1", "b", "c=2");
    awaitRecords("2:a=2", "4:b", "5:c=2");
    fixture.runSeconds(50 + MARGIN_SECONDS);
    assertThat(readRecords()).containsExactly("2:a=2", "4:b", "5:c=2");
    fixture.runSeconds(15);
    assertThat(readRecords()).containsExactly("2:a=2", "5:c=2");

    long commandCount = fixture.sumCounter("shard_commands");
    fixture.runSeconds(300);
    assertThat(fixture.sumCounter("shard_commands")).isEqualTo(commandCount);
    assertThat(
            fixture.cluster.getBrokers().stream()
                .flatMap(broker -> broker.findInstance().orElseThrow().dataLoops().stream())
                .mapToInt(loop -> loop.context().store().getSegmentCount())
                .sum())
        .isEqualTo(3);
  }

  @Test
  void removesTombstoneAlthoughPassesFollowEachOther() {
    startCluster("0s", "delete.retention.ms=10000");
    appendRecords("a=1", "a");
    for (int round = 0; round < 15 + Math.ceilDiv(MARGIN_SECONDS, 2); round++) {
      appendRecords("b=" + round);
      fixture.runSeconds(2);
    }
    assertThat(readRecords()).noneMatch(record -> record.contains("a"));
  }

  @Test
  void keepsLastRecordOfRangeEvenIfItIsAnExpiredTombstone() {
    startCluster("0s", "delete.retention.ms=0");
    appendRecords("a=1", "a");
    fixture.runSeconds(30);
    assertThat(readRecords()).containsExactly("1:a");
    appendRecords("b=1");
    awaitRecords("2:b=1");
  }

  @Test
  void waitsForMinimumLag() {
    startCluster("0s", "min.compaction.lag.ms=60000");
    appendRecords("a=1", "a=2");
    fixture.runSeconds(58);
    assertThat(readRecords()).hasSize(2);
    fixture.runSeconds(8);
    assertThat(readRecords()).containsExactly("1:a=2");
  }

  @Test
  void sealsAndCompactsAtMaximumLagWhateverTheDirtyRatio() {
    startCluster(
        "0s", "segment.ms=3600000", "min.cleanable.dirty.ratio=1", "max.compaction.lag.ms=20000");
    for (int round = 1; round <= 2; round++) {
      appendRecords("a=0", "a=" + round);
      fixture.runSeconds(25);
      assertThat(readRecords()).containsExactly((2 * round - 1) + ":a=" + round);
      fixture.runSeconds(25);
    }
  }

  @Test
  void sparesBatchesOfRecentProducer() {
    startCluster("10m");
    appendRecords("a=1", "a=2");
    fixture.runSeconds(590);
    assertThat(readRecords()).hasSize(2);
    fixture.runSeconds(50);
    assertThat(readRecords()).containsExactly("1:a=2");
  }

  @Test
  void compactsMoreKeysThanItsIndexHolds() {
    startCluster("0s");
    for (int round = 0; round < 2; round++) {
      int value = round;
      appendRecords(
          IntStream.range(0, 300).mapToObj(key -> key + "=" + value).toArray(String[]::new));
    }
    awaitRecords(
        IntStream.range(0, 300)
            .mapToObj(key -> (300 + key) + ":" + key + "=1")
            .toArray(String[]::new));
    assertThat(fixture.sumCounter("compaction_passes")).isGreaterThan(3);
  }

  @Test
  void ignoresRetentionUnlessPolicyIncludesDelete() {
    startCluster("0s", "retention.ms=1000");
    appendRecords("a=1", "a=2");
    fixture.runSeconds(60);
    assertThat(readRecords()).containsExactly("1:a=2");
    alterTopic("cleanup.policy", "delete, compact");
    fixture.runSeconds(3);
    assertThat(describeRange().segments()).isEmpty();
  }

  @Test
  void refusesNewRecordWithoutKeyAndKeepsEarlierOne() {
    startCluster("0s", "cleanup.policy=delete");
    assertThat(sendRecord(ProducerRecord.of(TOPIC, "old".getBytes(UTF_8))))
        .matches(Result::isSuccess);
    appendRecords("a=1", "a=2");
    alterTopic("cleanup.policy", "compact");
    awaitRecords("0:null=old", "2:a=2");
    assertThat(sendRecord(ProducerRecord.of(TOPIC, new byte[1])).getFailure().getMessage())
        .contains("has no key");
    appendRecords("a=3");
    awaitRecords("0:null=old", "3:a=3");
  }

  @Test
  void copiesOutputOffDecommissionedBrokerAfterPowerLoss() {
    startCluster("0s");
    appendRecords("a=1", "a=2");
    awaitRecords("1:a=2");
    fixture.cluster.getBrokers().forEach(broker -> broker.getMachine().cutPower());
    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    fixture.awaitHealth();
    List<SimulatedBroker> oldReplicas = fixture.listReplicas(describeRange().segments().getFirst());
    fixture.decommissionBroker(oldReplicas.getFirst());
    ClusterFixture.setPaused(oldReplicas.subList(1, 2), true);
    assertThat(fixture.listReplicas(describeRange().segments().getFirst())).hasSize(3);
    assertThat(readRecords()).containsExactly("1:a=2");
  }

  /** The first replica gets the order, and writes the output to the others. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void compactsAlthoughOneLinkIsBlocked(boolean blocksOrder) {
    startClusterWithOneValue();
    appendRecords("a", "b=1", FILLER, FILLER);
    List<SimulatedBroker> replicas = fixture.listReplicas(describeRange().segments().getFirst());
    SimulatedBroker source = blocksOrder ? getShardLeader() : replicas.getFirst();
    fixture.blockLink(
        source,
        replicas.stream()
            .filter(broker -> !broker.equals(source))
            .skip(blocksOrder ? 0 : 1)
            .findFirst()
            .orElseThrow());

    alterTopic("cleanup.policy", "compact");
    fixture.waitUntil(() -> fixture.sumCounter("compaction_records") > 0);
  }

  /** A follower with a reader keeps its sealed segments. A later reader makes it list them. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void returnsNoDeletedKeyFromFollowerThatMissedPolicyAndDeletion(boolean readsDuringRolls) {
    startClusterWithOneValue();
    SegmentInfo firstSegment = describeRange().segments().getFirst();
    SimulatedBroker shardLeader = getShardLeader();
    SimulatedBroker follower =
        fixture.listReplicas(firstSegment).stream()
            .skip(1)
            .filter(broker -> !broker.equals(shardLeader))
            .findFirst()
            .orElseThrow();
    String datacenter = follower.getSettings().getValue(BrokerSettings.DATACENTER);
    if (readsDuringRolls) {
      new ConsumerCore(
              fixture.cluster.addClient(Duration.ofSeconds(10), datacenter),
              ConsumerConfig.DEFAULT,
              createHandler(new TreeMap<>()))
          .assign(new TopicRange(TOPIC, 0), StartPosition.EARLIEST);
      fixture.runSeconds(1);
    }
    appendRecords(FILLER, FILLER, "a", "b=1", FILLER);
    SimulatedKafkaClient reader = connectKafkaClient(follower);
    assertThat(fetchKeys(reader, datacenter)).contains("a");

    // Of the two deletion notices, the follower gets only that of the tombstone's segment.
    fixture.blockLink(shardLeader, follower);
    switchToCompaction();
    for (var loop : follower.findInstance().orElseThrow().dataLoops()) {
      SegmentStore store = loop.context().store();
      List.copyOf(store.listSegments()).stream()
          .filter(segment -> segment.getSegmentId().epoch() == firstSegment.getEpoch() + 1)
          .forEach(store::deleteSegment);
    }

    assertThat(fetchKeys(reader, datacenter)).doesNotContain("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void returnsNoDeletedKeyFromDeposedLeader(boolean isPaused) {
    startClusterWithOneValue();
    SimulatedBroker leader = fixture.listReplicas(describeRange().segments().getFirst()).getFirst();
    SimulatedKafkaClient reader = connectKafkaClient(leader);
    assertThat(fetchKeys(reader, "")).containsExactly("a");

    fixture
        .simulator
        .getNetwork()
        .partitionHosts(
            List.of(leader.getMachine().getHostName()),
            fixture.cluster.getBrokers().stream()
                .filter(broker -> !broker.equals(leader))
                .map(broker -> broker.getMachine().getHostName())
                .toList());
    ClusterFixture.setPaused(List.of(leader), isPaused);
    fixture.runSeconds(5);
    appendRecords("a", "b=1", FILLER, FILLER);
    switchToCompaction();
    ClusterFixture.setPaused(List.of(leader), false);

    assertThat(fetchKeys(reader, "")).isEmpty();
  }

  private SimulatedBroker getShardLeader() {
    return fixture.cluster.findBroker(fixture.getShard(0).getLeaderId()).orElseThrow();
  }

  private void startClusterWithOneValue() {
    startCluster(
        "0s",
        "cleanup.policy=delete",
        "segment.ms=3600000",
        "segment.bytes=65536",
        "delete.retention.ms=0");
    appendRecords("a=1");
  }

  /** Returns once the key "a" and its tombstone are gone. */
  private void switchToCompaction() {
    alterTopic("cleanup.policy", "compact");
    fixture.waitUntil(() -> readRecords().stream().noneMatch(record -> record.contains(":a")));
  }

  private SimulatedKafkaClient connectKafkaClient(SimulatedBroker broker) {
    return new SimulatedKafkaClient(
        fixture.cluster, fixture.client.getEnvironment(), broker, SimulatedKafkaClient.JAVA);
  }

  /** Returns the keys that one fetch at offset 0 delivers. */
  private static List<String> fetchKeys(SimulatedKafkaClient reader, String rack) {
    return StreamSupport.stream(
            FetchResponse.recordsOrFail(reader.fetchPartition(TOPIC, rack, 0))
                .records()
                .spliterator(),
            false)
        .map(record -> UTF_8.decode(record.key()).toString())
        .toList();
  }
}
