/**
 * Finds the end of an active segment without its leader: fences the replicas, copies the tail and
 * rebuilds producer state. May depend on the {@code follower}, {@code peer} and {@code producer}
 * packages. Confined to one data loop.
 */
package io.seglog.replication.recovery;
