package io.seglog.protocol;

import io.seglog.protocol.message.Usage;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** The figures by which {@link Usage} rows are ranked. */
public enum UsageMeasure {
  STORED_BYTES,
  APPEND_RATE,
  READ_RATE;

  public long getValue(Usage row) {
    return switch (this) {
      case STORED_BYTES -> row.getStoredBytes();
      case APPEND_RATE -> row.getAppendBytesPerSecond();
      case READ_RATE -> row.getReadBytesPerSecond();
    };
  }

  /** Returns the {@code limit} rows with the greatest positive figure, in descending order. */
  public List<Usage> rankRows(Collection<Usage> rows, int limit) {
    long minValue = 1;
    Comparator<Usage> order =
        Comparator.comparingLong(this::getValue).reversed().thenComparing(Usage::getName);
    var topRows = new PriorityQueue<>(order.reversed());
    for (Usage row : rows) {
      if (getValue(row) >= minValue
          && (topRows.size() < limit || order.compare(row, topRows.element()) < 0)) {
        topRows.add(row);
        if (topRows.size() > limit) {
          minValue = getValue(topRows.remove());
        }
      }
    }
    return topRows.stream().sorted(order).toList();
  }
}
