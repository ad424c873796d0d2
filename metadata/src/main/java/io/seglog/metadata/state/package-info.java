/**
 * The deterministic state machine of one metadata shard: topics, ranges, segments and committed
 * offsets. May depend on {@code io.seglog.metadata.operation} and {@code io.seglog.protocol}.
 * Confined to the control loop; reads no clock and performs no I/O.
 */
package io.seglog.metadata.state;
