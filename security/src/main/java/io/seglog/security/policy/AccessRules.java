package io.seglog.security.policy;

import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.runtime.config.SettingsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The rules and quotas of an access file, and optionally the stored ones.
 *
 * <pre>
 * (allow | deny) PRINCIPAL PERMISSION[,PERMISSION...] ((topic | group | transactional-id) NAME[*] | cluster)
 * quota PRINCIPAL KEY=VALUE...
 * </pre>
 */
public final class AccessRules {
  public static final String WILDCARD = "*";

  private static final Pattern QUOTE_OR_SEPARATOR = Pattern.compile("[\"'`\\p{Pi}\\p{Pf},;]");

  private final Map<String, List<Grant>> grantsByPrincipal;
  private final Map<String, Map<String, Long>> limitsByPrincipal;
  private final StoredPolicy stored;

  private AccessRules(
      Map<String, List<Grant>> grantsByPrincipal,
      Map<String, Map<String, Long>> limitsByPrincipal,
      StoredPolicy stored) {
    this.grantsByPrincipal = grantsByPrincipal;
    this.limitsByPrincipal = limitsByPrincipal;
    this.stored = stored;
  }

  public static AccessRules readFrom(Path file) throws IOException {
    var rules = new AccessRules(new HashMap<>(), new HashMap<>(), new StoredPolicy());
    PolicyFile.readLines(file, rules::parseLine);
    rules.grantsByPrincipal.replaceAll(
        (_, grants) -> grants.stream().flatMap(AccessRules::restrictClusterRule).toList());
    return rules;
  }

  /** Parses one {@code allow} or {@code deny} line. */
  public static List<Grant> parseRule(List<String> words) {
    var rules = new AccessRules(new HashMap<>(), new HashMap<>(), new StoredPolicy());
    rules.parseLine(words);
    return rules.grantsByPrincipal.getOrDefault(words.get(1), List.of());
  }

  /** Returns the names whose limits apply to {@code principal}, the most specific one first. */
  public static List<String> listQuotaScopes(String principal) {
    return Stream.of(principal, getWildcard(principal), WILDCARD).distinct().toList();
  }

  /** Returns a view that also has the current rules and quotas of {@code policy}. */
  public AccessRules withStoredPolicy(StoredPolicy policy) {
    return new AccessRules(grantsByPrincipal, limitsByPrincipal, policy);
  }

  /**
   * A token gets only the deny rules of {@code *}, which otherwise stands for the users. No stored
   * rule denies anything to an {@linkplain #isFileAdministrator administrator of the file}.
   */
  public List<Grant> getGrants(String principal) {
    boolean isAdministrator = isFileAdministrator(principal);
    return stored.getDocuments(listQuotaScopes(principal)).stream()
        .flatMap(document ->
            selectGrants(
                principal,
                document.getName(),
                document.getRulesList().stream()
                    .filter(rule -> !isAdministrator || !rule.getIsDeny())
                    .map(Grant::fromRule)))
        .toList();
  }

  /** Returns whether the file alone lets {@code principal} alter the cluster. */
  public boolean isFileAdministrator(String principal) {
    return new GrantIndex(
            listQuotaScopes(principal).stream()
                .flatMap(scope -> selectGrants(principal, scope, Stream.empty()))
                .filter(grant -> grant.kind() == ResourceKind.CLUSTER)
                .toList())
        .isAllowed(Permission.ALTER, ResourceKind.CLUSTER, "");
  }

  /**
   * Returns whether the {@code permission} of {@code principal} on the cluster, which is {@code
   * describe} or {@code alter}, extends to users and rules. Those reveal topic names and can grant
   * anything, which a file of release 0.3 did not intend. A file's rule therefore counts only
   * together with {@code describe} or {@code all} on every topic.
   */
  public boolean coversPolicy(String principal, Permission permission) {
    List<Grant> storedGrants =
        stored.getDocuments(List.of(principal, getWildcard(principal))).stream()
            .flatMap(document -> document.getRulesList().stream())
            .filter(rule -> !rule.getIsDeny())
            .map(Grant::fromRule)
            .toList();
    var allowed =
        new GrantIndex(getGrants(principal).stream().filter(grant -> !grant.isDeny()).toList());
    return new GrantIndex(storedGrants).isAllowed(permission, ResourceKind.CLUSTER, "")
        || ResourceKind.TOPIC.listPermissions().stream()
            .filter(required ->
                permission == Permission.ALTER
                    ? required != Permission.ALL
                    : required == permission)
            .allMatch(required -> allowed.isAllowed(required, ResourceKind.TOPIC, ""));
  }

