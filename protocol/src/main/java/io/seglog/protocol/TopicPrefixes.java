package io.seglog.protocol;

import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import java.util.NavigableSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Matches a topic name against many prefixes, without visiting those that cannot match. */
public final class TopicPrefixes {
  private static final String SEPARATORS = ".-_";

  private TopicPrefixes() {}

  /** Returns {@code name} through its first separator from {@code startIndex} on. */
  public static String getGroupPrefix(String name, int startIndex) {
    // A leading separator, as in __internal, starts a name and does not end a group.
    for (int index = startIndex + 1; index < name.length(); index++) {
      if (SEPARATORS.indexOf(name.charAt(index)) >= 0
          && SEPARATORS.indexOf(name.charAt(index - 1)) < 0) {
        return name.substring(0, index + 1);
      }
    }
    return name;
  }

  /** Returns why no topic name can start with {@code prefix}, or null if one can. */
  public static @Nullable Failure validatePrefix(String prefix) {
    return TopicNames.validateName(prefix.replace('.', '_')) == null
        ? null
        : Failures.create(
            ErrorCode.INVALID_REQUEST,
            "prefix %s must have 1 to %d characters from [A-Za-z0-9._-], and no wildcard"
                .formatted(Failures.quoteText(prefix), TopicNames.MAX_LENGTH));
  }

  /** Returns the longest of {@code prefixes} with which {@code name} starts, or null. */
  public static @Nullable String findLongestPrefix(NavigableSet<String> prefixes, String name) {
    String candidate = prefixes.floor(name);
    while (candidate != null && !name.startsWith(candidate)) {
      int commonLength = 0;
      while (candidate.charAt(commonLength) == name.charAt(commonLength)) {
        commonLength++;
      }
      candidate = prefixes.floor(name.substring(0, commonLength));
    }
    return candidate;
  }

  /** Passes each of {@code prefixes} with which {@code name} starts to {@code visitor}. */
  public static void visitPrefixes(
      NavigableSet<String> prefixes, String name, Consumer<String> visitor) {
    String prefix = findLongestPrefix(prefixes, name);
    while (prefix != null) {
      visitor.accept(prefix);
      prefix =
          prefix.isEmpty()
              ? null
              : findLongestPrefix(prefixes, prefix.substring(0, prefix.length() - 1));
    }
  }
}
