package io.seglog.replication.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Segments;
import io.seglog.replication.AppendOptions;
import io.seglog.replication.AppendOptions.GapPolicy;
import io.seglog.replication.AppendOptions.RecordCheck;
import io.seglog.replication.BatchOrder;
import io.seglog.replication.leader.SequenceDecision.Append;
import io.seglog.replication.leader.SequenceDecision.CompareRecords;
import io.seglog.replication.leader.SequenceDecision.Duplicate;
import io.seglog.replication.leader.SequenceDecision.Refuse;
import io.seglog.replication.leader.SequenceDecision.Resend;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.producer.SequenceConflict;
import io.seglog.replication.testing.BatchHeaders;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Producer 1 has epoch 1 and six batches of two records: sequences 0 to 11 at offsets 100 to 111.
 */
final class SequenceValidatorTest {
  private static final long END_OFFSET = 112;
  private static final AppendOptions NATIVE =
      AppendOptions.ofWriter(0, /* isClientInLocalDatacenter= */ false);

  private final ProducerTable producers = new ProducerTable();

  SequenceValidatorTest() {
    for (int sequence = 0; sequence < 12; sequence += 2) {
      producers.recordBatch(BatchHeaders.createBatch(1, 1, sequence, 2, 100 + sequence), 0);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # producer | epoch | sequence | order | gap policy               | decision
          -1 | -1 | -1 | UNCHECKED     | REFUSE                   | append
          1  | 1  | 12 | UNCHECKED     | REFUSE                   | append
          1  | 1  | 12 | WITHIN_WINDOW | REFUSE                   | append
          1  | 1  | 12 | MAY_OVERTAKE  | REFUSE                   | resend
          1  | 1  | 10 | MAY_OVERTAKE  | REFUSE                   | duplicate of 110
          1  | 1  | 2  | UNCHECKED     | REFUSE                   | duplicate of 102
          1  | 1  | 0  | OLDEST        | ALLOW                    | DUPLICATE_SEQUENCE
          1  | 1  | 11 | OLDEST        | ALLOW                    | OUT_OF_ORDER_SEQUENCE
          1  | 0  | 12 | OLDEST        | ALLOW                    | STALE_EPOCH
          1  | 2  | 0  | UNCHECKED     | REFUSE                   | append
          1  | 2  | 2  | OLDEST        | ALLOW                    | OUT_OF_ORDER_SEQUENCE
          1  | 1  | 14 | OLDEST        | REFUSE                   | OUT_OF_ORDER_SEQUENCE
          1  | 1  | 14 | OLDEST        | ALLOW_AFTER_UNCLEAN_SEAL | OUT_OF_ORDER_SEQUENCE
          1  | 1  | 14 | OLDEST        | ALLOW                    | append
          1  | 1  | 14 | WITHIN_WINDOW | ALLOW                    | resend
          1  | 1  | 14 | UNCHECKED     | ALLOW                    | OUT_OF_ORDER_SEQUENCE
          2  | 0  | 0  | UNCHECKED     | REFUSE                   | append first
          2  | 0  | 4  | UNCHECKED     | REFUSE                   | OUT_OF_ORDER_SEQUENCE
          2  | 0  | 4  | OLDEST        | REFUSE                   | append first
          2  | 0  | 4  | WITHIN_WINDOW | REFUSE                   | resend
          """)
  void decidesBySequenceAndOrder(
      long producerId,
      int epoch,
      int sequence,
      BatchOrder order,
      GapPolicy gapPolicy,
      String expected) {
    AppendOptions options = NATIVE.withOrder(order, gapPolicy);

    assertThat(describeDecision(producerId, epoch, sequence, options, END_OFFSET))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # producer | epoch | sequence | check | verdict's offset | is new batch | decision
          1 | 2 | 0  | NEW_EPOCH         |     |       | compare
          1 | 2 | 0  | NEW_EPOCH         | 110 | false | append
          1 | 2 | 0  | NEW_EPOCH         | 108 | false | compare
          1 | 1 | 10 | NEW_EPOCH         | 108 | false | duplicate of 110
          2 | 2 | 0  | NEW_EPOCH         |     |       | append first
          1 | 1 | 12 | REPEATED_SEQUENCE |     |       | append
          1 | 1 | 10 | REPEATED_SEQUENCE |     |       | compare retry with 110
          1 | 1 | 9  | REPEATED_SEQUENCE |     |       | compare with 108
          1 | 1 | 0  | REPEATED_SEQUENCE |     |       | compare
          1 | 1 | 10 | EVERY_BATCH       | 110 | false | duplicate of 110
          1 | 1 | 10 | EVERY_BATCH       | 110 | true  | append
          1 | 1 | 10 | EVERY_BATCH       | 108 | true  | compare retry with 110
          1 | 1 | 12 | EVERY_BATCH       |     |       | compare
          2 | 0 | 0  | EVERY_BATCH       |     |       | compare
          """)
  void requiresCurrentVerdictForCheckedBatch(
      long producerId,
      int epoch,
      int sequence,
      RecordCheck check,
      Long verdictOffset,
      Boolean isNewBatch,
      String expected) {
    AppendOptions options = NATIVE.withRecordCheck(check);
    if (verdictOffset != null) {
      options = options.withVerdict(verdictOffset, isNewBatch);
    }

    assertThat(describeDecision(producerId, epoch, sequence, options, END_OFFSET))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "OLDEST, ALLOW_AFTER_UNCLEAN_SEAL, append",
    "WITHIN_WINDOW, ALLOW_AFTER_UNCLEAN_SEAL, OUT_OF_ORDER_SEQUENCE",
    "OLDEST, REFUSE, OUT_OF_ORDER_SEQUENCE"
  })
  void decidesOnGapAfterUncleanSeal(BatchOrder order, GapPolicy gapPolicy, String expected) {
    long commitOffset = END_OFFSET + Segments.MAX_RECORD_COUNT;

    assertThat(describeDecision(1, 1, 14, NATIVE.withOrder(order, gapPolicy), commitOffset))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"102, OVERLOADED", "104, append"})
  void evictsNoUncommittedBatch(long commitOffset, String expected) {
    assertThat(describeDecision(1, 1, 12, NATIVE, commitOffset)).isEqualTo(expected);
  }

  @Test
  void allocatesNothingForNextBatch() {
    BatchView batch = BatchHeaders.createBatch(1, 1, 12, 2, 0);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    SequenceDecision decision =
        SequenceValidator.validateBatch(batch, NATIVE, producers, END_OFFSET, 0);
    int callCount = 100_000;
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    for (int index = 0; index < callCount; index++) {
      decision = SequenceValidator.validateBatch(batch, NATIVE, producers, END_OFFSET, 0);
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(callCount);
    assertThat(decision).isSameAs(SequenceDecision.APPEND);
  }

  private String describeDecision(
      long producerId, int epoch, int sequence, AppendOptions options, long commitOffset) {
    BatchView batch = BatchHeaders.createBatch(producerId, epoch, sequence, 2, 0);
    return switch (SequenceValidator.validateBatch(batch, options, producers, commitOffset, 0)) {
      case Append append -> append.addsProducer() ? "append first" : "append";
      case Duplicate duplicate -> "duplicate of " + duplicate.originalOffset();
      case Resend() -> "resend";
      case Refuse refuse -> refuse.failure().getCode().name();
      case CompareRecords(SequenceConflict conflict) ->
          (conflict.isRetry() ? "compare retry" : "compare")
              + (conflict.overlappedOffset().isPresent()
                  ? " with " + conflict.overlappedOffset().getAsLong()
                  : "");
    };
  }
}
