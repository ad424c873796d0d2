package io.seglog.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/** Binary search over anything that has indexes. */
public final class Searches {
  private Searches() {}

  /**
   * Returns the first index in [0, {@code count}) that matches, or {@code count}. Every index after
   * a matching one must match.
   */
  public static int findFirstIndex(int count, IntPredicate predicate) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (predicate.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /**
   * Returns the first {@code count} of {@code items} in {@code order}, as a stable sort would. For
   * a small {@code count}, it takes about one comparison per item.
   */
  public static <T> List<T> findSmallest(Iterable<T> items, int count, Comparator<T> order) {
    var smallest = new ArrayList<T>(count + 1);
    for (T item : items) {
      int index = smallest.size();
      while (index > 0 && order.compare(item, smallest.get(index - 1)) < 0) {
        index--;
      }
      smallest.add(index, item);
      if (smallest.size() > count) {
        smallest.removeLast();
      }
    }
    return smallest;
  }
}
