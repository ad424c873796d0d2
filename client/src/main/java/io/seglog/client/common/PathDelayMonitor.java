package io.seglog.client.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.seglog.runtime.Address;
import io.seglog.runtime.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Measures the delay of the client's own host and network. If several brokers are silent at once,
 * either they have failed together, or this client is slow. In the second case a failover cannot
 * help, and its connections, lookups and subscriptions prolong the congestion. The fastest answer
 * of some other brokers tells the two apart.
 */
final class PathDelayMonitor {
  private static final int MIN_SILENT_BROKER_COUNT = 2;

  /** A third of the brokers can fail together, so one ping is not enough. */
  private static final int FIRST_PING_COUNT = 3;

  private static final long SILENCE_LIFETIME_NANOS = MILLISECONDS.toNanos(250);
  private static final long MIN_PING_INTERVAL_NANOS = MILLISECONDS.toNanos(200);
  private static final long MEASUREMENT_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long MEASUREMENT_LIFETIME_NANOS = SECONDS.toNanos(5);

  private static final class Measurement {
    final long startNanos;
    long nextPingNanos;

    /** The round trip of the first ping that was answered. */
    @Nullable Long delayNanos;

    Measurement(long startNanos) {
      this.startNanos = startNanos;
      nextPingNanos = startNanos;
    }
  }

  private final Clock clock;
  private final ControlClient controlClient;
  private final Map<Address, Long> silenceNanosByAddress = new HashMap<>();
  private @Nullable Measurement measurement;
  private long previousDelayNanos;

  PathDelayMonitor(Clock clock, ControlClient controlClient) {
    this.clock = clock;
    this.controlClient = controlClient;
  }

  /** Must be called on each tick of a link whose ping is overdue. */
  void recordSilence(Address address) {
    long nowNanos = clock.getNanoTime();
    silenceNanosByAddress.put(address, nowNanos);
    if (silenceNanosByAddress.size() < MIN_SILENT_BROKER_COUNT) {
      return;
    }
    Measurement current = findMeasurement();
    if (current != null && nowNanos - current.nextPingNanos < 0) {
      return;
    }
    silenceNanosByAddress.values().removeIf(nanos -> nowNanos - nanos > SILENCE_LIFETIME_NANOS);
    if (silenceNanosByAddress.size() < MIN_SILENT_BROKER_COUNT) {
      return;
    }
    if (current == null || current.delayNanos != null) {
      previousDelayNanos = getDelayNanos();
      measurement = new Measurement(nowNanos);
      sendPings(measurement, FIRST_PING_COUNT);
    } else {
      sendPings(current, 1);
    }
  }

  /** Returns the last delay, or the wait for the next if that is longer, or 0 if none is recent. */
  long getDelayNanos() {
    Measurement current = findMeasurement();
    if (current == null) {
      return 0;
    }
    return current.delayNanos != null
        ? current.delayNanos
        : Math.max(previousDelayNanos, clock.getNanoTime() - current.startNanos);
  }

  private @Nullable Measurement findMeasurement() {
    return measurement != null
            && clock.getNanoTime() - measurement.startNanos < MEASUREMENT_LIFETIME_NANOS
        ? measurement
        : null;
  }

  private void sendPings(Measurement target, int count) {
    long sentNanos = clock.getNanoTime();
    target.nextPingNanos =
        sentNanos + Math.max(MIN_PING_INTERVAL_NANOS, sentNanos - target.startNanos);
    controlClient.pingRandomBrokers(
        count,
        Set.copyOf(silenceNanosByAddress.keySet()),
        () -> {
          if (target.delayNanos == null) {
            target.delayNanos = clock.getNanoTime() - sentNanos;
            target.nextPingNanos = clock.getNanoTime() + MEASUREMENT_INTERVAL_NANOS;
          }
        });
  }
}
