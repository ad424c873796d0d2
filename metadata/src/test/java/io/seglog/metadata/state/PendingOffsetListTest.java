package io.seglog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.PendingOffsets;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.shard.GroupRecord;
import org.junit.jupiter.api.Test;

class PendingOffsetListTest {
  private final PendingOffsetList pending = new PendingOffsetList(GroupRecord.getDefaultInstance());

  @Test
  void lateCopyOfEarlierTransactionDoesNotSupersedeLaterOne() {
    PendingOffsets earlier = createWrite(1, 100);
    PendingOffsets later = createWrite(3, 200);
    pending.addWrite(earlier);
    pending.addWrite(later);
    pending.addWrite(earlier);

    assertThat(pending.endTransaction(earlier.getTransaction(), /* commits= */ true))
        .isEqualTo(earlier.getOffsetsList());
    assertThat(pending.endTransaction(later.getTransaction(), /* commits= */ true))
        .isEqualTo(later.getOffsetsList());
  }

  @Test
  void lateWriteOfEarlierConnectionDoesNotSupersedeLaterOneOfSameTransaction() {
    PendingOffsets later = createWrite(1, 200).toBuilder().setConnectionNumber(2).build();
    var otherRange = CommittedOffset.newBuilder().setRangeIndex(1).setOffset(5).build();
    pending.addWrite(later);
    pending.addWrite(
        createWrite(1, 100).toBuilder().addOffsets(otherRange).setConnectionNumber(1).build());

    assertThat(pending.endTransaction(later.getTransaction(), /* commits= */ true))
        .containsExactly(later.getOffsets(0), otherRange);
  }

  private static PendingOffsets createWrite(long number, long offset) {
    return PendingOffsets.newBuilder()
        .setTransaction(TransactionKey.newBuilder().setProducerId(7).setNumber(number))
        .addOffsets(CommittedOffset.newBuilder().setOffset(offset))
        .build();
  }
}
