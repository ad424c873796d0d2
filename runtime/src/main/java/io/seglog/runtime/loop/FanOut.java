package io.seglog.runtime.loop;

import io.seglog.protocol.Result;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Runs one asynchronous step per item concurrently. All callbacks must run on one loop. */
public final class FanOut {
  private FanOut() {}

  /** Reports the values in item order after the last step, or inline if there are no items. */
  public static <T, R> void collectValues(
      List<T> items, BiConsumer<T, Consumer<R>> step, Consumer<List<R>> callback) {
    int itemCount = items.size();
    if (itemCount == 0) {
      callback.accept(List.of());
    }
    var valuesByIndex = new TreeMap<Integer, R>();
    for (int index = 0; index < itemCount; index++) {
      int itemIndex = index;
      step.accept(
          items.get(index),
          value -> {
            valuesByIndex.put(itemIndex, value);
            if (valuesByIndex.size() == itemCount) {
              callback.accept(List.copyOf(valuesByIndex.values()));
            }
          });
    }
  }

  /** As {@link #collectValues}, but reports the failure of the first item that has one. */
  public static <T, R> void collectResults(
      List<T> items, BiConsumer<T, Consumer<Result<R>>> step, Consumer<Result<List<R>>> callback) {
    collectValues(
        items,
        step,
        results ->
            callback.accept(
                results.stream()
                    .filter(Result::isFailure)
                    .findFirst()
                    .map(failed -> Result.<List<R>>ofFailure(failed.getFailure()))
                    .orElseGet(
                        () -> Result.ofValue(results.stream().map(Result::getValue).toList()))));
  }
}
