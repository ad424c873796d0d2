package io.seglog.kafka.produce;

import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.produce.SequenceTracker.CompletedOffsets;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.RangeId;
import io.seglog.replication.AppendOptions;
import io.seglog.replication.TransactionMode;
import io.seglog.replication.fairness.AppendSender;
import org.jspecify.annotations.Nullable;

/**
 * Appends Kafka batches to the ranges that one loop leads, whether they come from a connection of
 * this broker or from another broker. Confined to that loop.
 */
public final class LocalAppender {
  private final RangeServices loop;
  private final EpochGuard epochGuard;
  private final SequenceReuseGuard reuseGuard;
  private final ForwardOrderGuard orderGuard;
  private final RefusedRounds refusedRounds;

  public LocalAppender(RangeServices loop) {
    this.loop = loop;
    epochGuard = new EpochGuard(loop);
    reuseGuard = new SequenceReuseGuard(loop);
    orderGuard = new ForwardOrderGuard(loop.context().environment());
    refusedRounds = new RefusedRounds(loop.context().environment());
  }

  /** Serves the batches that other brokers forward to this loop. */
  public void registerReceiver() {
    loop.context()
        .rpc()
        .registerMethod(ForwardedBatch.METHOD, call -> ForwardedBatch.appendBatch(this, call));
  }

  ForwardOrderGuard getOrderGuard() {
    return orderGuard;
  }

  RefusedRounds getRefusedRounds() {
    return refusedRounds;
  }

  /** As {@link io.seglog.replication.RangeLeaders#completeRequest}. */
  boolean completeRequest(AppendSender sender, Runnable callback) {
    return loop.leaders().completeRequest(sender, callback);
  }

  /** As {@link io.seglog.replication.RangeLeaders#appendBatch}. */
  void appendBatch(
      RangeId rangeId,
      BatchView batch,
      AppendOptions options,
      @Nullable DuplicateCheck check,
      KafkaAppendListener listener,
      int tag) {
    if (options.transactionMode() == TransactionMode.VERSION_1) {
      loop.leaders()
          .appendBatch(
              rangeId,
              batch,
              options.withRecordCheck(AppendOptions.RecordCheck.REPEATED_SEQUENCE),
              new TransactionRetryGuard(loop, listener),
              tag);
      return;
    }
    switch (check) {
      case null -> loop.leaders().appendBatch(rangeId, batch, options, listener, tag);
      case SequenceReuse reuse ->
          reuseGuard.appendBatch(rangeId, batch, options, reuse, listener, tag);
      case CompletedOffsets completed ->
          epochGuard.appendBatch(rangeId, batch, options, completed, listener, tag);
    }
  }
}
