package io.seglog.client.consumer;

import io.seglog.protocol.Result;
import io.seglog.runtime.Environment;
import io.seglog.runtime.loop.CoalescedTask;
import java.util.LinkedHashSet;
import java.util.Set;

/** Limits the data that one consumer has requested and not yet delivered. */
final class FlowControl {
  private static final int MIN_PUSH_WINDOW_BYTES = 32 << 10;
  private static final int MAX_PUSH_WINDOW_BYTES = 4 << 20;
  private static final int MAX_READ_BYTES = 1 << 20;

  private final int bufferBytes;
  private final ReadWindow readWindow;
  private final CoalescedTask readTask;
  private final Set<CatchUpReader> waitingReaders = new LinkedHashSet<>();
  private long reservedReadBytes;
  private int connectedLinkCount;
  private boolean paused;

  FlowControl(Environment environment, ConsumerConfig config) {
    bufferBytes = config.bufferBytes();
    readWindow = new ReadWindow(environment.clock(), bufferBytes);
    readTask = new CoalescedTask(environment.eventLoop(), this::startReads);
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    readTask.requestRun();
  }

  int getConnectedLinkCount() {
    return connectedLinkCount;
  }

  void addConnectedLinks(int count) {
    connectedLinkCount += count;
  }

  /** Returns the credit that each connection should have. */
  int getPushWindowBytes() {
    if (paused) {
      return 0;
    }
    return Math.clamp(
        bufferBytes / Math.max(1, connectedLinkCount),
        Math.min(bufferBytes, MIN_PUSH_WINDOW_BYTES),
        MAX_PUSH_WINDOW_BYTES);
  }

  int getMaxReadBytes() {
    return (int) Math.min(getFullReadBytes(), readWindow.getWindowBytes());
  }

  /** Returns whether the window, and not {@code bufferBytes}, limits the size of a read. */
  boolean areReadsShortened() {
    return readWindow.getWindowBytes() < getFullReadBytes();
  }

  /** See {@link ReadWindow#limitReadBytes}. */
  int limitReadBytes(int maxBytes) {
    return readWindow.limitReadBytes(maxBytes);
  }

  ReadWindow.Read beginRead(int maxBytes) {
    return readWindow.beginRead(maxBytes);
  }

  /** Call this also for a cancelled reader, whose responses use the network all the same. */
  void endRead(ReadWindow.Read read, Result<?> result) {
    readWindow.endRead(read, result);
    readTask.requestRun();
  }

  /** Lets {@code reader} start one read when memory and the window allow. Readers take turns. */
  void requestRead(CatchUpReader reader) {
    waitingReaders.add(reader);
    readTask.requestRun();
  }

  void cancelRequest(CatchUpReader reader) {
    waitingReaders.remove(reader);
  }

  void releaseReadBytes(int sizeBytes) {
    reservedReadBytes -= sizeBytes;
    readTask.requestRun();
  }

  /**
   * Reserves memory for a response, which holds a whole batch even if that exceeds {@code
   * maxBytes}. Two reads always fit, so that one that hangs does not stop all ranges, and a full
   * pipeline fits if {@code expectsSmallBatches}. Returns the reserved bytes.
   */
  int reserveReadBytes(int maxBytes, long maxBatchBytes, boolean expectsSmallBatches) {
    int limitBytes =
        Math.ceilDiv(bufferBytes, expectsSmallBatches ? CatchUpReader.PIPELINE_DEPTH : 2);
    int sizeBytes = (int) Math.max(maxBytes, Math.min(maxBatchBytes, limitBytes));
    reservedReadBytes += sizeBytes;
    return sizeBytes;
  }

  private int getFullReadBytes() {
    return Math.min(MAX_READ_BYTES, bufferBytes / CatchUpReader.PIPELINE_DEPTH);
  }

  private void startReads() {
    while (!paused
        && reservedReadBytes < bufferBytes
        && !readWindow.isFull()
        && !waitingReaders.isEmpty()) {
      CatchUpReader reader = waitingReaders.iterator().next();
      waitingReaders.remove(reader);
      reader.startRead();
    }
  }
}
