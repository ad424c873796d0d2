package io.seglog.security.policy;

import io.seglog.protocol.TopicNames;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Decides on one principal's requests in logarithmic time, without allocation. A deny rule
 * overrides every allow rule. Immutable.
 */
public final class GrantIndex {
  /** A mask has the allowed permissions in its low bits, and the denied ones from this bit on. */
  private static final int DENY_SHIFT = 16;

  private final List<Grant> grants;
  private final Map<ResourceKind, KindIndex> indexesByKind = new EnumMap<>(ResourceKind.class);

  /** The rules that are written for the names that a shard recovery generates. */
  private final KindIndex recoveredTopicIndex;

  public GrantIndex(List<Grant> grants) {
    this.grants = grants;
    recoveredTopicIndex =
        new KindIndex(
            grants.stream()
                .filter(grant ->
                    grant.kind() == ResourceKind.TOPIC
                        && grant.name().startsWith(TopicNames.RECOVERED_PREFIX))
                .toList());
    for (ResourceKind kind : ResourceKind.values()) {
      indexesByKind.put(
          kind, new KindIndex(grants.stream().filter(grant -> grant.kind() == kind).toList()));
    }
  }

  public List<Grant> getGrants() {
    return grants;
  }

  /** With an empty {@code name}, returns whether every resource of the kind is allowed. */
  public boolean isAllowed(Permission permission, ResourceKind kind, String name) {
    if (kind == ResourceKind.TOPIC
        && TopicNames.isRecoveredName(name)
        && (recoveredTopicIndex.findMask(name) & permission.getBit()) == 0) {
      // The rules for its real name, which is unknown, must not lapse.
      return isAllowed(permission, kind, "");
    }
    KindIndex index = Objects.requireNonNull(indexesByKind.get(kind));
    int mask = index.findMask(name) | (name.isEmpty() ? index.deniedMask : 0);
    if (permission == Permission.CREATE
        && kind == ResourceKind.TOPIC
        && isAllowed(Permission.CREATE, ResourceKind.CLUSTER, "")) {
      mask |= permission.getBit();
    }
    return (mask & ~(mask >>> DENY_SHIFT) & permission.getBit()) != 0;
  }

  /** Returns whether every topic whose name starts with {@code prefix} may be described. */
  public boolean canDescribeTopics(String prefix) {
    // No name has a wildcard, so only a rule on a prefix matches.
    return isAllowed(Permission.DESCRIBE, ResourceKind.TOPIC, prefix + "*")
        && grants.stream()
            .noneMatch(grant ->
                grant.isDeny()
                    && grant.kind() == ResourceKind.TOPIC
                    && (grant.permission().getDeniedBits() & Permission.DESCRIBE.getBit()) != 0
                    && grant.name().startsWith(prefix));
  }

  private static final class KindIndex {
    private final Map<String, Integer> masksByName = new HashMap<>();
    private final String[] prefixes;

    /** The index of the longest other prefix with which each one starts, or -1. */
    private final int[] parentIndexes;

    /** Each includes its parent's. */
    private final int[] prefixMasks;

    private final int deniedMask;

    KindIndex(List<Grant> grants) {
      var masksByPrefix = new TreeMap<String, Integer>();
      int combinedMask = 0;
      for (Grant grant : grants) {
        int mask =
            grant.isDeny()
                ? grant.permission().getDeniedBits() << DENY_SHIFT
                : grant.permission().getAllowedBits(grant.kind());
        combinedMask |= mask;
        (grant.isPrefix() ? masksByPrefix : masksByName)
            .merge(grant.name(), mask, (first, second) -> first | second);
      }
      deniedMask = combinedMask >>> DENY_SHIFT << DENY_SHIFT;
      prefixes = masksByPrefix.keySet().toArray(String[]::new);
      prefixMasks = masksByPrefix.values().stream().mapToInt(Integer::intValue).toArray();
      parentIndexes = new int[prefixes.length];
      for (int index = 0; index < prefixes.length; index++) {
        int parentIndex = findLongestPrefix(prefixes[index], index - 1);
        parentIndexes[index] = parentIndex;
        prefixMasks[index] |= parentIndex < 0 ? 0 : prefixMasks[parentIndex];
      }
    }

    int findMask(String name) {
      int position = Arrays.binarySearch(prefixes, name);
      int index = position >= 0 ? position : findLongestPrefix(name, -position - 2);
      return masksByName.getOrDefault(name, 0) | (index < 0 ? 0 : prefixMasks[index]);
    }

    /** Each prefix of {@code name} is also one of its predecessor in sorted order. */
    private int findLongestPrefix(String name, int predecessorIndex) {
      int index = predecessorIndex;
      while (index >= 0 && !name.startsWith(prefixes[index])) {
        index = parentIndexes[index];
      }
      return index;
    }
  }
}
