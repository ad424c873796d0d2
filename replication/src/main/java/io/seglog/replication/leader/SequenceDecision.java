package io.seglog.replication.leader;

import io.seglog.protocol.message.Failure;
import io.seglog.replication.producer.SequenceConflict;

/** What a leader does with a batch. The usual decisions are constants, and allocate nothing. */
sealed interface SequenceDecision {
  Append APPEND = new Append(/* addsProducer= */ false);
  Append APPEND_FIRST = new Append(/* addsProducer= */ true);

  /** Stores the batch, if admission and the topic's rules allow it. */
  record Append(boolean addsProducer) implements SequenceDecision {}

  /** Answers with the result of the batch at {@code originalOffset}. */
  record Duplicate(long originalOffset) implements SequenceDecision {}

  /** Asks the producer to send the batch again, after all earlier ones. */
  record Resend() implements SequenceDecision {}

  record Refuse(Failure failure) implements SequenceDecision {}

  /** Asks the caller for a verdict on the batch's records. */
  record CompareRecords(SequenceConflict conflict) implements SequenceDecision {}
}
