package io.seglog.groups.coordinator;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.loop.SharedCallbacks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Queue;

/** The requests that wait for a lookup of one topic. They continue in their order of arrival. */
final class LookupWaiters {
  private record Waiter(Runnable callback, boolean needsNewLookup) {}

  private final Queue<Waiter> waiters = new ArrayDeque<>(0);

  /** The number of waiters that arrived before the current lookup began. */
  private int earlierWaiterCount;

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  /** {@code needsNewLookup} rules out the success of a lookup that has already begun. */
  void addWaiter(Runnable callback, boolean needsNewLookup) {
    waiters.add(new Waiter(callback, needsNewLookup));
  }

  void beginLookup() {
    earlierWaiterCount = waiters.size();
  }

  /** Runs the waiters for which {@code result} is recent enough. */
  void completeLookup(Result<?> result) {
    var dueWaiters = new ArrayList<Waiter>();
    while (!waiters.isEmpty()
        && (dueWaiters.size() < earlierWaiterCount
            || acceptsEarlierLookup(waiters.element(), result))) {
      dueWaiters.add(waiters.remove());
    }
    dueWaiters.forEach(waiter -> SharedCallbacks.completeCaller(Runnable::run, waiter.callback()));
  }

  /** An unknown topic may have been created after the lookup and before the waiter arrived. */
  private static boolean acceptsEarlierLookup(Waiter waiter, Result<?> result) {
    return result.isSuccess()
        ? !waiter.needsNewLookup()
        : !result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC);
  }
}
