package io.seglog.security.policy;

import static io.seglog.security.policy.Permission.ALL;
import static io.seglog.security.policy.Permission.ALTER;
import static io.seglog.security.policy.Permission.ALTER_CONFIGS;
import static io.seglog.security.policy.Permission.CREATE;
import static io.seglog.security.policy.Permission.DELETE;
import static io.seglog.security.policy.Permission.DESCRIBE;
import static io.seglog.security.policy.Permission.DESCRIBE_CONFIGS;
import static io.seglog.security.policy.Permission.IDEMPOTENT_WRITE;
import static io.seglog.security.policy.Permission.READ;
import static io.seglog.security.policy.Permission.WRITE;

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

  public List<Permission> listPermissions() {
    return switch (this) {
      case TOPIC ->
          List.of(
              DESCRIBE, READ, WRITE, CREATE, ALTER, DELETE, DESCRIBE_CONFIGS, ALTER_CONFIGS, ALL);
      case GROUP -> List.of(DESCRIBE, READ, DELETE, ALL);
      case CLUSTER ->
          List.of(DESCRIBE, CREATE, ALTER, DESCRIBE_CONFIGS, ALTER_CONFIGS, IDEMPOTENT_WRITE, ALL);
      case TRANSACTIONAL_ID -> List.of(DESCRIBE, WRITE, ALL);
    };
  }
}
