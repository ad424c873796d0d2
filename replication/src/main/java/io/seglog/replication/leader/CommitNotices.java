package io.seglog.replication.leader;

import io.netty.buffer.ByteBuf;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.peer.ReplicationFrames;
import io.seglog.runtime.Clock;
import io.seglog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * The commits that one follower has not been told about. They leave with the link's next frame, and
 * get a frame of their own only if the link is inactive.
 */
final class CommitNotices {
  /** A notice waits for between one and two of these intervals. */
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /**
   * With commits this far apart on average, waiting would cost a wakeup and rarely save a frame.
   */
  private static final long SPARSE_INTERVAL_NANOS = 4 * CHECK_INTERVAL_NANOS;

  private static final int AVERAGED_INTERVAL_COUNT = 8;

  private final EventLoop eventLoop;
  private final Clock clock;
  private final FollowerLink link;
  private final LinkConnection connection;
  private final LongAdder extraFrameCount;
  private final List<ReplicatedSegment> segments = new ArrayList<>();
  private long lastCommitNanos;
  private long meanIntervalNanos;
  private boolean checkScheduled;
  private boolean writtenSinceCheck;

  CommitNotices(PeerContext context, FollowerLink link, LinkConnection connection) {
    this.connection = connection;
    this.link = link;
    eventLoop = context.getEventLoop();
    clock = context.loop().environment().clock();
    lastCommitNanos = clock.getNanoTime();
    extraFrameCount =
        context.registerCounter(
            "replication_commit_notice_frames",
            "Frames sent to followers only for commit notices.");
  }

  void addSegment(ReplicatedSegment segment) {
    if (segment.markUnpublished(link)) {
      segments.add(segment);
      if (segments.size() > 1) {
        return;
      }
      if (recordCommit()) {
        requestFrame();
      } else {
        scheduleCheck();
      }
    }
  }

  /** Ends {@code frame} with one entry per segment that has committed since the last frame. */
  void writeEntries(ByteBuf frame) {
    for (ReplicatedSegment segment : segments) {
      if (segment.clearUnpublished(link)) {
        frame
            .writeByte(ReplicationFrames.COMMIT)
            .writeInt(segment.getSlot(link))
            .writeLong(segment.getCommitOffset());
      }
    }
    segments.clear();
    writtenSinceCheck = true;
  }

  /** Returns whether commits are sparse. One long pause does not make them so. */
  private boolean recordCommit() {
    long nowNanos = clock.getNanoTime();
    long intervalNanos = Math.min(nowNanos - lastCommitNanos, 4 * SPARSE_INTERVAL_NANOS);
    meanIntervalNanos += (intervalNanos - meanIntervalNanos) / AVERAGED_INTERVAL_COUNT;
    lastCommitNanos = nowNanos;
    return meanIntervalNanos >= SPARSE_INTERVAL_NANOS;
  }

  private void requestFrame() {
    if (connection.requestFrame()) {
      extraFrameCount.increment();
    }
  }

  private void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      writtenSinceCheck = false;
      eventLoop.schedule(CHECK_INTERVAL_NANOS, this::checkDelay);
    }
  }

  private void checkDelay() {
    checkScheduled = false;
    if (segments.isEmpty()) {
      return;
    }
    if (writtenSinceCheck) {
      scheduleCheck();
    } else {
      requestFrame();
    }
  }
}
