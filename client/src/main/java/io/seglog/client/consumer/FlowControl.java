package io.seglog.client.consumer;

import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.CoalescedTask;
import java.util.LinkedHashSet;
import java.util.Set;

/** Limits the data that one consumer has requested and not yet delivered. */
final class FlowControl {
  private static final int MIN_PUSH_WINDOW_BYTES = 32 << 10;
  private static final int MAX_PUSH_WINDOW_BYTES = 4 << 20;
  private static final int MAX_READ_BYTES = 1 << 20;

  private final int bufferBytes;
  private final CoalescedTask readTask;
  private final Set<CatchUpReader> waitingReaders = new LinkedHashSet<>();
  private long reservedReadBytes;
  private int connectedLinkCount;
  private boolean paused;

  FlowControl(EventLoop eventLoop, ConsumerConfig config) {
    bufferBytes = config.bufferBytes();
    readTask = new CoalescedTask(eventLoop, this::startReads);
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
    return Math.min(MAX_READ_BYTES, bufferBytes / CatchUpReader.PIPELINE_DEPTH);
  }

  /** Lets {@code reader} start one read when memory is free. Readers take turns. */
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

  void reserveReadBytes(int sizeBytes) {
    reservedReadBytes += sizeBytes;
  }

  private void startReads() {
    while (!paused && reservedReadBytes < bufferBytes && !waitingReaders.isEmpty()) {
      CatchUpReader reader = waitingReaders.iterator().next();
      waitingReaders.remove(reader);
      reader.startRead();
    }
  }
}
