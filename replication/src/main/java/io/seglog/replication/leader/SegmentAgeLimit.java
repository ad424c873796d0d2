package io.seglog.replication.leader;

import io.seglog.metadata.operation.TopicConfigs;
import java.util.concurrent.TimeUnit;

/** Decides at which age a led range's active segment is sealed. */
final class SegmentAgeLimit {
  private SegmentAgeLimit() {}

  static long computeMaxAgeNanos(LeaderContext context, LedRange range) {
    if (hasReclaimableSegment(context, range)) {
      return 0;
    }
    long minAgeMillis =
        range.isAtSegmentLimit() ? TopicConfigs.DEFAULT_CONFIG.getSegmentMillis() : 0;
    return TimeUnit.MILLISECONDS.toNanos(
        Math.max(
            minAgeMillis, TopicConfigs.computeMaxSegmentAgeMillis(range.getState().getConfig())));
  }

  /** Only a sealed segment is deleted, and a topic at its storage quota never fills this one. */
  private static boolean hasReclaimableSegment(LeaderContext context, LedRange range) {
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
