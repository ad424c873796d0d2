package io.seglog.replication.leader;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.BatchView;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.record.BatchBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Reads of the register that overlap with other events. */
final class BegunNumbersTest {
  private static final long PRODUCER_ID = 7;
  private static final short EPOCH = 0;

  private final List<Consumer<Result<Long>>> reads = new ArrayList<>();
  private final BegunNumbers numbers =
      new BegunNumbers((_, _, callback) -> reads.add(callback), () -> 0);
  private final BatchView batch = createBatch();

  @Test
  void keepsAdditionThatArrivesDuringRead() {
    numbers.readNumber(batch, () -> {});
    numbers.raiseNumber(
        TransactionKey.newBuilder().setProducerId(PRODUCER_ID).setNumber(2).build(), EPOCH);

    reads.getFirst().accept(Result.ofValue(1L));

    assertThat(requireNonNull(numbers.findNumber(batch)).getValue()).isEqualTo(2);
  }

  @Test
  void ignoresReadOfEarlierSegment() {
    numbers.readNumber(batch, () -> {});
    numbers.removeAllEntries();
    numbers.readNumber(batch, () -> {});

    reads.getFirst().accept(Result.ofValue(1L));

    assertThat(numbers.findNumber(batch)).isNull();
  }

  @Test
  void readsAgainOnlyAfterTemporaryFailure() {
    numbers.readNumber(batch, () -> {});
    numbers.readNumber(batch, () -> {});
    assertThat(reads).hasSize(1);

    reads.getFirst().accept(Result.ofFailure(ErrorCode.TIMEOUT, "no quorum"));
    numbers.readNumber(batch, () -> {});

    assertThat(reads).hasSize(2);
  }

  private static BatchView createBatch() {
    var builder = new BatchBuilder(0);
    builder.appendRecord(0, null, null, List.of());
    var view = new BatchView();
    view.wrapBuffer(builder.buildBatch(PRODUCER_ID, EPOCH, 0), 0);
    return view;
  }
}
