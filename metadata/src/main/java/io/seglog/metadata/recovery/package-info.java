/**
 * Rebuilds the state of a shard from an older copy and from the brokers' data replicas. May depend
 * on {@code io.seglog.metadata.state} and {@code io.seglog.protocol}. Performs no I/O; each object
 * is used by one thread at a time.
 */
package io.seglog.metadata.recovery;
