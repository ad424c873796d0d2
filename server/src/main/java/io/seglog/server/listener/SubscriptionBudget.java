package io.seglog.server.listener;

import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.rpc.MessageBatcher;
import java.util.concurrent.Executor;

/** Bounds the subscriptions of a data loop, and the frames that wait for its next push round. */
final class SubscriptionBudget {
  private static final long MAX_WAITING_BYTES = 8 << 20;

  private final CoalescedTask roundTask;
  private final int maxSubscriptionCount;
  private int subscriptionCount;
  private long waitingBytes;

  SubscriptionBudget(int maxSubscriptionCount, Executor pushExecutor) {
    this.maxSubscriptionCount = maxSubscriptionCount;
    roundTask = new CoalescedTask(pushExecutor, () -> waitingBytes = 0);
  }

  int getSubscriptionCount() {
    return subscriptionCount;
  }

  boolean tryAddSubscription() {
    if (subscriptionCount == maxSubscriptionCount) {
      return false;
    }
    subscriptionCount++;
    return true;
  }

  void removeSubscription() {
    subscriptionCount--;
  }

  /**
   * Counts the growth of a frame from {@code previousBytes}. Above the limit it sends the frame,
   * which then counts toward the limit on connection memory. One commit may fill thousands of
   * frames.
   */
  void countFrameGrowth(MessageBatcher pushes, int previousBytes) {
    roundTask.requestRun();
    waitingBytes += pushes.getAllocatedBytes() - previousBytes;
    if (waitingBytes > MAX_WAITING_BYTES) {
      waitingBytes -= pushes.getAllocatedBytes();
      pushes.sendFrame();
    }
  }
}
