package io.seglog.replication.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.TransactionResolver.BatchSender;
import io.seglog.metadata.TransactionResolver.BegunNumber;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TransactionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Reads of the register that overlap with other events. */
final class BegunNumbersTest {
  private static final long PRODUCER_ID = 7;
  private static final short EPOCH = 0;

  private final List<Consumer<Result<BegunNumber>>> reads = new ArrayList<>();
  private final BegunNumbers numbers = new BegunNumbers((_, callback) -> reads.add(callback));
  private final BatchSender sender = new BatchSender(PRODUCER_ID, EPOCH, false, "topic", 0, 0);

  @Test
  void discardsReadThatLaterAdditionOvertakes() {
    numbers.readNumber(sender, () -> {});
    numbers.raiseNumber(
        TransactionKey.newBuilder().setProducerId(PRODUCER_ID).setNumber(2).build(), EPOCH);

    reads.getFirst().accept(Result.ofValue(new BegunNumber(1, 0)));

    assertThat(numbers.findNumber(sender)).isNull();
  }

  @Test
  void ignoresReadOfEarlierSegment() {
    numbers.readNumber(sender, () -> {});
    numbers.removeAllEntries();
    numbers.readNumber(sender, () -> {});

    reads.getFirst().accept(Result.ofValue(new BegunNumber(1, 0)));

    assertThat(numbers.findNumber(sender)).isNull();
  }

  @Test
  void readsAgainOnlyAfterTemporaryFailure() {
    numbers.readNumber(sender, () -> {});
    numbers.readNumber(sender, () -> {});
    assertThat(reads).hasSize(1);

    reads.getFirst().accept(Result.ofFailure(ErrorCode.TIMEOUT, "no quorum"));
    numbers.readNumber(sender, () -> {});

    assertThat(reads).hasSize(2);
  }
}
