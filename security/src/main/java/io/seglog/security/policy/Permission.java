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
  /** Equivalent to {@link #DESCRIBE}, because the description of a topic has its configuration. */
  DESCRIBE_CONFIGS,
  /** The part of {@link #ALTER} that changes configurations and quotas. */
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
    return 1 << (this == DESCRIBE_CONFIGS ? DESCRIBE : this).ordinal();
  }

  /** Returns the bits of the permissions that a deny rule with this one covers. */
  int getDeniedBits() {
    return getBit() == DESCRIBE.getBit()
        ? getBit() | READ.getBit() | WRITE.getBit()
        : getIncludedBits();
  }

  /** As {@link #getDeniedBits}, for an allow rule. */
  int getAllowedBits() {
    return this == IDEMPOTENT_WRITE ? getBit() : getIncludedBits() | DESCRIBE.getBit();
  }

  private int getIncludedBits() {
    return switch (this) {
      case ALL -> (getBit() << 1) - 1;
      case ALTER -> getBit() | ALTER_CONFIGS.getBit();
      default -> getBit();
    };
  }
}
