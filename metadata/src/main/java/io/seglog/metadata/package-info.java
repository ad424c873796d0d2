/**
 * The metadata shards and the way to reach them. May depend on {@code io.seglog.raft}, {@code
 * io.seglog.membership}, {@code io.seglog.runtime} and {@code io.seglog.protocol}. Runs on the
 * control loop.
 */
package io.seglog.metadata;
