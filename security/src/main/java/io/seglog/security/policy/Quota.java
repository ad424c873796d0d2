package io.seglog.security.policy;

import io.seglog.protocol.Failures;
import io.seglog.runtime.config.Setting;
import java.util.List;
import java.util.Map;

/** The limits of one principal on one broker. Rates are per second. */
public record Quota(
    long writeByteRate, long readByteRate, long connectionCount, long creationRate) {
  public static final long UNLIMITED = Long.MAX_VALUE;

  public static final String WRITE_RATE = "write.rate";
  public static final String READ_RATE = "read.rate";
  public static final String CONNECTIONS = "connections";
  public static final String CREATE_RATE = "create.rate";

  static Quota fromLimits(Map<String, Long> limitsByKey) {
    return new Quota(
        limitsByKey.getOrDefault(WRITE_RATE, UNLIMITED),
        limitsByKey.getOrDefault(READ_RATE, UNLIMITED),
        limitsByKey.getOrDefault(CONNECTIONS, UNLIMITED),
        limitsByKey.getOrDefault(CREATE_RATE, UNLIMITED));
  }

  public static long parseLimit(String key, String text) {
    Setting<? extends Number> setting =
        switch (key) {
          case WRITE_RATE, READ_RATE -> Setting.ofBytes(key, "", "16KiB", "Bytes per second.");
          case CONNECTIONS, CREATE_RATE ->
              Setting.ofInteger(key, 1, 1, Integer.MAX_VALUE, "A count.");
          default ->
              throw new IllegalArgumentException(
                  "quota key %s is not one of %s"
                      .formatted(
                          Failures.quoteText(key),
                          List.of(WRITE_RATE, READ_RATE, CONNECTIONS, CREATE_RATE)));
        };
    return text.equalsIgnoreCase("unlimited") ? UNLIMITED : setting.parseValue(text).longValue();
  }
}
