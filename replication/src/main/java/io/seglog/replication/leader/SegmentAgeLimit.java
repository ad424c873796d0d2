package io.seglog.replication.leader;

import io.seglog.metadata.operation.TopicConfigs;
import io.seglog.protocol.Hashes;
import java.util.concurrent.TimeUnit;

/** Decides at which age a led range's active segment is sealed. */
final class SegmentAgeLimit {
  /** The part of the limit by which segments that opened together roll at different times. */
  private static final double MAX_JITTER = 0.1;

  private SegmentAgeLimit() {}

  static long computeMaxAgeNanos(LeaderContext context, RangeLeaderStateMachine range) {
    if (hasReclaimableSegment(context, range)) {
      return 0;
    }
    long minAgeMillis =
        range.isAtSegmentLimit() ? TopicConfigs.DEFAULT_CONFIG.getSegmentMillis() : 0;
    long maxAgeNanos =
        TimeUnit.MILLISECONDS.toNanos(
            Math.max(
                minAgeMillis,
                TopicConfigs.computeMaxSegmentAgeMillis(range.getState().getConfig())));
    return maxAgeNanos - (long) ((double) maxAgeNanos * computeJitter(context, range));
  }

  /**
   * A shard owns an interval of name hashes, so its ranges get similar values and still share Raft
   * entries. Each broker starts at another shard.
   */
  private static double computeJitter(LeaderContext context, RangeLeaderStateMachine range) {
    int rotation = (int) Hashes.mixBits(context.getLoop().identity().getBrokerId());
    int position = range.getRangeId().getTopicId().getNameHash() + rotation;
    return MAX_JITTER * (double) Integer.toUnsignedLong(position) / 0x1p32;
  }

  /** Only a sealed segment is deleted, and a topic at its storage quota never fills this one. */
  private static boolean hasReclaimableSegment(
      LeaderContext context, RangeLeaderStateMachine range) {
    if (range.getSegment() == null || context.admission().findQuotaRefusal(range) == null) {
      return false;
    }
    long sizeBytes = range.getActiveBytes();
    long retentionBytes = range.getState().getConfig().getRetentionBytes();
    return sizeBytes > 0
        && (range.getStartOffset() >= range.getCommitOffset()
            || (retentionBytes != TopicConfigs.UNLIMITED && sizeBytes >= retentionBytes));
  }
}