  /** Returns the rules that allow writes to topics, for each principal that a rule names. */
  public Map<String, List<Grant>> listTopicWriteGrants() {
    var writeGrantsByPrincipal = new HashMap<String, List<Grant>>();
    Stream.concat(
            grantsByPrincipal.keySet().stream(),
            stored.listDocuments().stream()
                .filter(document -> document.getRulesCount() > 0)
                .map(AccessDocument::getName))
        .filter(principal -> !principal.endsWith(WILDCARD))
        .forEach(principal ->
            writeGrantsByPrincipal.put(
                principal,
                selectGrants(
                        principal,
                        principal,
                        stored.getDocument(principal).getRulesList().stream().map(Grant::fromRule))
                    .filter(grant ->
                        !grant.isDeny()
                            && grant.kind() == ResourceKind.TOPIC
                            && (grant.permission() == Permission.WRITE
                                || grant.permission() == Permission.ALL))
                    .map(grant ->
                        new Grant(
                            Permission.WRITE, grant.kind(), grant.name(), grant.isPrefix(), false))
                    .distinct()
                    .toList()));
    return writeGrantsByPrincipal;
  }

  /** The limits of {@code *} also apply to a token, unless a more specific line replaces them. */
  public Quota getQuota(String principal) {
    var limitsByKey = new HashMap<String, Long>();
    boolean isAdministrator = isFileAdministrator(principal);
    for (String scope : listQuotaScopes(principal).reversed()) {
      Map<String, Long> scopeLimits = getLimits(scope);
      if (isAdministrator) {
        // A stored limit on connections would keep it from removing that limit.
        scopeLimits.compute(
            Quota.CONNECTIONS,
            (key, _) -> limitsByPrincipal.getOrDefault(scope, Map.of()).get(key));
      }
      limitsByKey.putAll(scopeLimits);
    }
    return Quota.fromLimits(limitsByKey);
  }

  /** Returns the limits that name exactly {@code scope}. A stored one overrides the file's. */
  public Map<String, Long> getLimits(String scope) {
    var limitsByKey = new HashMap<>(limitsByPrincipal.getOrDefault(scope, Map.of()));
    stored.getDocument(scope).getLimitsList().stream()
        .filter(limit -> limit.getClientId().isEmpty())
        .forEach(limit -> limitsByKey.put(limit.getKey(), limit.getValue()));
    return limitsByKey;
  }

  public Stream<String> listFileNames() {
    return Stream.concat(grantsByPrincipal.keySet().stream(), limitsByPrincipal.keySet().stream());
  }

  /** Adds the file's rules and limits of the name of {@code document}. */
  public void addFileItems(AccessDocument.Builder document) {
    grantsByPrincipal
        .getOrDefault(document.getName(), List.of())
        .forEach(grant -> document.addRules(grant.toRule()));
    limitsByPrincipal
        .getOrDefault(document.getName(), Map.of())
        .forEach((key, value) -> document.addLimitsBuilder().setKey(key).setValue(value));
  }

  /** In a file, {@code all cluster} keeps the meaning of release 0.3, and creates no topic. */
  private static Stream<Grant> restrictClusterRule(Grant grant) {
    return grant.kind() == ResourceKind.CLUSTER
            && grant.permission() == Permission.ALL
            && !grant.isDeny()
        ? Stream.of(Permission.DESCRIBE, Permission.ALTER)
            .map(permission -> new Grant(permission, grant.kind(), "", true, false))
        : Stream.of(grant);
  }

  /** A file's rules are shorter than the stored ones, which have Kafka's meaning. */
  private static Stream<Grant> addFileImplications(Grant grant) {
    var permissions = EnumSet.of(grant.permission());
    if (grant.permission() == Permission.ALTER) {
      permissions.add(Permission.ALTER_CONFIGS);
    }
    if (grant.isDeny()
        ? grant.permission() == Permission.DESCRIBE_CONFIGS
        : grant.kind() == ResourceKind.CLUSTER
            && grant.permission() != Permission.IDEMPOTENT_WRITE) {
      permissions.addAll(List.of(Permission.DESCRIBE, Permission.DESCRIBE_CONFIGS));
    }
    return permissions.stream()
        .map(permission ->
            new Grant(permission, grant.kind(), grant.name(), grant.isPrefix(), grant.isDeny()));
  }

