package io.seglog.runtime.config;

import io.seglog.protocol.Failures;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads configuration files, which are UTF-8 with or without a byte order mark. */
public final class SettingsFile {
  private static final Pattern INVISIBLE_CHARACTER =
      Pattern.compile("[\\p{Z}\\p{Cc}\\p{Cf}\\p{Cs}&&[^ ]]");

  private SettingsFile() {}

  /**
   * Throws an {@link IllegalArgumentException} if {@code text} has a character that an editor does
   * not show, such as a no-break space. Stripping it could select another directory or resource
   * than the one that the text has named so far.
   */
  public static void requireVisibleText(String text) {
    Matcher matcher = INVISIBLE_CHARACTER.matcher(text);
    if (matcher.find()) {
      int codePoint = text.codePointAt(matcher.start());
      throw new IllegalArgumentException(
          "remove the invisible character U+%04X (%s)"
              .formatted(codePoint, Character.getName(codePoint)));
    }
  }

  public static String readText(Path file) throws IOException {
    try {
      return Files.readString(file).replaceFirst("^\\x{FEFF}", "");
    } catch (NoSuchFileException e) {
      throw new IOException("file " + file + " does not exist", e);
    } catch (CharacterCodingException e) {
      throw new IOException("file " + file + " must be saved as UTF-8", e);
    }
  }

  /**
   * Reads a properties file. Keys are converted to lower case, and values are stripped.
   *
   * @throws IllegalArgumentException if a key has two different values
   */
  public static Map<String, String> readValues(Path file) throws IOException {
    return parseValues(readText(file), file.toString());
  }

  /** As {@link #readValues}, for the {@code text} of the source named {@code sourceName}. */
  public static Map<String, String> parseValues(String text, String sourceName) throws IOException {
    var valuesByKey = new LinkedHashMap<String, String>();
    new Properties() {
      @Override
      public synchronized @Nullable Object put(Object key, Object value) {
        String text = value.toString().strip();
        String previousText = valuesByKey.put(key.toString().toLowerCase(Locale.ROOT), text);
        if (previousText != null && !previousText.equals(text)) {
          throw new IllegalArgumentException(
              "key %s is set twice in %s"
                  .formatted(Failures.quoteText(key.toString()), sourceName));
        }
        return previousText;
      }
    }.load(new StringReader(text));
    return valuesByKey;
  }
}
