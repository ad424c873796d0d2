package io.seglog.metadata.register;

import java.util.List;

/**
 * The shards that get an operation on the registers of {@code interval}.
 *
 * @param quorumSize how many of them must grant it
 */
record Acceptors(int interval, List<Integer> shardIds, int quorumSize) {
  /** Returns acceptors of the same interval, of which all must grant an operation. */
  Acceptors requireAll(List<Integer> requiredIds) {
    return new Acceptors(interval, requiredIds, requiredIds.size());
  }
}
