package io.seglog.kafka.access;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.AccessRule;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.ResourceKind;
import java.util.Arrays;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.CreateAclsRequestData.AclCreation;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** Translates between rules and Kafka's ACLs. Both sides have the same names of enum constants. */
final class AclBindings {
  static final String USER_PREFIX = "User:";

  private static final String WILDCARD = ResourcePattern.WILDCARD_RESOURCE;

  private AclBindings() {}

  static AclBinding toBinding(String principal, AccessRule rule) {
    ResourceType type = ResourceType.valueOf(rule.getKind().name());
    String coveringName = type == ResourceType.CLUSTER ? Resource.CLUSTER_NAME : WILDCARD;
    return new AclBinding(
        rule.getName().isEmpty()
            ? new ResourcePattern(type, coveringName, PatternType.LITERAL)
            : new ResourcePattern(
                type,
                rule.getName(),
                rule.getIsPrefix() ? PatternType.PREFIXED : PatternType.LITERAL),
        new AccessControlEntry(
            USER_PREFIX + principal,
            WILDCARD,
            AclOperation.valueOf(rule.getPermission().name()),
            rule.getIsDeny() ? AclPermissionType.DENY : AclPermissionType.ALLOW));
  }

  static String parsePrincipal(String principal) {
    if (!principal.startsWith(USER_PREFIX)) {
      throw new InvalidRequestException(
          "principal=%s must start with %s".formatted(Failures.quoteText(principal), USER_PREFIX));
    }
    return principal.substring(USER_PREFIX.length());
  }

  static AccessRule toRule(AclCreation creation) {
    if (!creation.host().equals(WILDCARD)) {
      throw new InvalidRequestException(
          "host=%s is not supported: a rule applies to every host, so the host must be *"
              .formatted(Failures.quoteText(creation.host())));
    }
    ResourceKind kind =
        findConstant(ResourceKind.values(), ResourceType.fromCode(creation.resourceType()));
    Permission permission =
        findConstant(Permission.values(), AclOperation.fromCode(creation.operation()));
    PatternType pattern =
        findConstant(
            new PatternType[] {PatternType.LITERAL, PatternType.PREFIXED},
            PatternType.fromCode(creation.resourcePatternType()));
    AclPermissionType effect =
        findConstant(
            new AclPermissionType[] {AclPermissionType.ALLOW, AclPermissionType.DENY},
            AclPermissionType.fromCode(creation.permissionType()));
    String name = creation.resourceName();
    boolean coversAll =
        pattern == PatternType.LITERAL
            && name.equals(kind == ResourceKind.CLUSTER ? Resource.CLUSTER_NAME : WILDCARD);
    if (name.isEmpty() || (kind == ResourceKind.CLUSTER && !coversAll)) {
      throw new InvalidRequestException(
          "resource name=%s must not be empty, and that of the cluster is the literal %s"
              .formatted(Failures.quoteText(name), Resource.CLUSTER_NAME));
    }
    return AccessRule.newBuilder()
        .setPermission(AccessRule.Permission.valueOf(permission.name()))
        .setKind(AccessRule.Kind.valueOf(kind.name()))
        .setName(coversAll ? "" : name)
        .setIsPrefix(coversAll || pattern == PatternType.PREFIXED)
        .setIsDeny(effect == AclPermissionType.DENY)
        .build();
  }

  private static <T extends Enum<T>> T findConstant(T[] choices, Enum<?> requested) {
    return Arrays.stream(choices)
        .filter(choice -> choice.name().equals(requested.name()))
        .findFirst()
        .orElseThrow(() ->
            new InvalidRequestException(
                "%s %s has no effect in a rule; expected one of %s"
                    .formatted(
                        requested.getDeclaringClass().getSimpleName(),
                        requested.name(),
                        Arrays.stream(choices).map(Enum::name).toList())));
  }
}
