package io.seglog.simulation.compaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.record.Compression;
import io.seglog.replication.compaction.CompactionSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.StorageSettings;
import io.seglog.storage.StoredSegment;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pass runs when it is due and no earlier, and takes only the memory and space that it may. */
class CompactionProgressTest extends CompactedTopicScenario {
  private static final int RESERVED_BYTES = 2 << 20;

  @Test
  void sparesRecentProducerForWholeDelayAfterEmptySeal() {
    startCluster("200s", "segment.ms=100000");
    appendRecords("a=1");
    fixture.runSeconds(90);
    appendRecords("a=2");
    fixture.runSeconds(195);
    assertThat(readRecords()).hasSize(2);
    fixture.runSeconds(60);
    assertThat(readRecords()).containsExactly("1:a=2");
  }

  @Test
  void removesTombstoneOnceItIsNoLongerTheLastRecord() {
    startCluster("0s", "delete.retention.ms=1000", "min.cleanable.dirty.ratio=0.9");
    appendRecords(FILLER, "a=1", "a");
    fixture.runSeconds(60);
    assertThat(readRecords()).hasSize(2).endsWith("2:a");
    assertThat(fixture.sumCounter("compaction_passes")).isOne();

    appendRecords("b=1");
    fixture.runSeconds(2 * (1 + MARGIN_SECONDS));
    assertThat(readRecords()).hasSize(2).endsWith("3:b=1");
  }

  @Test
  void removesLaterTombstoneAfterTrimOfEarlierOne() {
    startCluster(
        "0s", "cleanup.policy=compact,delete", "delete.retention.ms=20000", "segment.bytes=65536");
    appendRecords("a", FILLER);
    fixture.runSeconds(5);
    appendRecords("c", "d=1");
    fixture.runSeconds(5);
    fixture.<Long>requireSuccess(
        callback -> fixture.admin.trimRange(new TopicRange(TOPIC, 0), 2, callback));
    assertThat(readRecords()).containsExactly("2:c", "3:d=1");

    fixture.runSeconds(2 * (20 + MARGIN_SECONDS));

    assertThat(readRecords()).containsExactly("3:d=1");
  }

  @Test
  void removesTombstoneWhosePassHadWrongClock() {
    startCluster("0s", "delete.retention.ms=1000");
    fixture.runSeconds(5);
    int leaderId = fixture.getShard(0).getLeaderId();
    SimulatedBroker leader = fixture.cluster.findBroker(leaderId).orElseThrow();
    SimulatedBroker wrongBroker =
        fixture.getShard(0).getVoterIdsList().stream()
            .filter(id -> id != leaderId)
            .flatMap(id -> fixture.cluster.findBroker(id).stream())
            .findFirst()
            .orElseThrow();
    wrongBroker.getMachine().shiftWallClock(Duration.ofDays(365));
    leader.getMachine().killProcess();
    fixture.runSeconds(8);
    appendRecords("a=1", "a", "b=1");
    awaitRecords("1:a", "2:b=1");

    leader.startIfStopped();
    fixture.runSeconds(10 + 2 * (1 + MARGIN_SECONDS));

    assertThat(readRecords()).containsExactly("2:b=1");
  }

