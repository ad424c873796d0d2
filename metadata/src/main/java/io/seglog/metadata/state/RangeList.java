package io.seglog.metadata.state;

import io.seglog.protocol.message.shard.RangeRecord;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of one topic. A range is only a leader id until its first change, so that creating
 * topics leaves the garbage collector few objects to copy.
 */
final class RangeList {
  private final int firstEpoch;
  private int[] firstLeaderIds;
  private @Nullable Range[] changedRanges;

  RangeList(StorageTable storages, int firstEpoch, List<RangeRecord> records) {
    this.firstEpoch = firstEpoch;
    firstLeaderIds = new int[records.size()];
    changedRanges = new Range[records.size()];
    for (int index = 0; index < records.size(); index++) {
      RangeRecord record = records.get(index);
      // The first change of a range always advances its epoch.
      if (record.getEpoch() == firstEpoch) {
        firstLeaderIds[index] = record.getLeaderId();
      } else {
        changedRanges[index] = new Range(storages, record);
      }
    }
  }

  /** Creates a copy that later changes of {@code source} do not affect. */
  RangeList(StorageTable storages, RangeList source) {
    firstEpoch = source.firstEpoch;
    firstLeaderIds = source.firstLeaderIds;
    changedRanges = new Range[source.getCount()];
    for (int index = 0; index < changedRanges.length; index++) {
      Range range = source.changedRanges[index];
      changedRanges[index] = range == null ? null : new Range(storages, range);
    }
  }

  int getFirstEpoch() {
    return firstEpoch;
  }

  int getCount() {
    return firstLeaderIds.length;
  }

  /** Returns a range, which is a temporary object if it is still in its first epoch. */
  Range getRange(int index) {
    Range range = changedRanges[index];
    return range != null ? range : new Range(firstEpoch, firstLeaderIds[index]);
  }

  Range materializeRange(int index) {
    Range range = getRange(index);
    changedRanges[index] = range;
    return range;
  }

  /** Adds ranges until there are {@code rangeCount}, using {@code leaderIds} cyclically. */
  void addRanges(int rangeCount, List<Integer> leaderIds) {
    int oldCount = getCount();
    firstLeaderIds = Arrays.copyOf(firstLeaderIds, rangeCount);
    changedRanges = Arrays.copyOf(changedRanges, rangeCount);
    for (int index = oldCount; index < rangeCount; index++) {
      firstLeaderIds[index] = leaderIds.get((index - oldCount) % leaderIds.size());
    }
  }
}
