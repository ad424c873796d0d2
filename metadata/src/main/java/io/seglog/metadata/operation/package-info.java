/**
 * What routers, shard leaders and the state machine all know about an operation: its shard, its
 * priority and its limits. May depend on {@code io.seglog.runtime} and {@code io.seglog.protocol}.
 * Static methods are thread-safe.
 */
package io.seglog.metadata.operation;
