/**
 * Stores the Raft state of all shard replicas of a broker: one shared journal, and one snapshot
 * file per replica. May depend on {@code io.seglog.raft}, {@code io.seglog.runtime} and {@code
 * io.seglog.protocol}. {@link io.seglog.metadata.hosting.store.RaftStore} is confined to the
 * control loop; the other classes block, and are confined to its worker after startup.
 */
package io.seglog.metadata.hosting.store;
