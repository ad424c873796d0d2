package io.seglog.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * The offsets that one consumer of a compacted range did not receive, and whether it could miss
 * them.
 */
final class CompactedRead {
  /** {@code liveKeys} had a value for the consumer, which was too fast to miss their tombstones. */
  private record Gap(long startOffset, long endOffset, Set<Integer> liveKeys) {}

  private final RangeHistory range;
  private final RangeLog log;
  private final CompactionModel model;
  private final BooleanSupplier mayMissTombstones;
  private final Set<Integer> liveKeys = new HashSet<>();
  private final List<Gap> gaps = new ArrayList<>();

  CompactedRead(RangeHistory range, RangeLog log, CompactionModel model) {
    this.range = range;
    this.log = log;
    this.model = model;
    mayMissTombstones = model.startTombstoneTimer();
  }

  void recordRead(long recordId) {
    if (model.isTombstone(recordId)) {
      liveKeys.remove(model.getKey(recordId));
    } else {
      liveKeys.add(model.getKey(recordId));
    }
  }

  void recordGap(long startOffset, long endOffset) {
    gaps.add(
        new Gap(
            startOffset,
            endOffset,
            mayMissTombstones.getAsBoolean() ? Set.of() : Set.copyOf(liveKeys)));
  }

  /**
   * Requires each missed record to be superseded, or to be a tombstone that the consumer did not
   * need.
   */
  void checkGaps(List<Long> unreadRecordIds) {
    if (gaps.isEmpty()) {
      return;
    }
    var lastOffsetsByKey = new HashMap<Integer, Long>();
    for (long offset : log.streamOffsets(0, log.getEndOffset()).toArray()) {
      if (log.findRecordId(offset) != 0) {
        lastOffsetsByKey.put(model.getKey(log.findRecordId(offset)), offset);
      }
    }
    for (Gap gap : gaps) {
      for (long offset : log.streamOffsets(gap.startOffset(), gap.endOffset()).toArray()) {
        long recordId = log.findRecordId(offset);
        if (recordId != 0
            && requireNonNull(lastOffsetsByKey.get(model.getKey(recordId))) == offset
            && !mayHaveUnreadSuccessor(offset, model.getKey(recordId), unreadRecordIds)) {
          checkLastRecord(gap, offset, recordId);
        }
      }
    }
  }

  /**
   * A final read would have shown a later value, unless a trim or the topic's deletion removed it.
   */
  private boolean mayHaveUnreadSuccessor(long offset, int key, List<Long> unreadRecordIds) {
    boolean mayBeRemoved =
        offset < range.getMaxStartOffset() || range.topic.isDeleted(log.getTopicId());
    return unreadRecordIds.stream()
        .anyMatch(recordId ->
            model.getKey(recordId) == key && (mayBeRemoved || model.isTombstone(recordId)));
  }

  private void checkLastRecord(Gap gap, long offset, long recordId) {
    int key = model.getKey(recordId);
    if (!model.isTombstone(recordId)) {
      range.addViolation(
          Violation.Kind.LOST_RECORD,
          "a read missed offset=%d, the latest value of key=%d".formatted(offset, key));
    } else if (gap.liveKeys().contains(key)) {
      range.addViolation(
          Violation.Kind.RESURRECTED_KEY,
          "a read returned a value of key=%d, but not its tombstone at offset=%d"
              .formatted(key, offset));
    }
  }
}