  @Test
  void compactsBeyondEmptySegmentOfUncleanSeal() {
    startCluster(
        9,
        settings ->
            settings
                .withValue(CompactionSettings.PRODUCER_DELAY, "0s")
                .withValue(CompactionSettings.INDEX_BYTES, "1MiB"),
        "cleanup.policy=delete",
        "segment.ms=20000");
    appendRecords("a=1");
    fixture.runSeconds(14);
    appendRecords("a=2");
    fixture.waitUntil(() -> describeRange().segments().size() == 2);
    SegmentInfo emptySegment = describeRange().segments().getLast();
    for (BrokerIdentity replica : emptySegment.getReplicasList().subList(0, 2)) {
      SimulatedBroker broker = fixture.cluster.findBroker(replica.getBrokerId()).orElseThrow();
      broker.wipeDisk();
      broker.startIfStopped();
    }
    fixture.runSeconds(5);
    fixture.<Empty>requireSuccess(
        callback -> fixture.admin.sealUncleanly(new TopicRange(TOPIC, 0), callback));
    appendRecords("a=3", "a=4");
    fixture.runSeconds(60);

    alterTopic("cleanup.policy", "compact");
    fixture.runSeconds(60);

    assertThat(readRecords()).singleElement().asString().endsWith("a=4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void compactsOnceDeletionOfCleanSegmentRaisesDirtyRatio(boolean trims) {
    startCluster(
        "0s",
        "cleanup.policy=compact,delete",
        "retention.ms=60000",
        "min.cleanable.dirty.ratio=0.5");
    appendRecords(FILLER);
    fixture.runSeconds(40);
    appendRecords("a=1", "a=2");
    fixture.runSeconds(10);
    assertThat(readRecords()).hasSize(3);

    if (trims) {
      fixture.<Long>requireSuccess(
          callback -> fixture.admin.trimRange(new TopicRange(TOPIC, 0), 1, callback));
    }
    fixture.runSeconds(trims ? 5 : 25);
    assertThat(readRecords()).containsExactly("2:a=2");
  }

  /** Indexing the dirty records takes many times as long as retention takes for one segment. */
  @Test
  void completesPassWhileRetentionDeletesItsOldestInputs() {
    startCluster(
        3,
        settings ->
            settings
                .withValue(CompactionSettings.PRODUCER_DELAY, "0s")
                .withValue(CompactionSettings.RATE, "100KiB"),
        "cleanup.policy=delete",
        "retention.ms=40000");
    for (int index = 0; index < 500; index++) {
      if (index == 250) {
        alterTopic("cleanup.policy", "compact,delete");
      }
      appendRecords(index % 7 + "=" + "x".repeat(4000));
      fixture.simulator.runFor(Duration.ofMillis(200));
      if (index == 350) {
        assertThat(fixture.sumCounter("compaction_records")).isPositive();
      }
    }
    fixture.runSeconds(5);
    assertThat(readRecords()).hasSize(7);
  }

  /** 160 records share one incompressible value, so their batch is 160 times smaller than they. */
  @Test
  void keepsRedundancyBetweenRecordsOfCompressedBatch() {
    appendCompressedBatch("32MiB", 160, 40_000);
    long inputBytes = getStoredBytes();
    alterTopic("cleanup.policy", "compact");
    fixture.waitUntil(() -> fixture.sumCounter("compaction_records") > 0);
    assertThat(getStoredBytes()).isLessThan(3 * inputBytes);
    assertThat(readRecords()).hasSize(160);
  }

  /** With chunks of 2 KiB, the copy of this one batch stops and continues at each record. */
  @Test
  void keepsEveryRecordOfBatchThatTakesManyWrites() {
    appendCompressedBatch("64KiB", 350, 20_000);
    alterTopic("cleanup.policy", "compact");
    fixture.waitUntil(() -> fixture.sumCounter("compaction_records") > 0);
    assertThat(readRecords()).hasSize(350);
  }

  @Test
  void stopsOutputBeforeItFillsTheDisks() {
    fillRange();
    limitFreeBytes(3 * RESERVED_BYTES);
    alterTopic("cleanup.policy", "compact");
    for (int index = 0; index < 600; index++) {
      fixture.simulator.runFor(Duration.ofMillis(100));
      assertThat(streamStores())
          .allMatch(store -> store.getHealth() == SegmentStore.Health.HEALTHY);
    }
    assertThat(fixture.sumCounter("compaction_failures")).isPositive();
  }

  @Test
  void deletesOutputOfFailedPassAlthoughNoBrokerAcceptsSegments() {
    fillRange();
    alterTopic("cleanup.policy", "compact");
    fixture.waitUntil(() -> streamOutputs().anyMatch(output -> output.getSizeBytes() > 1 << 20));
    limitFreeBytes(RESERVED_BYTES / 2);
    fixture.runSeconds(120);
    assertThat(streamOutputs()).isEmpty();
  }

  /** Seals one segment of 6 MB with distinct keys. */
  private void fillRange() {
    startCluster(
        3,
        settings ->
            settings
                .withValue(CompactionSettings.PRODUCER_DELAY, "0s")
                .withValue(CompactionSettings.INDEX_BYTES, "1MiB")
                .withValue(CompactionSettings.RATE, "1MiB")
                .withValue(StorageSettings.FILE_BYTES, "64KiB")
                .withValue(StorageSettings.RESERVED_BYTES, RESERVED_BYTES),
        "cleanup.policy=delete",
        "segment.ms=30000");
    for (int index = 0; index < 150; index++) {
      appendRecords(index + FILLER);
    }
    fixture.runSeconds(90);
  }

  private void appendCompressedBatch(String indexBytes, int recordCount, int valueBytes) {
    startCluster(
        3,
        settings ->
            settings
                .withValue(CompactionSettings.PRODUCER_DELAY, "0s")
                .withValue(CompactionSettings.INDEX_BYTES, indexBytes),
        "cleanup.policy=delete",
        "max.message.bytes=8388608");
    producer =
        new ProducerCore(
            fixture.client,
            ProducerConfig.DEFAULT
                .withBatchBytes(8 << 20)
                .withLinger(Duration.ofSeconds(1))
                .withCompression(Compression.ZSTD));
    byte[] value = new byte[valueBytes];
    new Random(1).nextBytes(value);
    sendRecords(
        IntStream.range(0, recordCount)
            .mapToObj(key -> ProducerRecord.of(TOPIC, String.valueOf(key).getBytes(UTF_8), value))
            .toList());
    fixture.runSeconds(5);
  }

  private void sendRecords(List<ProducerRecord> records) {
    records.subList(0, records.size() - 1).forEach(record -> sendRecord(record, _ -> {}));
    assertThat(sendRecord(records.getLast()).isSuccess()).isTrue();
  }

  private long getStoredBytes() {
    return describeRange().segments().stream().mapToLong(SegmentInfo::getSizeBytes).sum();
  }

  private void limitFreeBytes(long freeBytes) {
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      broker.getMachine().getDisk().limitFreeBytes(freeBytes);
    }
  }

  private Stream<SegmentStore> streamStores() {
    return fixture.cluster.getBrokers().stream()
        .flatMap(broker -> broker.findInstance().orElseThrow().dataLoops().stream())
        .map(loop -> loop.context().store());
  }

  private Stream<StoredSegment> streamOutputs() {
    return streamStores()
        .flatMap(store -> store.listSegments().stream())
        .filter(segment -> segment.getSegmentId().epoch() < 0);
  }
}
