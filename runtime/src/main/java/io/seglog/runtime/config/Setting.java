package io.seglog.runtime.config;

import io.seglog.protocol.Failures;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * A configuration key, declared in the module that reads it.
 *
 * @param parser throws {@link IllegalArgumentException} with a message that states the expected
 *     form
 */
public record Setting<T>(
    String key, String defaultValue, String description, Function<String, T> parser) {

  private static final Pattern PATH = Pattern.compile("(?![\"'~$])(?!.*\\s#)[^,;]*");

  private static final Pattern URL_WITH_SECRET = Pattern.compile("://.*[@?]");

  public static Setting<String> ofText(String key, String defaultValue, String description) {
    return new Setting<>(key, defaultValue, description, text -> text);
  }

  /** Declares text that must match {@code pattern}, which {@code expectedForm} describes. */
  public static Setting<String> ofPattern(
      String key, String defaultValue, Pattern pattern, String expectedForm, String description) {
    return new Setting<>(
        key,
        defaultValue,
        description,
        text -> {
          SettingsFile.requireVisibleText(text);
          if (!pattern.matcher(text).matches()) {
            throw new IllegalArgumentException("expected " + expectedForm);
          }
          return text;
        });
  }

  /**
   * Declares an optional path. Shell syntax and lists are refused, because they would name another
   * directory.
   */
  public static Setting<String> ofPath(String key, String description) {
    return ofPattern(
        key,
        "",
        PATH,
        "one path without quotes, ~, $, commas, semicolons or a trailing comment",
        description);
  }

  public static Setting<Boolean> ofBoolean(String key, boolean defaultValue, String description) {
    return new Setting<>(key, String.valueOf(defaultValue), description, Setting::parseBoolean);
  }

  public static Setting<Integer> ofInteger(
      String key, int defaultValue, int minimum, int maximum, String description) {
    return new Setting<>(
        key,
        String.valueOf(defaultValue),
        description,
        text -> (int) Units.parseInteger(text, minimum, maximum));
  }

  /** Declares a size such as {@code 64MiB}, whose value is in bytes. */
  public static Setting<Long> ofBytes(
      String key, String defaultValue, String minimum, String description) {
    return new Setting<>(
        key, defaultValue, description, requireMinimum(Units::parseBytes, minimum));
  }

  /** Declares a duration such as {@code 500ms}, whose value is in nanoseconds. */
  public static Setting<Long> ofNanos(
      String key, String defaultValue, String minimum, String description) {
    return new Setting<>(
        key, defaultValue, description, requireMinimum(Units::parseNanos, minimum));
  }

  /** Parses {@code text}, or throws an {@link IllegalArgumentException} that names key and text. */
  public T parseValue(String text) {
    try {
      return parser.apply(text.strip());
    } catch (IllegalArgumentException e) {
      String reason = String.valueOf(e.getMessage());
      if (URL_WITH_SECRET.matcher(text).find()) {
        throw new IllegalArgumentException(
            "%s is invalid (its URL may hold a secret, and is not shown): %s"
                .formatted(key, reason.replaceFirst("(?s)\\S*://.*", "...")));
      }
      throw new IllegalArgumentException(
          "%s=%s is invalid: %s".formatted(key, Failures.quoteText(text), reason), e);
    }
  }

  private static Function<String, Long> requireMinimum(
      Function<String, Long> parser, String minimum) {
    return text -> {
      long value = parser.apply(text);
      if (value < parser.apply(minimum)) {
        throw new IllegalArgumentException("expected at least " + minimum);
      }
      return value;
    };
  }

  private static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }
}
