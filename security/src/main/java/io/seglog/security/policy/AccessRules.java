package io.seglog.security.policy;

import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicNames;
import io.seglog.runtime.config.SettingsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The grants and quotas of an access file.
 *
 * <pre>
 * allow PRINCIPAL PERMISSION[,PERMISSION...] ((topic | group | transactional-id) NAME[*] | cluster)
 * quota PRINCIPAL KEY=VALUE...
 * </pre>
 */
public final class AccessRules {
  private static final String WILDCARD = "*";
  private static final Pattern QUOTE_OR_SEPARATOR = Pattern.compile("[\"'`\\p{Pi}\\p{Pf},;]");

  private final Map<String, List<Grant>> grantsByPrincipal = new HashMap<>();
  private final Map<String, Map<String, Long>> limitsByPrincipal = new HashMap<>();

  private AccessRules() {}

  public static AccessRules readFrom(Path file) throws IOException {
    var rules = new AccessRules();
    PolicyFile.readLines(file, rules::parseLine);
    return rules;
  }

  /** A token gets no grant of {@code *}, which stands for the principals of the user file. */
  public List<Grant> getGrants(String principal) {
    return Stream.of(principal, getWildcard(principal))
        .flatMap(name -> grantsByPrincipal.getOrDefault(name, List.of()).stream())
        .toList();
  }

  /** Returns the write grants on topics of each principal that a rule names. */
  public Map<String, List<Grant>> listTopicWriteGrants() {
    var writeGrantsByPrincipal = new HashMap<String, List<Grant>>();
    grantsByPrincipal.forEach((principal, grants) ->
        writeGrantsByPrincipal.put(
            principal,
            grants.stream()
                .filter(grant ->
                    grant.permission() == Permission.WRITE && grant.kind() == ResourceKind.TOPIC)
                .distinct()
                .toList()));
    writeGrantsByPrincipal.remove(WILDCARD);
    writeGrantsByPrincipal.remove(TokenPrincipals.WILDCARD);
    return writeGrantsByPrincipal;
  }

  /** The limits of {@code *} also apply to a token, unless a more specific line replaces them. */
  public Quota getQuota(String principal) {
    var limitsByKey = new HashMap<>(limitsByPrincipal.getOrDefault(WILDCARD, Map.of()));
    limitsByKey.putAll(limitsByPrincipal.getOrDefault(getWildcard(principal), Map.of()));
    limitsByKey.putAll(limitsByPrincipal.getOrDefault(principal, Map.of()));
    return Quota.fromLimits(limitsByKey);
  }

  private void parseLine(List<String> words) {
    boolean isGrant = words.getFirst().equalsIgnoreCase("allow") && words.size() >= 4;
    if (!isGrant && !(words.getFirst().equalsIgnoreCase("quota") && words.size() >= 3)) {
      throw new IllegalArgumentException(
          "expected \"allow PRINCIPAL PERMISSIONS RESOURCE\" or \"quota PRINCIPAL KEY=VALUE...\"");
    }
    String principal = parsePrincipal(words.get(1));
    if (isGrant) {
      addGrants(
          principal,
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

  private static String parsePrincipal(String word) {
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
      String principal, String permissionList, ResourceKind kind, List<String> names) {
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
    List<Permission> permissions =
        permissionList.equalsIgnoreCase("all")
            ? kind.listPermissions()
            : Arrays.stream(permissionList.split(",", -1))
                .map(word -> parseKeyword(word, kind.listPermissions()))
                .toList();
    for (Permission permission : permissions) {
      grantsByPrincipal
          .computeIfAbsent(principal, _ -> new ArrayList<>())
          .add(new Grant(permission, kind, name, isPrefix));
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
