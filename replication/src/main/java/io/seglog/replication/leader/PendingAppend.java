package io.seglog.replication.leader;

import static java.util.Objects.requireNonNull;

import io.seglog.protocol.BatchView;
import io.seglog.replication.AppendListener;
import org.jspecify.annotations.Nullable;

/** A batch on its way to three disks, or a retry that waits for its original to commit. */
final class PendingAppend implements SentEntry {
  final ActiveSegment segment;
  final long baseOffset;
  final long maxTimestamp;
  final int recordCount;
  final int sizeBytes;
  final int tag;

  /** Null once the result is reported, so that a slow third replica does not retain the request. */
  private @Nullable AppendListener listener;

  /** The position of the batch among the writes of the local store. */
  long writeSequence;

  /** The segment's next uncommitted append. */
  @Nullable PendingAppend next;

  PendingAppend(
      ActiveSegment segment, long baseOffset, BatchView batch, AppendListener listener, int tag) {
    this.segment = segment;
    this.baseOffset = baseOffset;
    this.listener = listener;
    this.tag = tag;
    maxTimestamp = batch.getMaxTimestamp();
    recordCount = batch.getRecordCount();
    sizeBytes = batch.getSizeBytes();
  }

  long getEndOffset() {
    return baseOffset + recordCount;
  }

  @Override
  public void onAcknowledged(FollowerLink link) {
    segment.onFollowerDurable(link, getEndOffset());
  }

  @Override
  public void onDiscarded() {
    segment.addMissedBytes(sizeBytes);
  }

  @Override
  public int getBatchBytes() {
    return sizeBytes;
  }

  AppendListener takeListener() {
    AppendListener taken = requireNonNull(listener);
    listener = null;
    return taken;
  }
}
