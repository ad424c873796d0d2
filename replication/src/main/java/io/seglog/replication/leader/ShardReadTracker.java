package io.seglog.replication.leader;

import io.seglog.metadata.MetadataService;
import io.seglog.protocol.RangeId;

/** Tracks the reads of one led range from its shard, to tell whether its state may be stale. */
final class ShardReadTracker {
  /** One read, with the shard's term before it. */
  record Read(int number, long noticeTerm) {}

  private final LeaderContext context;
  private final RangeId rangeId;

  /** The shard's term before the last read, unless the state may lack a change of that term. */
  private long noticeTerm;

  private int lastReadNumber;
  private int lastReadSeconds;

  ShardReadTracker(LeaderContext context, RangeId rangeId) {
    this.context = context;
    this.rangeId = rangeId;
    noticeTerm = getCurrentNoticeTerm();
  }

  Read beginRead() {
    recordReadTime();
    invalidateState();
    return new Read(lastReadNumber, getCurrentNoticeTerm());
  }

  /** Records that the result of {@code read} is applied. Only the last read counts. */
  void completeRead(Read read) {
    if (read.number() == lastReadNumber) {
      noticeTerm = read.noticeTerm();
    }
  }

  /** Treats the state as stale until a read that begins later completes. */
  void invalidateState() {
    noticeTerm = MetadataService.NO_NOTICE_TERM;
    lastReadNumber++;
  }

  void recordReadTime() {
    lastReadSeconds = context.getSeconds();
  }

  int getSecondsSinceRead() {
    return context.getSeconds() - lastReadSeconds;
  }

  boolean mayHaveMissedNotice() {
    return noticeTerm == MetadataService.NO_NOTICE_TERM || noticeTerm != getCurrentNoticeTerm();
  }

  private long getCurrentNoticeTerm() {
    return context.getLoop().metadata().getNoticeTerm(rangeId.getTopicId());
  }
}
