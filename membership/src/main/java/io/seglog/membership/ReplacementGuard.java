package io.seglog.membership;

import io.seglog.protocol.message.BrokerIdentity;

/**
 * Decides when a broker may exclude the data directory that it had before. An empty directory under
 * a known broker id is either a new disk or the mount point of an intact one.
 */
public interface ReplacementGuard {
  /** Runs {@code callback} on the control loop once {@code predecessor} is lost, or may be. */
  void awaitSafeExclusion(BrokerIdentity predecessor, Runnable callback);
}
