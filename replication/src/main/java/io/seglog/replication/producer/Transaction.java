package io.seglog.replication.producer;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One transaction of one producer id in one range. */
public final class Transaction {
  static final long NO_MARKER = Long.MAX_VALUE;
  static final long NO_COMMIT = -1;

  final long producerId;
  final short producerEpoch;
  final long firstOffset;
  final long number;
  long markerOffset = NO_MARKER;
  int openSeconds;
  int endSeconds;

  /** The producer id's last committed number in the range when this object was created. */
  long committedNumber = NO_COMMIT;

  boolean hasCommitMarker;

  /** The first offset of the last lost batches that a scan has passed since it opened, or -1. */
  long gapOffset = -1;

  /** The producer's preceding transaction, for as long as a seal may end below this one. */
  @Nullable Transaction previous;

  Transaction(
      long producerId, short producerEpoch, long number, long firstOffset, int openSeconds) {
    this.producerId = producerId;
    this.producerEpoch = producerEpoch;
    this.number = number;
    this.firstOffset = firstOffset;
    this.openSeconds = openSeconds;
  }

  public long getProducerId() {
    return producerId;
  }

  public short getProducerEpoch() {
    return producerEpoch;
  }

  public long getNumber() {
    return number;
  }

  public long getFirstOffset() {
    return firstOffset;
  }

  /** Returns whether the range has no marker of the transaction, committed or not. */
  public boolean isOpen() {
    return markerOffset == NO_MARKER;
  }

  /** Returns the producer id's last number with a commit marker below {@code limitOffset}. */
  long findCommittedNumber(long limitOffset) {
    return hasCommitMarker && markerOffset < limitOffset ? number : committedNumber;
  }

  /** Takes the age of an earlier copy, because the age in a seal does not advance. */
  public void inheritAge(Transaction earlier) {
    openSeconds = Math.min(openSeconds, earlier.openSeconds);
  }

  /** Returns a lower bound of the time since the transaction opened. */
  public long getAgeMillis(int nowSeconds) {
    return TimeUnit.SECONDS.toMillis(Math.max(0, nowSeconds - openSeconds - 1));
  }
}
