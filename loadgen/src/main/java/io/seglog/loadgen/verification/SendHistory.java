package io.seglog.loadgen.verification;

import io.seglog.protocol.Hashes;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/** What one producer sent to each slot. One thread assigns sequences; any thread adds outcomes. */
public final class SendHistory {
  /**
   * The unacknowledged records of one stream.
   *
   * @param rejected the subset of {@code failed} that the system reported as not stored
   */
  record FailedSends(SequenceSet failed, SequenceSet rejected) {
    FailedSends() {
      this(new SequenceSet(), new SequenceSet());
    }
  }

  private final int firstSlot;
  private final long[] sentCounts;
  private final AtomicLongArray offsetDigests;
  private final AtomicLongArray endOffsets;
  private final AtomicIntegerArray countsWithoutOffset;
  private final Map<Integer, FailedSends> failedSendsBySlot = new HashMap<>();

  public SendHistory(int firstSlot, int slotCount) {
    this.firstSlot = firstSlot;
    sentCounts = new long[slotCount];
    offsetDigests = new AtomicLongArray(slotCount);
    endOffsets = new AtomicLongArray(slotCount);
    countsWithoutOffset = new AtomicIntegerArray(slotCount);
  }

  public long assignSequence(int slot) {
    return sentCounts[slot - firstSlot]++;
  }

  public void addAcknowledgement(int slot, long sequence, long offset) {
    if (offset < 0) {
      countsWithoutOffset.incrementAndGet(slot - firstSlot);
      return;
    }
    offsetDigests.addAndGet(slot - firstSlot, hashOffset(sequence, offset));
    endOffsets.accumulateAndGet(slot - firstSlot, offset + 1, Math::max);
  }

  public synchronized void addFailure(int slot, long sequence, boolean outcomeUnknown) {
    FailedSends failedSends = failedSendsBySlot.computeIfAbsent(slot, _ -> new FailedSends());
    failedSends.failed().addInterval(sequence, sequence + 1);
    if (!outcomeUnknown) {
      failedSends.rejected().addInterval(sequence, sequence + 1);
    }
  }

  long getSentCount(int slot) {
    return sentCounts[slot - firstSlot];
  }

  /** Returns the offset after the highest one that was acknowledged. */
  long getEndOffset(int slot) {
    return endOffsets.get(slot - firstSlot);
  }

  /** Returns how many records were acknowledged without an offset. */
  int getCountWithoutOffset(int slot) {
    return countsWithoutOffset.get(slot - firstSlot);
  }

  /** Returns the sum of {@link #hashOffset} over the acknowledged records. */
  long getOffsetDigest(int slot) {
    return offsetDigests.get(slot - firstSlot);
  }

  synchronized FailedSends getFailedSends(int slot) {
    return failedSendsBySlot.getOrDefault(slot, new FailedSends());
  }

  static long hashOffset(long sequence, long offset) {
    return Hashes.mixBits(Hashes.mixBits(sequence + 1) + offset);
  }
}
