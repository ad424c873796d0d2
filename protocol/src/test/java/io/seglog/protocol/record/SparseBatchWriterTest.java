package io.seglog.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SparseBatchWriterTest {
  @ParameterizedTest
  @EnumSource
  void coversEveryOffsetAndKeepsEachRecordAtItsOwn(Compression compression) {
    List<Long> offsets = List.of(7L, 8L, 20L, 21L, 22L, 3L * SparseBatchWriter.MAX_OFFSET_COUNT);
    var writer = new SparseBatchWriter(5, 1, 1000);
    var batch = new BatchView();
    var cursor = new RecordCursor();
    for (long offset : offsets) {
      var builder = new BatchBuilder(0);
      builder.appendRecord(
          -offset, new byte[1], new byte[300], List.of(new RecordHeader("name", null)));
      builder.compressRecords(compression);
      batch.wrapBuffer(builder.buildBatch(1, (short) 0, 0), 0);
      batch.assignOffset(offset, 1);
      batch.setAppendTime(offset / 20);
      cursor.openBatch(batch);
      cursor.nextRecord();
      writer.copyRecord(batch, cursor);
    }
    writer.closeBatches(5L * SparseBatchWriter.MAX_OFFSET_COUNT);

    var readOffsets = new ArrayList<Long>();
    long endOffset = 5;
    ByteBuf batches = writer.takeBatches();
    assertThat(writer.getSizeBytes()).isEqualTo(batches.readableBytes());
    while (batches.isReadable()) {
      Frames.readVerifiedBatch(batches, batch);
      assertThat(batch.getBaseOffset()).isEqualTo(endOffset);
      endOffset = batch.getEndOffset();
      cursor.openBatch(batch);
      while (cursor.nextRecord()) {
        readOffsets.add(cursor.getOffset());
        assertThat(Compression.fromAttributes(batch.getAttributes())).isEqualTo(compression);
        assertThat(cursor.getCreateTimestamp()).isEqualTo(-cursor.getOffset());
        assertThat(cursor.getTimestamp()).isEqualTo(cursor.getOffset() / 20);
        assertThat(cursor.copyValue()).hasSize(300);
        assertThat(cursor.copyHeaders()).hasSize(1);
      }
      assertThat(batch.getRecordCount() == 0 || readOffsets.getLast() == endOffset - 1).isTrue();
    }
    assertThat(readOffsets).isEqualTo(offsets);
    assertThat(endOffset).isEqualTo(5L * SparseBatchWriter.MAX_OFFSET_COUNT);
  }
}
