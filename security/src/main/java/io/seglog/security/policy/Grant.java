package io.seglog.security.policy;

import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.AccessRule;

/**
 * Allows or denies one permission on the resource with {@code name}, or on all whose names start
 * with it. The cluster is the empty prefix.
 */
public record Grant(
    Permission permission, ResourceKind kind, String name, boolean isPrefix, boolean isDeny) {
  public static Grant fromRule(AccessRule rule) {
    return new Grant(
        Permission.valueOf(rule.getPermission().name()),
        ResourceKind.valueOf(rule.getKind().name()),
        rule.getName(),
        rule.getIsPrefix(),
        rule.getIsDeny());
  }

  public AccessRule toRule() {
    return AccessRule.newBuilder()
        .setPermission(AccessRule.Permission.valueOf(permission.name()))
        .setKind(AccessRule.Kind.valueOf(kind.name()))
        .setName(name)
        .setIsPrefix(isPrefix)
        .setIsDeny(isDeny)
        .build();
  }

  /** Returns the rule as a line of an access file. */
  public String formatLine(String principal) {
    return "%s %s %s %s%s"
        .formatted(
            isDeny ? "deny" : "allow",
            principal,
            permission,
            kind,
            kind == ResourceKind.CLUSTER ? "" : " " + name + (isPrefix ? "*" : ""));
  }

  /** Throws {@link IllegalArgumentException} if the rule could apply to no request. */
  void requireEffect() {
    if (!kind.listPermissions().contains(permission)) {
      throw new IllegalArgumentException(
          "permission %s has no effect on a %s, which has %s"
              .formatted(permission, kind, kind.listPermissions()));
    }
    if (isDeny && permission == Permission.IDEMPOTENT_WRITE) {
      throw new IllegalArgumentException(
          "denying idempotent-write has no effect; deny write on the topics");
    }
    boolean coversAll = isPrefix && name.isEmpty();
    boolean isValidName =
        switch (kind) {
          case CLUSTER -> false;
          case TOPIC ->
              TopicNames.validateName(name) == null
                  || (isPrefix && TopicNames.validateName(name + "_") == null);
          case GROUP, TRANSACTIONAL_ID -> !name.isEmpty();
        };
    if (!coversAll && !isValidName) {
      throw new IllegalArgumentException(
          "%s is not a valid %s %s"
              .formatted(Failures.quoteText(name), kind, isPrefix ? "prefix" : "name"));
    }
  }
}
