package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.disk.Disk;
import java.time.Duration;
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

  /** Each frame is one block with one batch. */
  private void damageBatch(int offset) {
    fixture.disk.flipBit(
        fixture.listFiles(".log").getFirst(), offset * Disk.BLOCK_SIZE_BYTES + 400);
  }
}
