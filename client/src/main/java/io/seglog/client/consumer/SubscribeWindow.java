package io.seglog.client.consumer;

import io.seglog.client.common.BrokerLink;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Limits the subscribe commands of one connection that its broker has not read yet. After a
 * failover, all consumers move thousands of ranges to the same few loops, whose appends would wait
 * behind them. A ping follows each full window, because a subscription may stay unanswered for
 * seconds. The window grows while the ping meets no queue.
 */
final class SubscribeWindow {
  private static final int MIN_SIZE = 32;
  private static final int MAX_SIZE = 4096;
  private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The link detects a silent broker by itself. */
  private static final long PING_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final Environment environment;
  private final BrokerLink link;
  private final SequencedMap<Integer, Runnable> waitingWritersById = new LinkedHashMap<>();
  private int size = MIN_SIZE;
  private int sentCount;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private boolean closed;

  SubscribeWindow(Environment environment, BrokerLink link) {
    this.environment = environment;
    this.link = link;
  }

  /** Runs {@code writer}, which sends one command, inline or once the window has room. */
  void addCommand(int subscriptionId, Runnable writer) {
    waitingWritersById.put(subscriptionId, writer);
    sendCommands();
  }

  /** Returns whether the command was still waiting, and so will never be sent. */
  boolean cancelCommand(int subscriptionId) {
    return waitingWritersById.remove(subscriptionId) != null;
  }

  void close() {
    closed = true;
  }

  private void sendCommands() {
    while (sentCount < size && !waitingWritersById.isEmpty()) {
      waitingWritersById.pollFirstEntry().getValue().run();
      if (++sentCount == size) {
        // The frame of the commands leaves in an earlier task.
        environment.eventLoop().execute(this::sendPing);
      }
    }
  }

  private void sendPing() {
    if (closed) {
      return;
    }
    long startNanos = environment.clock().getNanoTime();
    link.call(
        ClientMethods.PING,
        Empty.getDefaultInstance(),
        PING_TIMEOUT_NANOS,
        (_, _) -> {
          long roundTripNanos = environment.clock().getNanoTime() - startNanos;
          // A failed connection fails its calls before it closes this window.
          environment.eventLoop().execute(() -> reopen(roundTripNanos));
        });
  }

  private void reopen(long roundTripNanos) {
    if (closed) {
      return;
    }
    // The first sample may include a queue, so it is no evidence of a prompt broker.
    boolean isPrompt =
        roundTripNanos <= TARGET_DELAY_NANOS
            || (minRoundTripNanos != Long.MAX_VALUE
                && roundTripNanos - minRoundTripNanos <= TARGET_DELAY_NANOS);
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    size = Math.clamp(isPrompt ? 2L * size : size / 2, MIN_SIZE, MAX_SIZE);
    sentCount = 0;
    sendCommands();
  }
}
