package io.seglog.kafka.cluster;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Bounds the batches that one data loop has read for the fetch sessions of all loops, and that no
 * session has taken yet. Only that loop may call it.
 */
public final class ReadMemory {
  /** Holds the result of a read that may be repeated. */
  public interface Holder {
    /** Must call {@link #removeResult}. */
    void evictResult();
  }

  private final long limitBytes;
  private final SequencedMap<Holder, Integer> sizesByHolder = new LinkedHashMap<>();
  private final Queue<Runnable> waitingReads = new ArrayDeque<>();
  private long heldBytes;
  private long transferredBytes;

  /** {@code limitBytes} applies to held results, and again to those in transit to another loop. */
  public ReadMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns whether a session should read only one partition ahead. */
  public boolean isUnderPressure() {
    return heldBytes > limitBytes / 2;
  }

  /**
   * Counts a result until {@link #removeResult}. It evicts the oldest ones instead of waiting,
   * because their consumers may never fetch again.
   */
  public void addResult(Holder holder, int sizeBytes) {
    while (heldBytes + sizeBytes > limitBytes && !sizesByHolder.isEmpty()) {
      sizesByHolder.firstEntry().getKey().evictResult();
    }
    sizesByHolder.put(holder, sizeBytes);
    heldBytes += sizeBytes;
  }

  public void removeResult(Holder holder) {
    heldBytes -= requireNonNull(sizesByHolder.remove(holder));
  }

  /** Runs {@code reads} now, or once other loops have taken enough of the earlier results. */
  public void submitReads(Runnable reads) {
    waitingReads.add(reads);
    runWaitingReads();
  }

  public void beginTransfer(long sizeBytes) {
    transferredBytes += sizeBytes;
  }

  public void endTransfer(long sizeBytes) {
    transferredBytes -= sizeBytes;
    runWaitingReads();
  }

  private void runWaitingReads() {
    while (transferredBytes <= limitBytes && !waitingReads.isEmpty()) {
      waitingReads.remove().run();
    }
  }
}
