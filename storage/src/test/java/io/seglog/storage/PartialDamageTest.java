package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One batch of a replica is damaged. */
class PartialDamageTest {
  private final StoreFixture fixture = new StoreFixture(1).openStore();

  @Test
  void scansDamagedBatchWhoseTimestampIsUnknown() {
    fixture.appendRounds(5, 1, 500);
    fixture.simulator.runFor(Duration.ofSeconds(1));
    fixture.machine.cutPower();
    damageBatch(4);

    fixture.openStore();

    assertThat(fixture.getSegment(0).findScanOffset(4)).isLessThanOrEqualTo(4);
  }

  @Test
  void returnsBatchesBeforeDamageAndReportsIt() {
    fixture.appendRounds(40, 1, 500);
    StoredSegment segment = fixture.getSegment(0);
    byte[] expected = fixture.readBatches(segment, 0, 2, 100_000).getValue();
    damageBatch(2);

    Result<byte[]> result = fixture.readBatches(segment, 0, 40, 100_000);

    assertThat(result.isSuccess()).isTrue();
    assertThat(result.getValue()).isEqualTo(expected);
    assertThat(segment.isDamaged()).isTrue();
    assertThat(fixture.readBatches(segment, 2, 40, 100_000).hasErrorCode(ErrorCode.DATA_DAMAGED))
        .isTrue();
  }

  /** Small batches share a chunk in a pack file. Each byte of one of them is damaged in turn. */
  @Test
  void readsOtherBatchesOfDamagedChunk() throws IOException {
    fixture.appendRounds(200, 1, 20);
    fixture.simulator.runFor(Duration.ofMinutes(1));
    StoredSegment segment = fixture.getSegment(0);
    List<byte[]> expected =
        IntStream.range(0, 6)
            .mapToObj(offset -> fixture.readBatches(segment, offset, 200, 1).getValue())
            .toList();
    int batchBytes = expected.get(2).length;
    for (String path : fixture.listFiles(".pack")) {
      int position = findBytes(path, expected.get(2));
      for (int index = 0; position >= 0 && index < batchBytes; index++) {
        fixture.disk.flipBit(path, position + index);
        for (int offset = 0; offset < expected.size(); offset++) {
          Result<byte[]> result = fixture.readBatches(segment, offset, 200, 1);
          assertThat(result.isSuccess() ? result.getValue() : null)
              .as("offset=%d, damaged index=%d", offset, index)
              .isEqualTo(offset == 2 ? null : expected.get(offset));
        }
        try (DiskFile file = fixture.disk.openFile(path)) {
          file.write(ByteBuffer.wrap(expected.get(2)), position);
        }
      }
    }

    assertThat(segment.isDamaged()).isTrue();
  }

  private int findBytes(String path, byte[] pattern) throws IOException {
    try (DiskFile file = fixture.disk.openFile(path)) {
      ByteBuffer contents = ByteBuffer.allocate((int) file.getSizeBytes());
      file.read(contents, 0);
      return ByteBufUtil.indexOf(
          Unpooled.wrappedBuffer(pattern), Unpooled.wrappedBuffer(contents.array()));
    }
  }

  /** Each frame is one block with one batch. */
  private void damageBatch(int offset) {
    fixture.disk.flipBit(
        fixture.listFiles(".log").getFirst(), offset * Disk.BLOCK_SIZE_BYTES + 400);
  }
}