  private Stream<Grant> selectGrants(String principal, String scope, Stream<Grant> storedGrants) {
    boolean inheritsAllowRules = scope.equals(principal) || scope.equals(getWildcard(principal));
    return Stream.concat(
            grantsByPrincipal.getOrDefault(scope, List.of()).stream()
                .flatMap(AccessRules::addFileImplications),
            storedGrants)
        .filter(grant -> inheritsAllowRules || grant.isDeny());
  }

  private void parseLine(List<String> words) {
    boolean isDeny = words.getFirst().equalsIgnoreCase("deny");
    boolean isGrant = (isDeny || words.getFirst().equalsIgnoreCase("allow")) && words.size() >= 4;
    if (!isGrant && !(words.getFirst().equalsIgnoreCase("quota") && words.size() >= 3)) {
      throw new IllegalArgumentException(
          "expected \"allow|deny PRINCIPAL PERMISSIONS RESOURCE\" or \"quota PRINCIPAL"
              + " KEY=VALUE...\"");
    }
    String principal = parsePrincipal(words.get(1));
    if (isGrant) {
      addGrants(
          principal,
          isDeny,
          words.get(2),
          parseKeyword(words.get(3), List.of(ResourceKind.values())),
          words.subList(4, words.size()));
    } else {
      words.subList(2, words.size()).forEach(word -> addLimit(principal, word));
    }
  }

  private static String getWildcard(String principal) {
    return TokenPrincipals.isTokenPrincipal(principal) ? TokenPrincipals.WILDCARD : WILDCARD;
  }

  static String parsePrincipal(String word) {
    if (word.equals(getWildcard(word))) {
      return word;
    }
    if (!TokenPrincipals.isTokenPrincipal(word)) {
      return PolicyFile.parsePrincipal(word);
    }
    if (!TokenPrincipals.isValidSubject(word.substring(TokenPrincipals.PREFIX.length()))) {
      throw new IllegalArgumentException(
          TokenPrincipals.PREFIX + " must be followed by * or " + TokenPrincipals.SUBJECT_FORM);
    }
    return word;
  }

  private void addGrants(
      String principal,
      boolean isDeny,
      String permissionList,
      ResourceKind kind,
      List<String> names) {
    if (names.size() != (kind == ResourceKind.CLUSTER ? 0 : 1)) {
      throw new IllegalArgumentException(
          "a rule must end with \"topic NAME\", \"group NAME\", \"transactional-id NAME\" or"
              + " \"cluster\"");
    }
    String pattern = names.isEmpty() ? WILDCARD : names.getFirst();
    SettingsFile.requireVisibleText(pattern);
    if (QUOTE_OR_SEPARATOR.matcher(pattern).find()) {
      throw new IllegalArgumentException(
          "%s must be one %s name without quotes, commas or semicolons; write one rule per name"
              .formatted(Failures.quoteText(pattern), kind));
    }
    boolean isPrefix = pattern.endsWith(WILDCARD);
    String name = isPrefix ? pattern.substring(0, pattern.length() - 1) : pattern;
    if (name.contains(WILDCARD)
        || (kind == ResourceKind.TOPIC
            && TopicNames.validateName(pattern.replace('*', '_')) != null)) {
      throw new IllegalArgumentException(
          "%s is neither a %s name nor a prefix followed by *"
              .formatted(Failures.quoteText(pattern), kind));
    }
    for (String word : permissionList.split(",", -1)) {
      var grant =
          new Grant(parseKeyword(word, kind.listPermissions()), kind, name, isPrefix, isDeny);
      grant.requireEffect();
      grantsByPrincipal.computeIfAbsent(principal, _ -> new ArrayList<>()).add(grant);
    }
  }

  private void addLimit(String principal, String word) {
    String[] keyAndValue = word.split("=", 2);
    if (keyAndValue.length != 2) {
      throw new IllegalArgumentException(
          Failures.quoteText(word) + " must have the form KEY=VALUE, without spaces");
    }
    String key = keyAndValue[0].toLowerCase(Locale.ROOT);
    if (limitsByPrincipal
            .computeIfAbsent(principal, _ -> new HashMap<>())
            .put(key, Quota.parseLimit(key, keyAndValue[1]))
        != null) {
      throw new IllegalArgumentException("quota " + key + " of " + principal + " is set twice");
    }
  }

  private static <T> T parseKeyword(String word, List<T> choices) {
    return choices.stream()
        .filter(choice -> choice.toString().equalsIgnoreCase(word))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(Failures.quoteText(word) + " is not one of " + choices));
  }
}
