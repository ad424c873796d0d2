package io.seglog.security.policy;

import java.util.Locale;

/** What a rule allows. Each permission on a resource implies {@link #DESCRIBE}. */
public enum Permission {
  DESCRIBE,
  READ,
  WRITE,
  CREATE,
  ALTER,
  DELETE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
