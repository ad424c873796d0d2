package io.seglog.security.policy;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.AccessChange;
import io.seglog.protocol.message.AccessCredential;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.AccessLimit;
import io.seglog.protocol.message.AccessRule;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/** Validates, applies and describes changes of the stored policy. */
public final class AccessChanges {
  /** Starts the name of a document whose limits apply to a client id of any principal. */
  public static final String CLIENT_PREFIX = "client-id:";

  private static final int MAX_CLIENT_ID_LENGTH = 200;

  private AccessChanges() {}

  /** Throws {@link IllegalArgumentException} if {@code change} is malformed or has no effect. */
  public static void validateChange(AccessChange change) {
    String name = change.getName();
    boolean hasRules = change.getAddedRulesCount() + change.getRemovedRulesCount() > 0;
    if (hasRules || !name.startsWith(CLIENT_PREFIX)) {
      AccessRules.parsePrincipal(name);
    }
    change.getAddedRulesList().forEach(rule -> Grant.fromRule(rule).requireEffect());
    change.getRemovedRulesList().forEach(Grant::fromRule);
    for (AccessCredential credential : change.getAddedCredentialsList()) {
      PolicyFile.parsePrincipal(name);
      String mechanism =
          credential.getVerifier().isEmpty()
              ? Users.CERTIFICATE
              : ScramVerifier.parseVerifier(credential.getVerifier()).toString();
      if (!mechanism.equals(credential.getMechanism())) {
        throw new IllegalArgumentException(
            "mechanism=%s does not match a credential of type %s"
                .formatted(Failures.quoteText(credential.getMechanism()), mechanism));
      }
    }
    change.getAddedLimitsList().forEach(limit -> validateLimit(name, limit));
    change.getRemovedLimitsList().forEach(limit -> Quota.parseLimit(limit.getKey(), "unlimited"));
  }

  public static boolean changesOnlyLimits(AccessChange change) {
    return change.toBuilder()
        .clearName()
        .clearAddedLimits()
        .clearRemovedLimits()
        .build()
        .equals(AccessChange.getDefaultInstance());
  }

  /** Returns whether {@code change} adds nothing but deny rules. */
  public static boolean addsOnlyDenyRules(AccessChange change) {
    return change.getAddedCredentialsCount() + change.getAddedLimitsCount() == 0
        && change.getAddedRulesList().stream().allMatch(AccessRule::getIsDeny);
  }

  /** Returns {@code document} after {@code change}, with the same version. */
  public static AccessDocument applyChange(AccessDocument document, AccessChange change) {
    var rules = new LinkedHashSet<>(document.getRulesList());
    change.getRemovedRulesList().forEach(rules::remove);
    rules.addAll(change.getAddedRulesList());
    Map<String, AccessCredential> credentials = new LinkedHashMap<>();
    document.getCredentialsList().forEach(item -> credentials.put(item.getMechanism(), item));
    change.getRemovedMechanismsList().forEach(credentials::remove);
    if (change.getAddedCredentialsList().stream()
        .anyMatch(item -> !item.equals(credentials.getOrDefault(item.getMechanism(), item)))) {
      // Kafka's API replaces one verifier, and the other would still accept the old password.
      credentials.keySet().removeAll(ScramVerifier.MECHANISM_NAMES);
    }
    change.getAddedCredentialsList().forEach(item -> credentials.put(item.getMechanism(), item));
    Map<List<String>, AccessLimit> limits = new LinkedHashMap<>();
    document.getLimitsList().forEach(limit -> limits.put(getIdentity(limit), limit));
    change.getRemovedLimitsList().forEach(limit -> limits.remove(getIdentity(limit)));
    change.getAddedLimitsList().forEach(limit -> limits.put(getIdentity(limit), limit));
    return AccessDocument.newBuilder()
        .setName(document.getName())
        .setVersion(document.getVersion())
        .addAllRules(rules)
        .addAllCredentials(credentials.values())
        .addAllLimits(limits.values())
        .build();
  }

  /** Describes {@code change} without its secrets. The text is not escaped. */
  public static String formatChange(AccessChange change) {
    var parts = new ArrayList<String>();
    try {
      for (var rule : change.getRemovedRulesList()) {
        parts.add("remove " + Grant.fromRule(rule).formatLine(change.getName()));
      }
      for (var rule : change.getAddedRulesList()) {
        parts.add("add " + Grant.fromRule(rule).formatLine(change.getName()));
      }
    } catch (IllegalArgumentException _) {
      parts.add("a rule with an unknown permission or resource kind");
    }
    change.getRemovedMechanismsList().forEach(item -> parts.add("remove credential " + item));
    change
        .getAddedCredentialsList()
        .forEach(item -> parts.add("set credential " + item.getMechanism()));
    change.getRemovedLimitsList().forEach(limit -> parts.add("remove quota " + formatKey(limit)));
    change
        .getAddedLimitsList()
        .forEach(limit -> parts.add("set quota " + formatKey(limit) + "=" + limit.getValue()));
    return String.join("; ", parts);
  }

  /** Replaces each verifier of {@code document} with its iteration count. */
  public static AccessDocument removeSecrets(AccessDocument document) {
    AccessDocument.Builder description = document.toBuilder().clearCredentials();
    for (AccessCredential credential : document.getCredentialsList()) {
      description.addCredentials(
          AccessCredential.newBuilder()
              .setMechanism(credential.getMechanism())
              .setIterationCount(
                  credential.getVerifier().isEmpty()
                      ? 0
                      : ScramVerifier.parseVerifier(credential.getVerifier()).iterationCount()));
    }
    return description.build();
  }

  private static void validateLimit(String name, AccessLimit limit) {
    Quota.parseLimit(
        limit.getKey(),
        limit.getValue() == Quota.UNLIMITED ? "unlimited" : String.valueOf(limit.getValue()));
    String clientId = limit.getClientId();
    if (clientId.length() > MAX_CLIENT_ID_LENGTH
        || (name.startsWith(CLIENT_PREFIX)
            && (clientId.isEmpty() || !name.equals(CLIENT_PREFIX + clientId)))) {
      throw new IllegalArgumentException(
          "client id %s must have 1 to %d characters, and match the document %s"
              .formatted(
                  Failures.quoteText(clientId), MAX_CLIENT_ID_LENGTH, Failures.quoteText(name)));
    }
    if (!clientId.isEmpty()
        && !List.of(Quota.WRITE_RATE, Quota.READ_RATE).contains(limit.getKey())) {
      throw new IllegalArgumentException(
          "quota %s applies only to a principal, not to a client id".formatted(limit.getKey()));
    }
  }

  private static List<String> getIdentity(AccessLimit limit) {
    return List.of(limit.getClientId(), limit.getKey());
  }

  private static String formatKey(AccessLimit limit) {
    return (limit.getClientId().isEmpty() ? "" : "client-id=" + limit.getClientId() + " ")
        + limit.getKey();
  }
}
