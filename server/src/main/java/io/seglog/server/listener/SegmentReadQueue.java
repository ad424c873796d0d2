package io.seglog.server.listener;

import io.seglog.protocol.Failures;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.rpc.ChannelGuard;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.security.ByteQuota;
import io.seglog.security.Principal;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Serves the segment reads of one connection in turn while its principal has a read quota. Each is
 * shortened, so that the whole queue is answered long before the client's timeout.
 */
final class SegmentReadQueue {
  /** Half of the client's timeout. Only batches that are large for the quota cause such a wait. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record QueuedRead(
      RpcCall<?, ?> call, int maxBytes, ChannelGuard.MeteredRead read, long deadlineNanos) {}

  private final RpcChannel channel;
  private final ByteQuota quota;
  private final CoalescedTask readTask;
  private final Queue<QueuedRead> reads = new ArrayDeque<>();
  private boolean readRunning;

  SegmentReadQueue(RpcChannel channel, Principal principal) {
    this.channel = channel;
    readTask = new CoalescedTask(channel.getEventLoop(), this::startNextRead);
    quota = principal.openReadQuota(channel.getEnvironment(), readTask::requestRun);
  }

  void addRead(RpcCall<?, ?> call, int maxBytes, ChannelGuard.MeteredRead read) {
    if (quota.isLimited()) {
      reads.add(new QueuedRead(call, maxBytes, read, getNanoTime() + MAX_WAIT_NANOS));
      readTask.requestRun();
    } else {
      read.startRead(maxBytes, quota::chargeBytes);
    }
  }

  private void startNextRead() {
    int delayMillis = quota.getDelayMillis();
    long startNanos = getNanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
    while (!reads.isEmpty()
        && (!channel.isOpen() || startNanos - reads.element().deadlineNanos() > 0)) {
      reads
          .remove()
          .call()
          .sendFailure(
              Failures.createOverloaded(
                  "the principal has reached read.rate", Math.max(1, delayMillis)));
    }
    if (readRunning || quota.isSuspended() || reads.isEmpty()) {
      return;
    }
    int shareBytes = Math.max(1, quota.limitBytes(Integer.MAX_VALUE) / reads.size());
    QueuedRead next = reads.remove();
    readRunning = true;
    next.read()
        .startRead(
            Math.min(next.maxBytes(), shareBytes),
            sentBytes -> {
              readRunning = false;
              quota.chargeBytes(sentBytes);
              readTask.requestRun();
            });
  }

  private long getNanoTime() {
    return channel.getEnvironment().clock().getNanoTime();
  }
}
