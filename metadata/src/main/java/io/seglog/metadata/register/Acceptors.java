package io.seglog.metadata.register;

import java.util.List;
import java.util.Map;

/**
 * The shards that get an operation on the registers of {@code interval}.
 *
 * @param quorumSize how many of them must grant it
 * @param knownGenerations founding terms by shard id, below which a reply is outdated
 */
record Acceptors(
    int interval, List<Integer> shardIds, int quorumSize, Map<Integer, Long> knownGenerations) {
  /** Returns acceptors of the same interval, of which all must grant an operation. */
  Acceptors requireAll(List<Integer> requiredIds) {
    return new Acceptors(interval, requiredIds, requiredIds.size(), knownGenerations);
  }

  Acceptors withKnownGenerations(Map<Integer, Long> generations) {
    return new Acceptors(interval, shardIds, quorumSize, Map.copyOf(generations));
  }
}
