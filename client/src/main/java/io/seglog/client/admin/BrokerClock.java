package io.seglog.client.admin;

import io.seglog.client.common.ClientContext;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.PingResponse;
import io.seglog.runtime.Clock;
import io.seglog.runtime.ClockReading;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The brokers' wall clock, as the issue time of requests. A shard compares the issue times of all
 * clients, so with its own clock a client that is behind would be refused.
 */
final class BrokerClock {
  private static final long MAX_READING_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final ClientContext context;
  private final Clock localClock;
  private final List<Consumer<Result<Long>>> waitingCallbacks = new ArrayList<>();
  private @Nullable ClockReading reading;

  BrokerClock(ClientContext context) {
    this.context = context;
    localClock = context.getEnvironment().clock();
  }

  /** Reports the time, inline if a recent reading exists. */
  void readEpochMillis(Consumer<Result<Long>> callback) {
    if (reading != null && localClock.getNanoTime() - reading.nanoTime() < MAX_READING_AGE_NANOS) {
      callback.accept(Result.ofValue(reading.extrapolateMillis(localClock)));
      return;
    }
    waitingCallbacks.add(callback);
    if (waitingCallbacks.size() == 1) {
      context
          .getControlClient()
          .call(
              ClientMethods.READ_CLUSTER_TIME,
              Empty.getDefaultInstance(),
              context.getConfig().timeout().toNanos(),
              result -> completeCallbacks(result.map(PingResponse::getEpochMillis)));
    }
  }

  private void completeCallbacks(Result<Long> epochMillis) {
    if (epochMillis.isSuccess()) {
      reading = new ClockReading(epochMillis.getValue(), localClock.getNanoTime());
    }
    List<Consumer<Result<Long>>> callbacks = List.copyOf(waitingCallbacks);
    waitingCallbacks.clear();
    callbacks.forEach(callback -> callback.accept(epochMillis));
  }
}
