package io.seglog.replication.compaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.message.CompactionPass;
import io.seglog.protocol.record.BatchBuilder;
import io.seglog.protocol.record.Compression;
import io.seglog.protocol.record.SparseBatchWriter;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SurvivorMemoryTest {
  private static final int RECORD_COUNT = 200;
  private static final int VALUE_BYTES = 20_000;
  private static final int MAX_PENDING_BYTES = 100_000;

  /** The records share one incompressible value, so the output is far larger than their batch. */
  @Test
  void boundsPendingOutputWithinOneCompressedBatch() {
    byte[] value = new byte[VALUE_BYTES];
    new Random(1).nextBytes(value);
    var builder = new BatchBuilder(0);
    for (int key = 0; key < RECORD_COUNT; key++) {
      builder.appendRecord(0, String.valueOf(key).getBytes(UTF_8), value, List.of());
    }
    builder.compressRecords(Compression.GZIP);
    var source = new BatchView();
    source.wrapBuffer(builder.buildBatch(1, (short) 0, 0), 0);
    var selector =
        new RecordSelector(
            CompactionPass.newBuilder().setEndOffset(RECORD_COUNT).build(), 0, 1 << 20, 1);
    selector.indexBatch(source);
    selector.finishIndex();
    var writer = new SparseBatchWriter(0, 1, 64 << 10);

    int copiedCount = 0;
    boolean isComplete;
    do {
      isComplete = selector.copySurvivors(source, writer, MAX_PENDING_BYTES);
      assertThat(writer.getPendingBytes()).isLessThan(MAX_PENDING_BYTES + 2 * VALUE_BYTES);
      copiedCount += countRecords(writer.takeBatches());
    } while (!isComplete);
    writer.closeBatches(RECORD_COUNT);

    assertThat(copiedCount + countRecords(writer.takeBatches())).isEqualTo(RECORD_COUNT);
  }

  private static int countRecords(ByteBuf batches) {
    var batch = new BatchView();
    int recordCount = 0;
    while (batches.isReadable()) {
      Frames.readVerifiedBatch(batches, batch);
      recordCount += batch.getRecordCount();
    }
    return recordCount;
  }
}
