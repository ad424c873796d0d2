package io.seglog.simulation.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.metadata.state.ShardSnapshots;
import io.seglog.protocol.TopicNames;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.fuzz.FuzzInputs;
import io.seglog.simulation.recovery.ShardBackup;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Damages the state in a backup, which has the format of a snapshot, behind its checksum. */
class SnapshotFuzzTest {
  private static final String TOPIC = "events";

  private final TransactionCluster cluster =
      new TransactionCluster(Long.getLong("simulation.seed", 1), 3, Settings.DEFAULTS, TOPIC);

  @Test
  void decodesOrRejectsMutatedState() {
    byte[] state = createState();
    var inputs = new FuzzInputs(cluster.shards.cluster.getSampler());
    int decodedCount = 0;

    for (int round = 0; round < FuzzInputs.ROUND_COUNT; round++) {
      List<ByteString> chunks;
      try {
        chunks = encodeAgain(List.of(ByteString.copyFrom(inputs.mutateBytes(state))));
      } catch (RuntimeException | AssertionError _) {
        // These fail only the replica or the recovery. An OutOfMemoryError would stop the broker.
        continue;
      }
      decodedCount++;
      assertThat(encodeAgain(chunks)).isEqualTo(chunks);
    }

    assertThat(decodedCount).isPositive();
  }

  /** A recovery also encodes the state before it installs it. */
  private static List<ByteString> encodeAgain(List<ByteString> chunks) {
    return ShardSnapshots.captureState(ShardSnapshots.decodeState(0, chunks)).get();
  }

  /** Includes sealed segments with an abort, an open transaction, offsets and registers. */
  private byte[] createState() {
    WireProducer producer =
        WireProducer.startProducer(cluster, "id", WireProducer.Protocol.VERSION_2);
    for (boolean commits : List.of(true, false)) {
      writeTransaction(producer);
      assertThat(producer.endTransaction(commits)).isEqualTo(Errors.NONE);
    }
    writeTransaction(producer);
    cluster.restartBrokers();
    assertThat(producer.sendValue(TOPIC, "value")).isEqualTo(Errors.NONE);
    return ShardBackup.readBackup(
            cluster.simulator, cluster.shards.admin, TopicNames.hashName(TOPIC))
        .state()
        .toByteArray();
  }

  private static void writeTransaction(WireProducer producer) {
    assertThat(producer.sendValue(TOPIC, "value")).isEqualTo(Errors.NONE);
    assertThat(producer.sendOffset(TOPIC, 1)).isEqualTo(Errors.NONE);
  }
}
