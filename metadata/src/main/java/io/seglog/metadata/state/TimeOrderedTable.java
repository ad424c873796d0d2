package io.seglog.metadata.state;

import io.seglog.protocol.Hashes;
import java.util.Arrays;

/**
 * Rows of longs, found by key and evicted in the order of time and key. A binary heap in one array
 * and an open-addressing index take less than half the memory of an object per row.
 */
public final class TimeOrderedTable {
  public static final int ABSENT = -1;

  private static final int TIME_COLUMN = 0;
  private static final int KEY_COLUMN = 1;
  private static final int FIRST_VALUE_COLUMN = 2;

  private final int columnCount;
  private long[] cells = new long[0];

  /** Row indexes by key hash, with linear probing. At least a third is {@link #ABSENT}. */
  private int[] slots = {ABSENT};

  private int rowCount;

  public TimeOrderedTable(int valueCount) {
    columnCount = FIRST_VALUE_COLUMN + valueCount;
  }

  /** Returns the heap per row of a growing table, including unused capacity. */
  public static int estimateRowBytes(int valueCount) {
    return Math.ceilDiv(((FIRST_VALUE_COLUMN + valueCount) * Long.BYTES + 6) * 9, 8);
  }

  public long getSizeBytes() {
    return (long) cells.length * Long.BYTES + (long) slots.length * Integer.BYTES;
  }

  /** Rows have the indexes below this count until the next change. Row 0 is the oldest. */
  public int getRowCount() {
    return rowCount;
  }

  /** Returns the index of the row with {@code key}, or {@link #ABSENT}. */
  public int findRow(long key) {
    return slots[findSlot(key)];
  }

  public long getTime(int row) {
    return cells[row * columnCount + TIME_COLUMN];
  }

  public long getKey(int row) {
    return cells[row * columnCount + KEY_COLUMN];
  }

  public long getValue(int row, int valueIndex) {
    return cells[row * columnCount + FIRST_VALUE_COLUMN + valueIndex];
  }

  /** Adds a row, or replaces the one with {@code key}. */
  public void putRow(long key, long time, long... values) {
    int row = findRow(key);
    if (row == ABSENT) {
      if (rowCount * columnCount == cells.length) {
        resizeArrays();
      }
      row = rowCount++;
      slots[findSlot(key)] = row;
    }
    cells[row * columnCount + TIME_COLUMN] = time;
    cells[row * columnCount + KEY_COLUMN] = key;
    System.arraycopy(values, 0, cells, row * columnCount + FIRST_VALUE_COLUMN, values.length);
    restoreOrder(row);
  }

  public void removeRow(int row) {
    swapRows(row, rowCount - 1);
    clearSlot(findSlot(getKey(rowCount - 1)));
    rowCount--;
    if (row < rowCount) {
      restoreOrder(row);
    }
    if (computeCapacity() * columnCount < cells.length / 8 * 7) {
      resizeArrays();
    }
  }

  public TimeOrderedTable copyTable() {
    var copy = new TimeOrderedTable(columnCount - FIRST_VALUE_COLUMN);
    copy.cells = cells.clone();
    copy.slots = slots.clone();
    copy.rowCount = rowCount;
    return copy;
  }

  private int computeCapacity() {
    return rowCount + rowCount / 8 + 4;
  }

  private void resizeArrays() {
    int capacity = computeCapacity();
    cells = Arrays.copyOf(cells, capacity * columnCount);
    slots = new int[capacity + capacity / 2];
    Arrays.fill(slots, ABSENT);
    for (int row = 0; row < rowCount; row++) {
      slots[findSlot(getKey(row))] = row;
    }
  }

  private void restoreOrder(int changedRow) {
    int row = changedRow;
    while (row > 0 && isOlder(row, (row - 1) / 2)) {
      swapRows(row, (row - 1) / 2);
      row = (row - 1) / 2;
    }
    for (int child = 2 * row + 1; child < rowCount; child = 2 * row + 1) {
      int oldestChild = child + 1 < rowCount && isOlder(child + 1, child) ? child + 1 : child;
      if (!isOlder(oldestChild, row)) {
        return;
      }
      swapRows(row, oldestChild);
      row = oldestChild;
    }
  }

  private boolean isOlder(int row, int otherRow) {
    return getTime(row) != getTime(otherRow)
        ? getTime(row) < getTime(otherRow)
        : getKey(row) < getKey(otherRow);
  }

  private void swapRows(int row, int otherRow) {
    int slot = findSlot(getKey(row));
    int otherSlot = findSlot(getKey(otherRow));
    slots[slot] = otherRow;
    slots[otherSlot] = row;
    for (int column = 0; column < columnCount; column++) {
      long cell = cells[row * columnCount + column];
      cells[row * columnCount + column] = cells[otherRow * columnCount + column];
      cells[otherRow * columnCount + column] = cell;
    }
  }

  /** Returns the slot of {@code key}, or the empty one that it would take. */
  private int findSlot(long key) {
    int slot = (int) Math.unsignedMultiplyHigh(Hashes.mixBits(key), slots.length);
    while (slots[slot] != ABSENT && getKey(slots[slot]) != key) {
      slot = getNextSlot(slot);
    }
    return slot;
  }

  /** Reinserts the slots that follow, because their probes may have passed the cleared one. */
  private void clearSlot(int clearedSlot) {
    slots[clearedSlot] = ABSENT;
    for (int slot = getNextSlot(clearedSlot); slots[slot] != ABSENT; slot = getNextSlot(slot)) {
      int row = slots[slot];
      slots[slot] = ABSENT;
      slots[findSlot(getKey(row))] = row;
    }
  }

  private int getNextSlot(int slot) {
    return slot + 1 == slots.length ? 0 : slot + 1;
  }
}
