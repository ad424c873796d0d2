package io.seglog.kafka.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.protocol.message.AccessRule;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.CreateAclsRequestData.AclCreation;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AclBindingsTest {

  @ParameterizedTest
  @CsvSource({
    "TOPIC, orders, LITERAL, READ, ALLOW, orders, false",
    "TOPIC, team., PREFIXED, WRITE, DENY, team., true",
    "TOPIC, *, LITERAL, ALL, ALLOW, '', true",
    "TOPIC, *, PREFIXED, READ, ALLOW, *, true",
    "GROUP, billing, LITERAL, READ, DENY, billing, false",
    "TRANSACTIONAL_ID, job-, PREFIXED, WRITE, ALLOW, job-, true",
    "CLUSTER, kafka-cluster, LITERAL, ALTER, ALLOW, '', true"
  })
  void translatesBothWays(
      ResourceType type,
      String name,
      PatternType pattern,
      AclOperation operation,
      AclPermissionType effect,
      String expectedName,
      boolean isPrefix) {
    var binding =
        new AclBinding(
            new ResourcePattern(type, name, pattern),
            new AccessControlEntry("User:alice", "*", operation, effect));

    AccessRule rule = AclBindings.toRule(CreateAclsRequest.aclCreation(binding));

    assertThat(rule.getName()).isEqualTo(expectedName);
    assertThat(rule.getIsPrefix()).isEqualTo(isPrefix);
    assertThat(rule.getIsDeny()).isEqualTo(effect == AclPermissionType.DENY);
    assertThat(AclBindings.toBinding(AclBindings.parsePrincipal("User:alice"), rule))
        .isEqualTo(binding);
  }

  /** An empty name or an ignored host would widen the rule. */
  @ParameterizedTest
  @CsvSource({
    "TOPIC, '', LITERAL, READ, *, must not be empty",
    "TOPIC, '', PREFIXED, READ, *, must not be empty",
    "TOPIC, orders, LITERAL, READ, client-1, host=",
    "TOPIC, orders, MATCH, READ, *, PatternType MATCH",
    "TOPIC, orders, LITERAL, ANY, *, AclOperation ANY",
    "DELEGATION_TOKEN, token, LITERAL, DESCRIBE, *, ResourceType DELEGATION_TOKEN",
    "CLUSTER, other, LITERAL, ALTER, *, kafka-cluster",
    "CLUSTER, kafka-cluster, PREFIXED, ALTER, *, kafka-cluster"
  })
  void refusesAclWithoutEquivalentRule(
      ResourceType type,
      String name,
      PatternType pattern,
      AclOperation operation,
      String host,
      String expectedMessage) {
    var creation =
        new AclCreation()
            .setResourceType(type.code())
            .setResourceName(name)
            .setResourcePatternType(pattern.code())
            .setOperation(operation.code())
            .setHost(host)
            .setPermissionType(AclPermissionType.ALLOW.code());

    assertThatThrownBy(() -> AclBindings.toRule(creation))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alice", "user:alice", "Group:ops"})
  void refusesPrincipalOfOtherType(String principal) {
    assertThatThrownBy(() -> AclBindings.parsePrincipal(principal))
        .isInstanceOf(InvalidRequestException.class);
  }
}
