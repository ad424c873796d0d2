package io.seglog.security.policy;

import java.util.Locale;

/** What a rule allows or denies. */
public enum Permission {
  DESCRIBE,
  READ,
  WRITE,
  CREATE,
  ALTER,
  DELETE,
  DESCRIBE_CONFIGS,
  ALTER_CONFIGS,
  /** Kafka's tools grant it to producers. No request needs it. */
  IDEMPOTENT_WRITE,
  ALL;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  @SuppressWarnings("EnumOrdinal") // The bits are neither stored nor sent.
  int getBit() {
    return 1 << ordinal();
  }

  /** Returns the bits of the permissions that a deny rule with this one covers. */
  int getDeniedBits() {
    return switch (this) {
      case ALL -> (getBit() << 1) - 1;
      case DESCRIBE -> getBit() | DESCRIBE_CONFIGS.getBit() | READ.getBit() | WRITE.getBit();
      case ALTER -> getBit() | ALTER_CONFIGS.getBit();
      default -> getBit();
    };
  }

  /**
   * As {@link #getDeniedBits}, for an allow rule. It implies what Kafka's does, and on a topic both
   * descriptions, because every native request starts with a lookup that has the configuration.
   */
  int getAllowedBits(ResourceKind kind) {
    int impliedBits =
        switch (this) {
          case ALL -> getBit() - 1;
          case READ, WRITE, ALTER, DELETE -> DESCRIBE.getBit();
          case ALTER_CONFIGS -> DESCRIBE_CONFIGS.getBit();
          case DESCRIBE, CREATE, DESCRIBE_CONFIGS, IDEMPOTENT_WRITE -> 0;
        };
    int lookupBits = kind == ResourceKind.TOPIC ? DESCRIBE.getBit() | DESCRIBE_CONFIGS.getBit() : 0;
    return getBit() | impliedBits | lookupBits;
  }
}
