package io.seglog.client.producer;

import org.jspecify.annotations.Nullable;

/** What a producer remembers about a record, apart from its content, until its callback runs. */
final class PendingRecord {
  /** Position among all records of the producer. */
  final long sendIndex;

  final int requestedRangeIndex;
  final int encodedBytes;
  final long deadlineNanos;
  final SendCallback callback;

  /** The next record of the same batch. */
  @Nullable PendingRecord next;

  /** The neighbors in the {@link DeliveryTracker}'s list of records that have no result. */
  @Nullable PendingRecord older;

  @Nullable PendingRecord newer;

  PendingRecord(
      long sendIndex,
      int requestedRangeIndex,
      int encodedBytes,
      long deadlineNanos,
      SendCallback callback) {
    this.sendIndex = sendIndex;
    this.requestedRangeIndex = requestedRangeIndex;
    this.encodedBytes = encodedBytes;
    this.deadlineNanos = deadlineNanos;
    this.callback = callback;
  }
}
