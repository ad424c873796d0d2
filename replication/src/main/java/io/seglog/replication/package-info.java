/**
 * The services through which both listeners append to and read from ranges. May depend on the
 * storage, membership, metadata, runtime and protocol modules. Each instance is confined to one
 * data loop, and serves the ranges whose {@link io.seglog.protocol.RangeId#getLoopIndex} selects
 * it.
 */
package io.seglog.replication;
