package io.seglog.groups.coordinator;

import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.RangeStart;
import io.seglog.protocol.message.StartChange;
import io.seglog.runtime.loop.FanOut;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Ends the starts of one offset session that members have had enough time to replace by a commit. A
 * group that never commits would otherwise read ever more records again after each rebalance.
 */
final class StartExpiry {
  /** Five minutes, Kafka's default rebalance timeout. */
  static final int LIFETIME_TICK_COUNT = 60;

  static final int CHECK_INTERVAL_TICK_COUNT = 12;

  private final OffsetSession session;
  private final BiConsumer<RangeId, Consumer<Result<Long>>> endOffsetReader;

  /** When each range was first seen with a record at or after its {@code OBSERVED} start. */
  private final Map<RangeStart, Integer> recordTicksByStart = new HashMap<>();

  private int tickCount;
  private int startedTickCount;
  private boolean isChecking;

  StartExpiry(OffsetSession session, BiConsumer<RangeId, Consumer<Result<Long>>> endOffsetReader) {
    this.session = session;
    this.endOffsetReader = endOffsetReader;
  }

  /**
   * Call this only while the shard is available, so that members could commit. An offset reset
   * marker ages only if {@code areAllRangesStarted}, because a member can be absent for any time.
   */
  void countTick(boolean areAllRangesStarted) {
    tickCount++;
    startedTickCount = areAllRangesStarted ? startedTickCount + 1 : 0;
    if (startedTickCount == LIFETIME_TICK_COUNT && session.getStarts().hasResetMarker()) {
      session.changeStarts(StartChange.newBuilder().setClearsResetMarker(true).build());
    }
    if (!session.hasUncommittedStarts()) {
      recordTicksByStart.clear();
    } else if (tickCount % CHECK_INTERVAL_TICK_COUNT == 0 && !isChecking) {
      isChecking = true;
      session.fetchOffsets(result -> {
        if (result.isSuccess()) {
          checkStarts(result.getValue().getStarts().getRangesList());
        } else {
          isChecking = false;
        }
      });
    }
  }

  private void checkStarts(List<RangeStart> starts) {
    Map<RangeStart, Integer> previousTicks = Map.copyOf(recordTicksByStart);
    recordTicksByStart.clear();
    var uncheckedStarts = new ArrayList<RangeStart>();
    var change = StartChange.newBuilder();
    for (RangeStart start : starts) {
      if (start.getSource() == RangeStart.Source.OBSERVED && start.getMayHaveRecords()) {
        Integer recordTick = previousTicks.get(start);
        if (recordTick == null) {
          uncheckedStarts.add(start);
        } else if (tickCount - recordTick >= LIFETIME_TICK_COUNT) {
          change.addRangesBuilder().setRangeIndex(start.getRangeIndex());
        } else {
          recordTicksByStart.put(start, recordTick);
        }
      }
    }
    if (change.getRangesCount() > 0) {
      session.changeStarts(change.build());
    }
    FanOut.<RangeStart, RangeStart>collectValues(
        uncheckedStarts, this::checkEndOffset, _ -> isChecking = false);
  }

  private void checkEndOffset(RangeStart start, Consumer<RangeStart> callback) {
    endOffsetReader.accept(
        TopicId.fromKey(session.getWriter().getKey().getTopicId())
            .getRangeId(start.getRangeIndex()),
        result -> {
          if (result.isSuccess() && result.getValue() > start.getOffset()) {
            recordTicksByStart.put(start, tickCount);
          }
          callback.accept(start);
        });
  }
}
