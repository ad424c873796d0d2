package io.seglog.runtime.loop;

import io.seglog.runtime.EventLoop;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;

/** Spreads a long iteration over many tasks, so that the event loop serves requests in between. */
public final class SlicedIteration {
  private static final int SLICE_SIZE = 1024;
  private static final int SMALL_ITEM_SLICE_SIZE = 4096;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private SlicedIteration() {}

  /**
   * Visits all {@code items}, then runs {@code callback}. The first slice runs inline. The
   * collection must not change meanwhile.
   *
   * @param visitor returns the size of the item, in units of a few microseconds of work
   */
  public static <T> void visitItems(
      EventLoop eventLoop, Iterator<T> items, ToIntFunction<T> visitor, Runnable callback) {
    visitSlice(eventLoop, items, visitor, SLICE_SIZE, callback);
  }

  /** As {@link #visitItems}, with sizes in units of a few cache misses. */
  public static <T> void visitSmallItems(
      EventLoop eventLoop, Iterator<T> items, ToIntFunction<T> visitor, Runnable callback) {
    visitSlice(eventLoop, items, visitor, SMALL_ITEM_SLICE_SIZE, callback);
  }

  private static <T> void visitSlice(
      EventLoop eventLoop,
      Iterator<T> items,
      ToIntFunction<T> visitor,
      int maxSliceSize,
      Runnable callback) {
    int sliceSize = 0;
    while (sliceSize < maxSliceSize && items.hasNext()) {
      sliceSize += visitor.applyAsInt(items.next());
    }
    if (items.hasNext()) {
      eventLoop.schedule(
          PAUSE_NANOS, () -> visitSlice(eventLoop, items, visitor, maxSliceSize, callback));
    } else {
      callback.run();
    }
  }
}
