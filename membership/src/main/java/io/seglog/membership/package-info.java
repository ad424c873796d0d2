/**
 * The gossiped member table and shard map, and replica placement. May depend on {@code
 * io.seglog.runtime} and {@code io.seglog.protocol}. Gossip runs on the control loop; the
 * interfaces in this package are thread-safe.
 */
package io.seglog.membership;
