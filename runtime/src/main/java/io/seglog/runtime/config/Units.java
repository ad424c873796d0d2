package io.seglog.runtime.config;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses numbers with units. Invalid text causes an {@link IllegalArgumentException}. */
public final class Units {
  private static final Pattern INTEGER = Pattern.compile("-?\\d{1,19}");
  private static final Pattern QUANTITY =
      Pattern.compile("(\\d{1,19}(?:\\.\\d{1,9})?)\\s*([a-z]*)");
  private static final Pattern BIT_COUNT = Pattern.compile("[\\d.]+\\s*([KMGT]i?)b");
  private static final Pattern MONTH_COUNT = Pattern.compile("[\\d.]+\\s*M");
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of(
          "",
          1L,
          "b",
          1L,
          "kib",
          1L << 10,
          "mib",
          1L << 20,
          "gib",
          1L << 30,
          "tib",
          1L << 40,
          "kb",
          1_000L,
          "mb",
          1_000_000L,
          "gb",
          1_000_000_000L,
          "tb",
          1_000_000_000_000L);
  private static final Map<String, Long> NANOS_BY_UNIT =
      Map.of(
          "us",
          1_000L,
          "ms",
          1_000_000L,
          "s",
          TimeUnit.SECONDS.toNanos(1),
          "m",
          TimeUnit.MINUTES.toNanos(1),
          "h",
          TimeUnit.HOURS.toNanos(1),
          "d",
          TimeUnit.DAYS.toNanos(1));

  private Units() {}

  public static long parseInteger(String text, long minimum, long maximum) {
    if (INTEGER.matcher(text).matches()) {
      var value = new BigInteger(text);
      if (value.bitLength() < Long.SIZE
          && value.longValue() >= minimum
          && value.longValue() <= maximum) {
        return value.longValue();
      }
    }
    throw new IllegalArgumentException(
        "expected an integer in [%d, %d]".formatted(minimum, maximum));
  }

  /** Ignores letter case, except in units such as {@code Mb}, which can also mean bits. */
  public static long parseBytes(String text) {
    Matcher bitCount = BIT_COUNT.matcher(text.strip());
    if (bitCount.matches()) {
      throw new IllegalArgumentException(
          "unit %1$sb is ambiguous between bits and bytes; give the bytes, in %1$sB"
              .formatted(bitCount.group(1)));
    }
    return parseQuantity(text, BYTES_BY_UNIT, "a size such as 4096, 512KiB, 64MiB or 2GiB");
  }

  /** Formats a size with one decimal and a binary unit, such as {@code 1.5MiB}. */
  public static String formatBytes(long sizeBytes) {
    int exponent = Math.min(4, (Long.SIZE - 1 - Long.numberOfLeadingZeros(sizeBytes | 1)) / 10);
    return exponent == 0
        ? sizeBytes + "B"
        : String.format(
            Locale.ROOT,
            "%.1f%ciB",
            (double) sizeBytes / (double) (1L << (10 * exponent)),
            "KMGT".charAt(exponent - 1));
  }

  /** Ignores letter case, except in the unit {@code M}, which can also mean months. */
  public static long parseNanos(String text) {
    if (MONTH_COUNT.matcher(text.strip()).matches()) {
      throw new IllegalArgumentException(
          "unit M is ambiguous between minutes and months; use m for minutes, or d for days");
    }
    return parseQuantity(text, NANOS_BY_UNIT, "a duration such as 500ms, 10s, 5m, 1h or 7d");
  }

  private static long parseQuantity(
      String text, Map<String, Long> factorsByUnit, String expectedForm) {
    Matcher matcher = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
    Long factor = matcher.matches() ? factorsByUnit.get(matcher.group(2)) : null;
    if (factor != null) {
      BigInteger value =
          new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(factor)).toBigInteger();
      if (value.bitLength() < Long.SIZE) {
        return value.longValue();
      }
    }
    throw new IllegalArgumentException("expected " + expectedForm);
  }
}
