package io.seglog.security.policy;

import java.util.List;
import java.util.Locale;

/** What a rule applies to. */
public enum ResourceKind {
  TOPIC,
  GROUP,
  CLUSTER,
  TRANSACTIONAL_ID;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  List<Permission> listPermissions() {
    return switch (this) {
      case TOPIC -> List.of(Permission.values());
      case GROUP -> List.of(Permission.DESCRIBE, Permission.READ, Permission.DELETE);
      case CLUSTER -> List.of(Permission.DESCRIBE, Permission.ALTER);
      case TRANSACTIONAL_ID -> List.of(Permission.DESCRIBE, Permission.WRITE);
    };
  }
}
