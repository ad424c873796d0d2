package io.seglog.runtime.config;

import io.seglog.protocol.Failures;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads UTF-8 files of {@code key=value} lines. Invalid input causes an {@link
 * IllegalArgumentException}.
 *
 * <p>{@link java.util.Properties} is not used because it silently accepts a duplicate key and a
 * line without a value, removes backslashes, and reads a trailing comment as part of the value.
 */
public final class SettingsFiles {
  private static final Pattern COMMENT = Pattern.compile("^\\s*!.*|(^|\\s)#.*");
  private static final Pattern ENTRY = Pattern.compile("([^=:\\s]+)\\s*[=:]\\s*([\"']?)(.*)\\2");

  private SettingsFiles() {}

  /** Returns the values in {@code file} by lower-case key. */
  public static Map<String, String> read(Path file) {
    try {
      return parseText(Files.readString(file));
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException(file + " does not exist", e);
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(file + " is not valid UTF-8; save it as UTF-8", e);
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + file + ": " + e, e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** Returns the values in {@code text} by lower-case key. */
  public static Map<String, String> parseText(String text) {
    var valuesByKey = new LinkedHashMap<String, String>();
    int lineNumber = 0;
    for (String line : text.replace("\uFEFF", "").replace('\u00A0', ' ').lines().toList()) {
      lineNumber++;
      String content = COMMENT.matcher(line).replaceFirst("").strip();
      if (content.isEmpty()) {
        continue;
      }
      Matcher entry = ENTRY.matcher(content);
      if (!entry.matches()) {
        // The line is not quoted, because it may contain a secret.
        throw new IllegalArgumentException("line " + lineNumber + " must have the form key=value");
      }
      String key = entry.group(1).toLowerCase(Locale.ROOT);
      if (valuesByKey.put(key, entry.group(3)) != null) {
        throw new IllegalArgumentException(
            "line %d repeats the key %s".formatted(lineNumber, Failures.quoteText(key)));
      }
    }
    return valuesByKey;
  }

  /** Rejects each key that is not in {@code settings}, and each invalid value. */
  public static void validate(Map<String, String> valuesByKey, List<Setting<?>> settings) {
    var settingsByKey = new TreeMap<String, Setting<?>>();
    settings.forEach(setting -> settingsByKey.put(setting.key(), setting));
    valuesByKey.forEach((key, value) -> {
      Setting<?> setting = settingsByKey.get(key);
      if (setting == null) {
        throw new IllegalArgumentException(
            "unknown key %s; the valid keys are %s"
                .formatted(Failures.quoteText(key), String.join(", ", settingsByKey.keySet())));
      }
      setting.parseValue(value);
    });
  }
}
