package io.seglog.systemtests.audit;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The highest offset that any client had observed, as a function of the tick. */
final class Watermark {
  /** Offsets increase with their ticks. */
  private final NavigableMap<Long, Long> offsetsByTick = new TreeMap<>();

  void addObservation(long tick, long offset) {
    if (offset <= getOffsetAt(tick)) {
      return;
    }
    offsetsByTick.put(tick, offset);
    var laterOffsets = offsetsByTick.tailMap(tick, false).values().iterator();
    while (laterOffsets.hasNext() && laterOffsets.next() <= offset) {
      laterOffsets.remove();
    }
  }

  long getOffsetAt(long tick) {
    Map.Entry<Long, Long> entry = offsetsByTick.floorEntry(tick);
    return entry == null ? 0 : entry.getValue();
  }
}
