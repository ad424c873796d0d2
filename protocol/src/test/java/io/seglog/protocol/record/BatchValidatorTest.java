package io.seglog.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jpountz.lz4.LZ4FrameOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xerial.snappy.Snappy;

class BatchValidatorTest {
  private static final int LENGTH_INDEX = 8;
  private static final int MAGIC_INDEX = 16;
  private static final int ATTRIBUTES_INDEX = 21;
  private static final int LAST_OFFSET_DELTA_INDEX = 23;
  private static final int MAX_TIMESTAMP_INDEX = 35;
  private static final int BASE_SEQUENCE_INDEX = 53;
  private static final int RECORD_COUNT_INDEX = 57;
  private static final int RECORDS_INDEX = BatchView.HEADER_SIZE_BYTES;

  private final BatchValidator validator = new BatchValidator();

  @Test
  void rejectsChecksumMismatch() {
    ByteBuf batch = buildBatch();

    assertInvalid(batch.setByte(batch.writerIndex() - 2, 1), "checksum");
  }

  @Test
  void retainsNoValidatedBatch() {
    WeakReference<ByteBuf> batch = validateHeapBatch();

    System.gc();

    assertThat(batch.get()).isNull();
  }

  private WeakReference<ByteBuf> validateHeapBatch() {
    ByteBuf batch = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(buildBatch()));
    assertThat(validator.validateBatch(batch, 0, batch.readableBytes())).isNull();
    return new WeakReference<>(batch);
  }

  @Test
  void rejectsEveryTruncation() {
    ByteBuf batch = buildBatch();
    for (int sizeBytes = 0; sizeBytes < batch.writerIndex(); sizeBytes++) {
      assertInvalid(batch.copy(0, sizeBytes), "sizeBytes");
    }
  }

  @Test
  void rejectsInconsistentFieldsUnderValidChecksum() {
    assertInvalid(repairFraming(buildBatch().setByte(MAGIC_INDEX, 1)), "magic=1");
    assertInvalid(repairFraming(buildBatch().setShort(ATTRIBUTES_INDEX, 7)), "code=7");
    assertInvalid(repairFraming(buildBatch().setShort(ATTRIBUTES_INDEX, 8)), "attributes=0x8");
    assertInvalid(repairFraming(buildBatch().setInt(BASE_SEQUENCE_INDEX, -1)), "baseSequence=-1");
    assertInvalid(repairFraming(buildBatch().setInt(RECORD_COUNT_INDEX, 2)), "lastOffsetDelta=2");
    assertInvalid(setRecordCount(buildBatch(), 0), "recordCount=0");
    assertInvalid(setRecordCount(buildBatch(), 2), "bytes after recordCount=2");
    assertInvalid(setRecordCount(buildBatch(), 4), "index=3");
    assertInvalid(repairFraming(buildBatch().setByte(RECORDS_INDEX + 3, 2)), "offset delta=1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0x20, 0x30})
  void refusesControlBatches(int attributes) {
    ByteBuf batch = repairFraming(buildBatch().setShort(ATTRIBUTES_INDEX, attributes));

    assertThat(validateBatch(batch).getCode()).isEqualTo(ErrorCode.UNSUPPORTED);
  }

  @Test
  void rejectsConcatenatedSnappyStreams() {
    ByteBuf records = buildBatch().readerIndex(RECORDS_INDEX);
    ByteBuf streams =
        Unpooled.wrappedBuffer(
            Compression.SNAPPY.compressBytes(records.readSlice(20)),
            Compression.SNAPPY.compressBytes(records.readSlice(0)),
            Compression.SNAPPY.compressBytes(records));

    assertInvalid(replaceRecords(Compression.SNAPPY, ByteBufUtil.getBytes(streams)), "exactly one");
  }

  @Test
  void correctsUnsetMaxTimestamp() {
    ByteBuf batch = repairFraming(buildBatch().setLong(MAX_TIMESTAMP_INDEX, -1));

    assertThat(validateBatch(batch)).isNull();
    assertThat(batch).isEqualTo(buildBatch());
  }

  @Test
  void rejectsOversizedBatch() {
    assertThat(validateBatch(buildBatch(Compression.NONE, 1, BatchView.MAX_SIZE_BYTES)).getCode())
        .isEqualTo(ErrorCode.BATCH_TOO_LARGE);
  }

  @Test
  void limitsDecompressedRecordAndBatchSize() {
    assertInvalid(buildBatch(Compression.ZSTD, 1, BatchView.MAX_SIZE_BYTES), "record length");
    assertInvalid(buildBatch(Compression.ZSTD, 65, 1 << 20), "decompressed batch size");
    assertThat(validateBatch(buildBatch(Compression.ZSTD, 63, 1 << 20))).isNull();
  }

  @Test
  void acceptsLz4FrameWithOtherParameters() throws IOException {
    var frame = new ByteArrayOutputStream();
    try (var output = new LZ4FrameOutputStream(frame, LZ4FrameOutputStream.BLOCKSIZE.SIZE_256KB)) {
      output.write(ByteBufUtil.getBytes(buildBatch().skipBytes(RECORDS_INDEX)));
    }

    assertThat(validateBatch(replaceRecords(Compression.LZ4, frame.toByteArray()))).isNull();
  }

  @Test
  void rejectsEveryTruncationOfLz4Frame() {
    ByteBuf batch = buildBatch(Compression.LZ4, 3, 100);
    for (int sizeBytes = RECORDS_INDEX; sizeBytes < batch.writerIndex(); sizeBytes++) {
      assertThat(validateBatch(repairFraming(batch.copy(0, sizeBytes))).getCode())
          .isEqualTo(ErrorCode.INVALID_BATCH);
    }
  }

  @Test
  void acceptsRawSnappyBlock() throws IOException {
    byte[] records = ByteBufUtil.getBytes(buildBatch().skipBytes(RECORDS_INDEX));

    assertThat(validateBatch(replaceRecords(Compression.SNAPPY, Snappy.compress(records))))
        .isNull();
  }

  @Test
  void rejectsSnappyBlockThatDeclaresTwoGibibytes() {
    byte[] block = {(byte) 0xf0, (byte) 0xff, (byte) 0xff, (byte) 0xff, 0x07};

    assertInvalid(replaceRecords(Compression.SNAPPY, block), "snappy block");
  }

  @ParameterizedTest
  @EnumSource
  void acceptsOnlyReadableBatchesAfterRandomDamage(Compression compression) {
    var random = new Random(1);
    ByteBuf original = buildBatch(compression, 3, 100);
    for (int i = 0; i < 2000; i++) {
      ByteBuf batch = original.copy();
      batch.setByte(random.nextInt(ATTRIBUTES_INDEX, batch.writerIndex()), random.nextInt());
      assertRejectedOrReadable(repairFraming(batch));
    }
  }

  /** The first byte selects the codec and the record count, and the others are the records. */
  @FuzzTest(maxDuration = "60s")
  void acceptsOnlyReadableRecords(byte[] input) {
    if (input.length > 0) {
      Compression compression =
          Compression.fromAttributes((input[0] & 0x0f) % Compression.values().length);
      ByteBuf batch = replaceRecords(compression, Arrays.copyOfRange(input, 1, input.length));
      assertRejectedOrReadable(setRecordCount(batch, (input[0] >> 4) & 0x0f));
    }
  }

  private void assertRejectedOrReadable(ByteBuf buffer) {
    Failure failure = validateBatch(buffer);
    if (failure != null) {
      assertThat(failure.getCode()).isIn(ErrorCode.INVALID_BATCH, ErrorCode.UNSUPPORTED);
      return;
    }
    var batch = new BatchView();
    batch.wrapBuffer(buffer, 0);
    int recordCount = 0;
    try (var cursor = new RecordCursor()) {
      for (cursor.openBatch(batch); cursor.nextRecord(); recordCount++) {
        assertThat(cursor.copyHeaders()).doesNotContainNull();
        assertThat(cursor.getTimestamp()).isLessThanOrEqualTo(batch.getMaxTimestamp());
      }
    }
    assertThat(recordCount).isEqualTo(batch.getRecordCount());
  }

  private void assertInvalid(ByteBuf batch, String expectedText) {
    Failure failure = validateBatch(batch);
    assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_BATCH);
    assertThat(failure.getMessage()).contains(expectedText);
  }

  private Failure validateBatch(ByteBuf batch) {
    return validator.validateBatch(batch, 0, batch.writerIndex());
  }

  static ByteBuf buildBatch() {
    return buildBatch(Compression.NONE, 3, 10);
  }

  private static ByteBuf buildBatch(Compression compression, int recordCount, int valueBytes) {
    var builder = new BatchBuilder(recordCount * (valueBytes + 32));
    for (int i = 0; i < recordCount; i++) {
      builder.appendRecord(1000 + i, null, new byte[valueBytes], List.of());
    }
    builder.compressRecords(compression);
    return builder.buildBatch(1, (short) 0, 0);
  }

  static ByteBuf replaceRecords(Compression compression, byte[] records) {
    ByteBuf batch = buildBatch().setShort(ATTRIBUTES_INDEX, compression.getCode());
    return repairFraming(batch.writerIndex(RECORDS_INDEX).writeBytes(records));
  }

  private static ByteBuf setRecordCount(ByteBuf batch, int recordCount) {
    return repairFraming(
        batch
            .setInt(RECORD_COUNT_INDEX, recordCount)
            .setInt(LAST_OFFSET_DELTA_INDEX, recordCount - 1));
  }

  private static ByteBuf repairFraming(ByteBuf buffer) {
    var batch = new BatchView();
    batch.wrapBuffer(
        buffer.setInt(LENGTH_INDEX, buffer.writerIndex() - BatchView.PREFIX_SIZE_BYTES), 0);
    batch.updateChecksum();
    return buffer;
  }

  @Test
  void acceptsTransactionalBatchOnlyWithProducerId() {
    var builder = new BatchBuilder(0);
    builder.appendRecord(1, null, null, List.of());
    short epoch = 0;

    assertThat(
            validateBatch(
                repairFraming(builder.buildBatch(7, epoch, 0).setShort(ATTRIBUTES_INDEX, 0x10))))
        .isNull();
    assertInvalid(
        repairFraming(builder.buildBatch(-1, epoch, 0).setShort(ATTRIBUTES_INDEX, 0x10)),
        "producerId=-1");
  }
}
