package io.seglog.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HexFormat;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Payloads that the decoder of some client fails on, or reads in part. */
class PortablePayloadsTest {
  private final ByteBuf records =
      BatchValidatorTest.buildBatch().skipBytes(BatchView.HEADER_SIZE_BYTES).slice();

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void refusesTwoFramesWhereverTheRecordsAreSplit(Compression compression) {
    for (int index = 0; index <= records.readableBytes(); index++) {
      assertRefused(compression, compressInTwoFrames(compression, index));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"GZIP", "SNAPPY", "ZSTD"})
  void readsStoredBatchWithTwoFrames(Compression compression) {
    assertReadable(compression, compressInTwoFrames(compression, 20));
  }

  @ParameterizedTest
  @EnumSource(names = {"GZIP", "SNAPPY", "ZSTD"})
  void encodesStoredFramesAsOneUnlessBatchIsDamaged(Compression compression) {
    for (int index = 0; index <= records.readableBytes(); index++) {
      ByteBuf stored = createBatch(compression, compressInTwoFrames(compression, index));
      assertThat(PortableBatchEncoder.encodeBatches(stored))
          .isEqualTo(createBatch(compression, compression.compressBytes(records.slice())));
      stored.setByte(BatchView.HEADER_SIZE_BYTES - 1, -1);
      assertThat(PortableBatchEncoder.encodeBatches(stored)).isNull();
    }
  }

  @ParameterizedTest
  @EnumSource
  void leavesPortableBatchUnchanged(Compression compression) {
    ByteBuf stored = createBatch(compression, compression.compressBytes(records));
    assertThat(PortableBatchEncoder.encodeBatches(stored)).isNull();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void refusesTrailingBytes(Compression compression) {
    assertThat(validatePayload(compression, compression.compressBytes(records.slice()))).isNull();
    for (int sizeBytes = 1; sizeBytes < 30; sizeBytes++) {
      assertRefused(compression, compression.compressBytes(records.slice()).writeZero(sizeBytes));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LZ4", "ZSTD"})
  void refusesSkippableFrame(Compression compression) {
    assertRefused(
        compression,
        Unpooled.wrappedBuffer(
            Unpooled.wrappedBuffer(HexFormat.of().parseHex("502a4d1800000000")),
            compression.compressBytes(records)));
  }

  /** A reserved flag of gzip, and a version of the snappy stream. */
  @ParameterizedTest
  @CsvSource({"GZIP, 3, 32", "SNAPPY, 11, 0"})
  void refusesUnknownHeaderValue(Compression compression, int index, int value) {
    assertRefused(compression, compression.compressBytes(records).setByte(index, value));
  }

  @Test
  void refusesLz4FrameThatEndsWithEmptyRawBlock() {
    ByteBuf frame = Compression.LZ4.compressBytes(records);
    assertRefused(Compression.LZ4, frame.setByte(frame.writerIndex() - 1, 0x80));
  }

  @Test
  void acceptsLz4FrameWithEveryOptionalField() throws IOException {
    var frame = new ByteArrayOutputStream();
    try (var output =
        new LZ4FrameOutputStream(
            frame,
            BLOCKSIZE.SIZE_64KB,
            records.readableBytes(),
            FLG.Bits.BLOCK_INDEPENDENCE,
            FLG.Bits.BLOCK_CHECKSUM,
            FLG.Bits.CONTENT_SIZE,
            FLG.Bits.CONTENT_CHECKSUM)) {
      output.write(ByteBufUtil.getBytes(records));
    }
    assertThat(validatePayload(Compression.LZ4, Unpooled.wrappedBuffer(frame.toByteArray())))
        .isNull();
  }

  @Test
  void acceptsGzipMemberWithFileName() {
    ByteBuf member = Compression.GZIP.compressBytes(records).setByte(3, 0x08);
    ByteBuf fileName = Unpooled.wrappedBuffer(new byte[] {'a', 0});
    assertThat(
            validatePayload(
                Compression.GZIP, Unpooled.wrappedBuffer(member.readSlice(10), fileName, member)))
        .isNull();
  }

  /** The frame has one raw block, and an empty last block. */
  @ParameterizedTest
  @CsvSource({"0, 27, true", "1000000, 17, false", "0, 28, false", "0, 31, false"})
  void refusesZstdFrameWithWrongSizeOrLargeWindowButReadsStoredOne(
      int excessBytes, int windowExponent, boolean isValid) {
    ByteBuf frame =
        Unpooled.buffer()
            .writeBytes(HexFormat.of().parseHex("28b52ffd80"))
            .writeByte((windowExponent - 10) << 3)
            .writeIntLE(records.readableBytes() + excessBytes)
            .writeMediumLE(records.readableBytes() << 3)
            .writeBytes(records)
            .writeMediumLE(1);

    assertThat(validatePayload(Compression.ZSTD, frame) == null).isEqualTo(isValid);
    assertReadable(Compression.ZSTD, frame);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "0, false"})
  void refusesLz4MatchWithOffsetZeroButReadsStoredOne(int matchOffset, boolean isValid) {
    // One record with a value of 20 zero bytes, of which the match replaces eight.
    String block = "84 3400000001280000 %02x00 b0 0000000000000000000000".formatted(matchOffset);
    byte[] frame =
        HexFormat.of()
            .parseHex("04224d18604082 17000000 %s 00000000".formatted(block).replace(" ", ""));
    var batch = new BatchView();
    batch.wrapBuffer(createBatch(Compression.LZ4, Unpooled.wrappedBuffer(frame)), 0);
    // The last offset delta and the record count.
    batch.getBuffer().setInt(23, 0).setInt(57, 1);
    batch.updateChecksum();

    Failure failure =
        new BatchValidator().validateBatch(batch.getBuffer(), 0, batch.getSizeBytes());

    assertThat(failure == null).as("%s", failure).isEqualTo(isValid);
    assertThat(countRecords(batch)).isOne();
  }

  @Test
  void readsStoredLz4FrameAfterSkippableFrame() {
    assertReadable(
        Compression.LZ4,
        Unpooled.wrappedBuffer(
            Unpooled.wrappedBuffer(HexFormat.of().parseHex("5f2a4d180100000000")),
            Compression.LZ4.compressBytes(records)));
  }

  private static void assertReadable(Compression compression, ByteBuf payload) {
    var batch = new BatchView();
    batch.wrapBuffer(createBatch(compression, payload), 0);
    assertThat(countRecords(batch)).isEqualTo(3);
  }

  private static int countRecords(BatchView batch) {
    int recordCount = 0;
    try (var cursor = new RecordCursor()) {
      for (cursor.openBatch(batch); cursor.nextRecord(); ) {
        recordCount++;
      }
    }
    return recordCount;
  }

  private ByteBuf compressInTwoFrames(Compression compression, int splitIndex) {
    ByteBuf remaining = records.slice();
    return Unpooled.wrappedBuffer(
        compression.compressBytes(remaining.readSlice(splitIndex)),
        compression.compressBytes(remaining));
  }

  private static void assertRefused(Compression compression, ByteBuf payload) {
    assertThat(validatePayload(compression, payload))
        .isNotNull()
        .extracting(Failure::getCode)
        .isEqualTo(ErrorCode.INVALID_BATCH);
  }

  private static Failure validatePayload(Compression compression, ByteBuf payload) {
    ByteBuf batch = createBatch(compression, payload);
    return new BatchValidator().validateBatch(batch, 0, batch.writerIndex());
  }

  private static ByteBuf createBatch(Compression compression, ByteBuf payload) {
    return BatchValidatorTest.replaceRecords(compression, ByteBufUtil.getBytes(payload));
  }
}
