/**
 * Decides which brokers are members and leaders of each shard. May depend on {@code
 * io.seglog.raft}, {@code io.seglog.membership} and {@code io.seglog.protocol}. Confined to the
 * control loop; performs no I/O.
 */
package io.seglog.metadata.hosting.placement;
