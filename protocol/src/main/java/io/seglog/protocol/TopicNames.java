package io.seglog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Validates topic names by Kafka's rules, and hashes them onto metadata shards. */
public final class TopicNames {
  public static final int MAX_LENGTH = 249;
  private static final Pattern LEGAL_NAME = Pattern.compile("[A-Za-z0-9._-]{1," + MAX_LENGTH + "}");

  public static final String RECOVERED_PREFIX = "recovered-";

  /** Release 0.4 gave names without a suffix, or with a positive one. They hash like any name. */
  private static final Pattern RECOVERED_NAME =
      Pattern.compile(
          RECOVERED_PREFIX
              + "(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})(?:(-0+)|-\\d+)?");

  private TopicNames() {}

  /**
   * Returns the name of a topic whose own name a shard recovery could not find. It has the name
   * hash of {@code topicId}, also with more zeros at its end, so every split keeps both in one
   * shard.
   */
  public static String formatRecoveredName(TopicId topicId) {
    return RECOVERED_PREFIX + topicId + "-0";
  }

  /** Returns why {@code name} is illegal, or null if it is legal. */
  public static @Nullable Failure validateName(String name) {
    if (LEGAL_NAME.matcher(name).matches() && !name.equals(".") && !name.equals("..")) {
      return null;
    }
    return Failures.create(
        ErrorCode.INVALID_TOPIC_NAME,
        "topic name %s must have 1 to %d characters from [A-Za-z0-9._-] and must not be . or .."
            .formatted(Failures.quoteText(name), MAX_LENGTH));
  }

  /** Returns whether a shard recovery of any release can have generated {@code name}. */
  public static boolean isRecoveredName(String name) {
    return name.startsWith(RECOVERED_PREFIX) && RECOVERED_NAME.matcher(name).matches();
  }

  /** Returns a hash in [0, Integer.MAX_VALUE]. Stored data depends on this function. */
  public static int hashName(String name) {
    if (name.startsWith(RECOVERED_PREFIX)) {
      Matcher matcher = RECOVERED_NAME.matcher(name);
      if (matcher.matches() && matcher.group(2) != null) {
        UUID id = UUID.fromString(matcher.group(1));
        return new TopicId(id.getMostSignificantBits(), id.getLeastSignificantBits()).getNameHash();
      }
    }
    int checksum = Hashes.computeChecksum(ByteBuffer.wrap(name.getBytes(UTF_8)));
    return (int) (Hashes.mixBits(Integer.toUnsignedLong(checksum)) >>> 33);
  }
}
