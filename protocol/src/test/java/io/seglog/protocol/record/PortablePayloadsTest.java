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
    var batch = new BatchView();
    batch.wrapBuffer(createBatch(compression, compressInTwoFrames(compression, 20)), 0);
    var cursor = new RecordCursor();
    int recordCount = 0;
    for (cursor.openBatch(batch); cursor.nextRecord(); ) {
      recordCount++;
    }
    assertThat(recordCount).isEqualTo(3);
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
