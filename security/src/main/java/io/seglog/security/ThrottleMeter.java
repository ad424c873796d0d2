package io.seglog.security;

import io.seglog.runtime.metrics.LabeledCounter;
import io.seglog.runtime.metrics.Metrics;
import java.util.List;
import java.util.function.Supplier;

/** Counts the delays that one byte quota imposes on one connection, under its client's name. */
public final class ThrottleMeter {
  static final String WRITE_QUOTA = "write.rate";
  static final String READ_QUOTA = "read.rate";

  private static final int MAX_SERIES_COUNT = 200;

  /** A client id can have 32 KiB. */
  private static final int MAX_CLIENT_ID_LENGTH = 128;

  private final LabeledCounter delayMicros;
  private final Supplier<List<String>> labelSource;

  private ThrottleMeter(Metrics metrics, Supplier<List<String>> labelSource) {
    delayMicros = registerCounter(metrics);
    this.labelSource = labelSource;
  }

  /** Counts microseconds. Its labels are the principal, the client id and the quota. */
  public static LabeledCounter registerCounter(Metrics metrics) {
    return metrics.registerDurationCounter(
        "throttle",
        "Delay that byte quotas imposed, summed over connections. client_id is set without"
            + " security.",
        List.of("principal", "client_id", "quota"),
        MAX_SERIES_COUNT);
  }

  static ThrottleMeter ofPrincipal(Metrics metrics, String name, String quota) {
    List<String> labels = List.of(name, "", quota);
    return new ThrottleMeter(metrics, () -> labels);
  }

  static ThrottleMeter ofClient(Metrics metrics, Supplier<String> clientIdSource, String quota) {
    return new ThrottleMeter(metrics, () -> List.of("", truncateId(clientIdSource.get()), quota));
  }

  void addDelayNanos(long delayNanos) {
    delayMicros.getSeries(labelSource.get()).add(Math.ceilDiv(delayNanos, 1000));
  }

  private static String truncateId(String clientId) {
    return clientId.codePointCount(0, clientId.length()) <= MAX_CLIENT_ID_LENGTH
        ? clientId
        : clientId.substring(0, clientId.offsetByCodePoints(0, MAX_CLIENT_ID_LENGTH));
  }
}
