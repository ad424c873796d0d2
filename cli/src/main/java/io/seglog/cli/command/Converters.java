package io.seglog.cli.command;

import io.seglog.runtime.config.Units;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.function.LongSupplier;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses and bounds option values, so that an invalid one is a usage error. */
public final class Converters {
  private static final int MAX_COUNT = 1_000_000;
  private static final long MIN_MEMORY_BYTES = 64 << 20;

  private Converters() {}

  /** A count of at least 1. */
  public static final class Count implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return (int) parseValue(() -> Units.parseInteger(text, 1, MAX_COUNT));
    }
  }

  /** An index or id of at least 0. */
  public static final class Index implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return (int) parseValue(() -> Units.parseInteger(text, 0, Integer.MAX_VALUE));
    }
  }

  /** An offset or a record count of at least 0. */
  public static final class Offset implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parseValue(() -> Units.parseInteger(text, 0, Long.MAX_VALUE));
    }
  }

  /** A storage id in hexadecimal, as logs show it. */
  public static final class StorageId implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      if (!text.matches("\\p{XDigit}{1,16}")) {
        throw new TypeConversionException("expected 1 to 16 hexadecimal digits");
      }
      return Long.parseUnsignedLong(text, 16);
    }
  }

  /** Records per second. */
  public static final class Rate implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parseValue(() -> Units.parseInteger(text, 1, Integer.MAX_VALUE));
    }
  }

  /** The memory of a broker, in bytes. */
  public static final class MemorySize implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      long sizeBytes = parseValue(() -> Units.parseBytes(text));
      if (sizeBytes < MIN_MEMORY_BYTES) {
        throw new TypeConversionException("expected at least 64MiB");
      }
      return sizeBytes;
    }
  }

  /** Milliseconds since the epoch, given as such, as an ISO 8601 time, or as an age. */
  public static final class Timestamp implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      try {
        if (text.matches("\\d+")) {
          return Long.parseLong(text);
        }
        Instant time =
            text.contains("T")
                ? Instant.parse(text)
                : Instant.now().minusNanos(Units.parseNanos(text));
        return Math.max(0, time.toEpochMilli());
      } catch (DateTimeParseException | IllegalArgumentException e) {
        throw new TypeConversionException(
            "expected a time such as 2027-01-08T12:00:00Z, an age such as 10m, or epoch"
                + " milliseconds");
      }
    }
  }

  public static Duration parseDuration(String text) {
    return Duration.ofNanos(parseValue(() -> Units.parseNanos(text)));
  }

  private static long parseValue(LongSupplier parser) {
    try {
      return parser.getAsLong();
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
