package io.seglog.security.policy;

import io.seglog.runtime.config.SettingsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Reads the line format that the user, access and gossip key files share. */
final class PolicyFile {
  private static final Pattern PRINCIPAL = Pattern.compile("[A-Za-z0-9._@-]{1,64}");
  private static final Pattern COMMENT = Pattern.compile("(^|\\s)#.*");
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");
  private static final String VERSION_LINE = "version 1";

  private PolicyFile() {}

  /**
   * Passes the words of each line after the version line to {@code parser}. An {@link
   * IllegalArgumentException} from it becomes an {@link IOException} that names the line.
   */
  static void readLines(Path file, Consumer<List<String>> parser) throws IOException {
    boolean versionRead = false;
    int lineNumber = 0;
    for (String line : SettingsFile.readText(file).lines().toList()) {
      lineNumber++;
      String content = COMMENT.matcher(line).replaceFirst("").strip();
      if (content.isEmpty()) {
        continue;
      }
      List<String> words = WHITESPACE.splitAsStream(content).toList();
      if (versionRead) {
        try {
          parser.accept(words);
        } catch (IllegalArgumentException e) {
          throw new IOException("%s, line %d: %s".formatted(file, lineNumber, e.getMessage()), e);
        }
      } else if (String.join(" ", words).equalsIgnoreCase(VERSION_LINE)) {
        versionRead = true;
      } else {
        break;
      }
    }
    if (!versionRead) {
      throw new IOException(
          file + " must be UTF-8 text that starts with the line: " + VERSION_LINE);
    }
  }

  /** Does not quote an invalid {@code word}, which may be a misplaced secret. */
  static String parsePrincipal(String word) {
    if (!PRINCIPAL.matcher(word).matches()) {
      throw new IllegalArgumentException(
          "a principal's name must have 1 to 64 characters from [A-Za-z0-9._@-]");
    }
    return word;
  }
}
