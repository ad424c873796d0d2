/**
 * Runs a broker's Raft groups on shared connections and one group commit, and manages their
 * members. Knows nothing of topics. May depend on {@code io.seglog.raft}, {@code
 * io.seglog.membership}, {@code io.seglog.runtime} and {@code io.seglog.protocol}. Confined to the
 * control loop.
 */
package io.seglog.metadata.hosting;
