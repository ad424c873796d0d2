package io.seglog.simulation.coordinator;

import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.client.common.TopicRange;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.AbortedIntervals;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.ControlRecord;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No reader gets an aborted record after retention, from another replica, or after a lost marker.
 */
final class TransactionDamageTest {
  private static final String TOPIC = "events";
  private static final byte[] FIRST_VALUE = "first value".getBytes(StandardCharsets.UTF_8);

  /** Gives a batch a chunk of its own, so that it survives damage to its neighbors. */
  private static final String PADDING = " ".repeat(1 << 16);

  private final TransactionCluster cluster =
      new TransactionCluster(Long.getLong("simulation.seed", 1), 6, Settings.DEFAULTS);
  private final RangeProbe probe = new RangeProbe(cluster, TOPIC, Map.of());
  private final List<String> expected = new ArrayList<>();

  @Test
  void hidesUnlistedAbortWhoseMarkerIsLost() throws IOException {
    WireProducer producer = startProducer(Protocol.VERSION_2);
    long number = producer.getFirstTransaction().getNumber();
    writeTransaction(producer, "aborted" + PADDING, /* commits= */ false);
    WireProducer spanning = WireProducer.startProducer(cluster, "spanning", Protocol.VERSION_2);
    assertThat(spanning.sendValue(TOPIC, "spanning" + PADDING)).isEqualTo(NONE);
    writeUnlistedAborts();
    probe.sealSegment(/* moves= */ false);
    assertThat(spanning.endTransaction(true)).isEqualTo(NONE);
    expected.addFirst("spanning" + PADDING);

    loseBatches(List.of(encodeControl(ControlRecord.Type.ABORT, number)));

    probe.verifyCommittedValues(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hidesVersion1AbortThatLosesItsMarker(boolean isSealed) throws IOException {
    WireProducer producer = startProducer(Protocol.VERSION_1);
    long number = producer.getFirstTransaction().getNumber();
    writeTransaction(producer, "aborted" + PADDING, /* commits= */ false);
    writeTransaction(producer, "committed" + PADDING, /* commits= */ true);
    writeUnlistedAborts();
    if (isSealed) {
      probe.sealSegment(/* moves= */ false);
    }

    loseBatches(List.of(encodeControl(ControlRecord.Type.ABORT, number)));

    probe.verifyCommittedValues(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hidesOpenVersion1TransactionThatLosesItsFirstBatch(boolean losesMarker) throws IOException {
    WireProducer producer = startProducer(Protocol.VERSION_1);
    long number = producer.getFirstTransaction().getNumber();
    writeTransaction(producer, "committed", /* commits= */ true);
    assertThat(producer.sendValue(TOPIC, new String(FIRST_VALUE, StandardCharsets.UTF_8)))
        .isEqualTo(NONE);
    assertThat(producer.sendValue(TOPIC, "aborted")).isEqualTo(NONE);
    var patterns = new ArrayList<>(List.of(Unpooled.wrappedBuffer(FIRST_VALUE)));
    if (losesMarker) {
      patterns.add(encodeControl(ControlRecord.Type.COMMIT, number));
    }

    loseBatches(patterns);
    assertThat(producer.initialize(60_000)).isEqualTo(NONE);
    writeTransaction(producer, "next", /* commits= */ true);

    probe.verifyCommittedValues(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void showsCommitThatLosesItsMarker(boolean isSealed) throws IOException {
    WireProducer producer = startProducer(Protocol.VERSION_2);
    writeTransaction(producer, "first aborted" + PADDING, /* commits= */ false);
    long number = producer.getFirstTransaction().getNumber();
    writeTransaction(producer, "first committed" + PADDING, /* commits= */ true);
    writeTransaction(producer, "second committed" + PADDING, /* commits= */ true);
    writeUnlistedAborts();
    if (isSealed) {
      probe.sealSegment(/* moves= */ false);
    }

    loseBatches(List.of(encodeControl(ControlRecord.Type.COMMIT, number)));

    probe.verifyCommittedValues(expected);
  }

  @Test
  void hidesRestOfAbortWhoseFirstSegmentHasExpired() {
    WireProducer producer = startProducer(Protocol.VERSION_1);
    assertThat(producer.sendValue(TOPIC, "expired")).isEqualTo(NONE);
    probe.sealSegment(/* moves= */ false);
    cluster.shards.runSeconds(30);
    assertThat(producer.sendValue(TOPIC, "aborted")).isEqualTo(NONE);
    probe.<TopicInfo>callAdmin((admin, done) ->
        admin.alterTopic(TOPIC, 0, Map.of("retention.ms", "25000"), Set.of(), done));
    cluster.shards.runSeconds(5);
    assertThat(probe.findOffset(ClientMethods.EARLIEST_TIMESTAMP, Isolation.READ_COMMITTED))
        .isEqualTo(1);
    assertThat(probe.findEndOffset(Isolation.READ_COMMITTED)).isEqualTo(1);

    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    writeTransaction(producer, "committed", /* commits= */ true);

    probe.verifyCommittedValues(expected);
    probe.sealSegment(/* moves= */ true);
    probe.verifyCommittedValues(expected);
  }

  @Test
  void readFromOtherReplicaEndsAtOwnCommitOffset() throws IOException {
    var plainProducer =
        new ProducerCore(
            cluster.shards.cluster.addClient(Duration.ofSeconds(10)), ProducerConfig.DEFAULT);
    // The records exceed the cache, so a read of the first one needs a disk.
    for (int count = 0; count < 8; count++) {
      plainProducer.send(
          ProducerRecord.of(TOPIC, null, count == 0 ? FIRST_VALUE : new byte[100_000]),
          new SendCallback() {
            @Override
            public void onAcknowledged(RangeId rangeId, long offset) {}

            @Override
            public void onFailed(Failure failure) {}
          });
      cluster.simulator.runFor(Duration.ofMillis(100));
    }
    WireProducer producer = startProducer(Protocol.VERSION_2);
    SimulatedBroker leader = probe.getLeader();
    SimulatedKafkaClient reader = cluster.connect(leader, SimulatedKafkaClient.JAVA);
    damageBytes(leader, Unpooled.wrappedBuffer(FIRST_VALUE));
    leader.getMachine().getDisk().setLatency(Duration.ofMillis(100), Duration.ofMillis(100));

    FetchRequestData request =
        SimulatedKafkaClient.createFetchRequest(TOPIC, "", 0)
            .setIsolationLevel((byte) 1)
            .setMaxWaitMs(5000);
    reader.sendRequest(request, 11);
    cluster.simulator.runFor(Duration.ofMillis(20));
    assertThat(producer.sendValue(TOPIC, "open")).isEqualTo(NONE);

    var response = (FetchResponseData) reader.awaitResponse().orElseThrow();
    var records = (MemoryRecords) response.responses().getFirst().partitions().getFirst().records();
    assertThat(records.batches()).extracting(RecordBatch::isTransactional).containsOnly(false);
  }

  private WireProducer startProducer(Protocol protocol) {
    var producer = new WireProducer(cluster, "id", protocol);
    assertThat(producer.initialize(3_600_000)).isEqualTo(NONE);
    return producer;
  }

  private void writeTransaction(WireProducer producer, String value, boolean commits) {
    assertThat(producer.sendValue(TOPIC, value)).isEqualTo(NONE);
    assertThat(producer.endTransaction(commits)).isEqualTo(NONE);
    if (commits) {
      expected.add(value);
    }
  }

  private void writeUnlistedAborts() {
    WireProducer producer = WireProducer.startProducer(cluster, "other", Protocol.VERSION_2);
    for (int index = 0; index <= AbortedIntervals.MAX_LISTED_COUNT; index++) {
      writeTransaction(producer, "aborted " + index, /* commits= */ false);
      writeTransaction(producer, "committed " + index, /* commits= */ true);
    }
  }

  /** Returns the bytes of the record, which do not depend on its batch. */
  private static ByteBuf encodeControl(ControlRecord.Type type, long number) {
    ByteBuf bytes = Unpooled.buffer();
    new ControlRecord(type, number).createBatch(0, (short) 0, 0).copyBytesTo(bytes);
    return bytes.skipBytes(BatchView.HEADER_SIZE_BYTES);
  }

  /** Damages every copy of the batches with these patterns, and seals the range uncleanly. */
  private void loseBatches(List<ByteBuf> patterns) throws IOException {
    cluster.shards.runSeconds(1);
    List<SimulatedBroker> brokers = cluster.shards.cluster.getBrokers();
    brokers.forEach(broker -> broker.getMachine().killProcess());
    for (SimulatedBroker broker : brokers) {
      for (ByteBuf pattern : patterns) {
        damageBytes(broker, pattern);
      }
    }
    brokers.forEach(SimulatedBroker::startIfStopped);
    // The read lets each replica notice its damage.
    var _ = probe.consumeValues(Isolation.READ_UNCOMMITTED, Integer.MAX_VALUE);
    probe.<Empty>callAdmin((admin, done) -> admin.sealUncleanly(new TopicRange(TOPIC, 0), done));
    cluster.shards.runSeconds(30);
    assertThat(probe.describeRange().segments()).anyMatch(SegmentInfo::getUnclean);
  }

  private static void damageBytes(SimulatedBroker broker, ByteBuf pattern) throws IOException {
    SimulatedDisk disk = broker.getMachine().getDisk();
    for (String path : disk.listFiles()) {
      try (DiskFile file = disk.openFile(path)) {
        ByteBuffer contents = ByteBuffer.allocate((int) file.getSizeBytes());
        file.read(contents, 0);
        Pattern.compile(Pattern.quote(pattern.toString(StandardCharsets.ISO_8859_1)))
            .matcher(new String(contents.array(), StandardCharsets.ISO_8859_1))
            .results()
            .forEach(match -> disk.flipBit(path, match.start()));
      }
    }
  }
}
