package io.seglog.security;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The only message of a PLAIN or OAUTHBEARER client.
 *
 * @param authorizationId whom the client wants to act as, or empty
 * @param userName empty for a token
 * @param secret the password or token
 */
record SaslCredential(String authorizationId, String userName, String secret) {
  private static final Pattern BEARER_HEADER = Pattern.compile("[ny],(?:a=([^,\\x01]+))?,\\x01");
  private static final Pattern BEARER_PAIR =
      Pattern.compile("\\x01auth=(?i:Bearer) +([^\\x01 ]+)(?=\\x01)");

  /** Parses the message of RFC 4616, or returns null. */
  static @Nullable SaslCredential parsePlain(String message) {
    String[] fields = message.split("\0", -1);
    return fields.length == 3 && !fields[1].isEmpty() && !fields[2].isEmpty()
        ? new SaslCredential(fields[0], fields[1], fields[2])
        : null;
  }

  /** Parses the message of RFC 7628, or returns null. Ignores all keys but {@code auth}. */
  static @Nullable SaslCredential parseBearer(String message) {
    Matcher header = BEARER_HEADER.matcher(message);
    Matcher pair = BEARER_PAIR.matcher(message);
    if (!header.lookingAt() || !message.endsWith("\1\1") || !pair.find()) {
      return null;
    }
    String token = pair.group(1);
    String escapedId = header.group(1) == null ? "" : header.group(1);
    return pair.find()
        ? null
        : new SaslCredential(escapedId.replace("=2C", ",").replace("=3D", "="), "", token);
  }

  boolean permitsName(String name) {
    return authorizationId.isEmpty() || authorizationId.equals(name);
  }

  /** Omits all fields, because users type passwords into name fields. */
  @Override
  public String toString() {
    return "SaslCredential";
  }
}
