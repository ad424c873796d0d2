package io.seglog.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A record that an append accepts is still within the limits after a long gap. */
class CompactedRecordLimitsTest {
  private static final long OFFSET = SparseBatchWriter.MAX_OFFSET_COUNT - 1;

  /** With a key of one byte, a record has this many bytes more than a large value. */
  private static final int RECORD_OVERHEAD_BYTES = 10;

  /** Without compression, the batch's header and the record's length field count too. */
  @ParameterizedTest
  @CsvSource({"GZIP, 0", "ZSTD, 2", "NONE, 65"})
  void keepsLongestRecordAndItsBatchWithinLimits(Compression compression, int marginBytes) {
    int valueBytes = BatchView.MAX_SIZE_BYTES - RECORD_OVERHEAD_BYTES - marginBytes;
    ByteBuf source = buildBatch(compression, valueBytes);
    assertThat(new BatchValidator().validateBatch(source, 0, source.writerIndex())).isNull();

    BatchView output = compactBatch(source);

    assertThat(output.getSizeBytes()).isLessThanOrEqualTo(BatchView.MAX_SIZE_BYTES);
    assertThat(output.getBaseOffset()).isEqualTo(OFFSET);
    assertThat(
            new BatchValidator()
                .validateBatch(output.getBuffer(), output.getStartIndex(), output.getSizeBytes()))
        .isNull();
  }

  @Test
  void readsButDoesNotAcceptRecordThatEarlierCompactionHasLengthened() {
    int valueBytes = BatchView.MAX_SIZE_BYTES - RECORD_OVERHEAD_BYTES + 3;
    ByteBuf stored = buildBatch(Compression.GZIP, valueBytes);
    assertThat(new BatchValidator().validateBatch(stored, 0, stored.writerIndex())).isNotNull();

    var batch = new BatchView();
    batch.wrapBuffer(stored, 0);
    assertThat(openRecord(batch).getValueSizeBytes()).isEqualTo(valueBytes);
  }

  @ParameterizedTest
  @EnumSource
  void keepsCodecOfRecordThatDoesNotShrink(Compression compression) {
    var builder = new BatchBuilder(0);
    builder.appendRecord(0, new byte[1], new byte[1], List.of());
    builder.appendRecord(0, new byte[1], new byte[1000], List.of());
    builder.compressRecords(compression);

    BatchView output = compactBatch(builder.buildBatch(1, (short) 0, 0));

    assertThat(Compression.fromAttributes(output.getAttributes())).isEqualTo(compression);
    assertThat(openRecord(output).getValueSizeBytes()).isOne();
  }

  private static ByteBuf buildBatch(Compression compression, int valueBytes) {
    var builder = new BatchBuilder(valueBytes);
    builder.appendRecord(0, new byte[1], new byte[valueBytes], List.of());
    builder.compressRecords(compression);
    return builder.buildBatch(1, (short) 0, 0);
  }

  /** Keeps only the first record of {@code source}, and returns the batch that holds it. */
  private static BatchView compactBatch(ByteBuf source) {
    var batch = new BatchView();
    batch.wrapBuffer(source, 0);
    batch.assignOffset(OFFSET, 1);
    var writer = new SparseBatchWriter(0, 1, 64 << 10);
    writer.copyRecord(batch, openRecord(batch));
    writer.closeBatches(OFFSET + 1);
    for (ByteBuf batches = writer.takeBatches(); batches.isReadable(); ) {
      Frames.readVerifiedBatch(batches, batch);
    }
    return batch;
  }

  private static RecordCursor openRecord(BatchView batch) {
    var cursor = new RecordCursor();
    cursor.openBatch(batch);
    assertThat(cursor.nextRecord()).isTrue();
    return cursor;
  }
}
