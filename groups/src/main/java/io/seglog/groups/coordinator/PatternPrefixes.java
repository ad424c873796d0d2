package io.seglog.groups.coordinator;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Narrows the listing for subscribed patterns, which would otherwise read every topic name. */
final class PatternPrefixes {
  /** librdkafka encloses its pattern in parentheses. */
  private static final Pattern ENCLOSING_GROUP = Pattern.compile("\\(([^()]*)\\)");

  /** The literal characters at the start, up to one that a quantifier may follow. */
  private static final Pattern LITERAL_START =
      Pattern.compile("\\^?((?:(?:[\\w-]|\\\\[.-])(?![?*{+(]|\\\\Q)){0,249})");

  private PatternPrefixes() {}

  /** Returns a prefix of every name that matches one of the RE2 expressions. It may be empty. */
  static String findCommonPrefix(List<String> patterns) {
    return patterns.stream()
        .map(PatternPrefixes::findPrefix)
        .reduce(PatternPrefixes::findSharedStart)
        .orElse("");
  }

  private static String findPrefix(String pattern) {
    Matcher group = ENCLOSING_GROUP.matcher(pattern);
    Matcher start = LITERAL_START.matcher(group.matches() ? group.group(1) : pattern);
    return !pattern.contains("|") && start.lookingAt() ? start.group(1).replace("\\", "") : "";
  }

  private static String findSharedStart(String first, String second) {
    int mismatchIndex = Arrays.mismatch(first.toCharArray(), second.toCharArray());
    return mismatchIndex < 0 ? first : first.substring(0, mismatchIndex);
  }
}
