package io.seglog.simulation.mutation;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A replacement of one code fragment in one production class. */
public record SourcePatch(String module, String classPath, String original, String replacement) {
  private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");

  /** Returns the path of the patched file, relative to the root of the repository. */
  Path getSourcePath() {
    return Path.of("%s/src/main/java/io/seglog/%s/%s.java".formatted(module, module, classPath));
  }

  /** Replaces the one occurrence of the original fragment, in which white space is ignored. */
  String patchSource(String source) {
    String expression =
        TOKEN
            .matcher(original)
            .results()
            .map(token -> Pattern.quote(token.group()))
            .collect(Collectors.joining("\\s*"));
    Matcher matcher = Pattern.compile(expression).matcher(source);
    long matchCount = matcher.results().count();
    if (matchCount != 1) {
      throw new IllegalStateException(
          "the patch is out of date: %s contains \"%s\" %d times; expected once"
              .formatted(getSourcePath(), original, matchCount));
    }
    return matcher.replaceFirst(Matcher.quoteReplacement(replacement));
  }
}
