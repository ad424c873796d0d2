package io.seglog.replication.follower;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.replication.peer.ReplicationFrames;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaPrefetcherTest {
  private static final int BATCH_BYTES = 3000;

  /** Both slots are fenced. */
  private final ReplicaPrefetcher prefetcher = new ReplicaPrefetcher(Collections.nCopies(2, null));

  private final ByteBuf payload = Unpooled.buffer();

  @Test
  void coversAtMost32BatchesOfBothTypes() {
    for (int index = 0; index < 16; index++) {
      writeEntry(ReplicationFrames.BATCH, 0, BATCH_BYTES);
      writeEntry(ReplicationFrames.BARE_BATCH, 1, BATCH_BYTES);
    }
    int expectedIndex = payload.writerIndex();
    writeEntry(ReplicationFrames.BATCH, 0, BATCH_BYTES);

    assertThat(prefetcher.prefetchReplicas(payload)).isEqualTo(expectedIndex);
    assertThat(payload.readerIndex()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1,0,3000", "2,-1,3000", "2,2,3000", "2,0,-1", "2,0,3001", "2,0,2147483647"})
  void stopsAtOtherTypeAndAtInvalidSlotOrSize(int type, int slot, int declaredBytes) {
    writeEntry(ReplicationFrames.BATCH, 0, BATCH_BYTES);
    int expectedIndex = payload.writerIndex();
    writeEntry(type, slot, declaredBytes);

    assertThat(prefetcher.prefetchReplicas(payload)).isEqualTo(expectedIndex);
  }

  private void writeEntry(int type, int slot, int declaredBytes) {
    payload.writeByte(type).writeInt(slot);
    payload.writeZero(type == ReplicationFrames.BATCH ? Long.BYTES : 0);
    var batch = new BatchView();
    batch.wrapBuffer(payload, payload.writerIndex());
    payload.writeZero(BATCH_BYTES);
    batch.setSizeBytes(declaredBytes);
  }
}
