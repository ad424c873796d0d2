package io.seglog.protocol;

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
}
