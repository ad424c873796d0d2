package io.seglog.security.policy;

import java.util.regex.Pattern;

/** The names of principals that log in with a token. No name in a user file has their prefix. */
public final class TokenPrincipals {
  public static final String PREFIX = "oauth:";
  public static final String SUBJECT_FORM = "1 to 255 characters from [A-Za-z0-9._@:/|+=-]";
  static final String WILDCARD = PREFIX + "*";

  private static final Pattern SUBJECT = Pattern.compile("[A-Za-z0-9._@:/|+=-]{1,255}");

  private TokenPrincipals() {}

  public static boolean isTokenPrincipal(String name) {
    return name.startsWith(PREFIX);
  }

  public static boolean isValidSubject(String subject) {
    return SUBJECT.matcher(subject).matches();
  }
}
