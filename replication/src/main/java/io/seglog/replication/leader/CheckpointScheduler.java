package io.seglog.replication.leader;

import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ProducerCheckpoint;
import io.seglog.replication.ReplicationSettings;
import io.seglog.replication.peer.Ticker;
import io.seglog.replication.recovery.ProducerCheckpoints;
import io.seglog.runtime.loop.SlicedIteration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Saves the producer state of all led segments, at most once per second and after a number of
 * appended bytes. That number, and not the size of the segments, bounds what recoveries must read.
 * Near a limit on producers it also saves them periodically, and so do the followers.
 */
final class CheckpointScheduler {
  /** Limits checkpoints to 1% of the bytes that a broker writes as leader and follower. */
  private static final int APPENDED_BYTES_PER_SAVED_BYTE = 32;

  /** Encoding this many bytes takes a few microseconds. */
  private static final int BYTES_PER_WORK_UNIT = 1024;

  /**
   * A restart of all replicas loses the idle time of producers since the last seal or checkpoint,
   * so this bounds that loss near a limit on producers.
   */
  private static final int IDLE_TIME_INTERVAL_SECONDS = 10;

  /** Extends that interval for a large state. */
  private static final int MAX_IDLE_TIME_BYTES_PER_SECOND = 512 << 10;

  private final LeaderContext context;
  private final ProducerCheckpoints checkpoints;
  private final long minIntervalBytes;
  private long nextCommittedBytes;
  private long nextIdleTimeSeconds;
  private boolean running;

  CheckpointScheduler(LeaderContext context) {
    this.context = context;
    checkpoints = context.recoveries().getCheckpoints();
    minIntervalBytes =
        context.getLoop().settings().getValue(ReplicationSettings.PRODUCER_CHECKPOINT_BYTES);
    nextCommittedBytes = minIntervalBytes;
  }

  void onTick(Collection<RangeLeaderStateMachine> ranges) {
    if (context.getTick() % Ticker.TICKS_PER_SECOND != Ticker.TICKS_PER_SECOND / 2) {
      return;
    }
    checkpoints.removeObsoleteCheckpoints();
    long committedBytes = context.counters().getCommittedBytes();
    if (!running && (committedBytes >= nextCommittedBytes || isIdleTimeDue(ranges))) {
      running = true;
      List<SegmentId> followedIds =
          isFollowingNearLimit() ? context.followers().listSegmentIds() : List.of();
      var captured = new ArrayList<ProducerCheckpoint>();
      SlicedIteration.visitItems(
          context.peers().getEventLoop(),
          List.copyOf(ranges).iterator(),
          range -> captureRange(range, captured),
          () ->
              SlicedIteration.visitItems(
                  context.peers().getEventLoop(),
                  followedIds.iterator(),
                  segmentId ->
                      addCheckpoint(context.followers().captureCheckpoint(segmentId), captured),
                  () -> saveCheckpoints(captured, committedBytes)));
    }
  }

  private boolean isIdleTimeDue(Collection<RangeLeaderStateMachine> ranges) {
    return context.getSeconds() % IDLE_TIME_INTERVAL_SECONDS == 0
        && context.getSeconds() >= nextIdleTimeSeconds
        && (isFollowingNearLimit()
            || ranges.stream()
                .map(RangeLeaderStateMachine::getSegment)
                .anyMatch(segment ->
                    segment != null
                        && segment.getStored().getSizeBytes() > 0
                        && context.admission().isNearProducerLimit(segment.getProducers())));
  }

  /** The leaders' counts are unknown here, so those of the followed segments stand for them. */
  private boolean isFollowingNearLimit() {
    IntSummaryStatistics counts = context.followers().summarizeProducerCounts();
    return counts.getSum() > 0
        && context.admission().isNearProducerLimit(counts.getSum(), counts.getMax());
  }

  private int captureRange(RangeLeaderStateMachine range, List<ProducerCheckpoint> captured) {
    ActiveSegment segment = range.getSegment();
    if (segment == null || segment.getStored().getSizeBytes() == 0) {
      return 1;
    }
    return addCheckpoint(segment.captureCheckpoint(), captured);
  }

  /** Returns the work units that the capture took. */
  private static int addCheckpoint(
      @Nullable ProducerCheckpoint checkpoint, List<ProducerCheckpoint> captured) {
    if (checkpoint == null) {
      return 1;
    }
    captured.add(checkpoint);
    return 1 + checkpoint.getSerializedSize() / BYTES_PER_WORK_UNIT;
  }

  private void saveCheckpoints(List<ProducerCheckpoint> captured, long committedBytes) {
    long sizeBytes = captured.stream().mapToLong(ProducerCheckpoint::getSerializedSize).sum();
    nextCommittedBytes =
        committedBytes + Math.max(minIntervalBytes, sizeBytes * APPENDED_BYTES_PER_SAVED_BYTE);
    nextIdleTimeSeconds = context.getSeconds() + sizeBytes / MAX_IDLE_TIME_BYTES_PER_SECOND;
    checkpoints.saveCheckpoints(captured, () -> running = false);
  }
}
