package io.seglog.metadata.register;

import io.seglog.protocol.message.RegisterKey;
import java.util.List;
import java.util.Optional;

/** The keys of one namespace from {@code firstKey} up to {@code lastHash}, both inclusive. */
public record RegisterScan(RegisterKey firstKey, int lastHash) {
  /**
   * Keys in ascending order. A page may be empty although another follows.
   *
   * @param next the rest of the scan, if there is one
   */
  public record Page(List<RegisterKey> keys, Optional<RegisterScan> next) {}

  public static RegisterScan ofNamespace(int namespace) {
    return new RegisterScan(createFirstKey(namespace, 0), Integer.MAX_VALUE);
  }

  public static RegisterScan ofHash(int namespace, int hash) {
    return new RegisterScan(createFirstKey(namespace, hash), hash);
  }

  /** {@code nextKey} is empty if {@code keys} reach {@code intervalLastHash} or the scan's end. */
  Page createPage(List<RegisterKey> keys, Optional<RegisterKey> nextKey, int intervalLastHash) {
    Optional<RegisterKey> next =
        nextKey.isEmpty() && intervalLastHash < lastHash
            ? Optional.of(createFirstKey(firstKey.getNamespace(), intervalLastHash + 1))
            : nextKey;
    return new Page(keys, next.map(key -> new RegisterScan(key, lastHash)));
  }

  private static RegisterKey createFirstKey(int namespace, int hash) {
    return RegisterKey.newBuilder().setNamespace(namespace).setHash(hash).build();
  }
}
