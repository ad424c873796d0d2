/**
 * Serves the shards that this broker leads, and does their background work: deletes, retention and
 * recovery requests. May depend on the {@code hosting}, {@code state}, {@code register} and {@code
 * operation} packages, {@code io.seglog.membership}, {@code io.seglog.runtime} and {@code
 * io.seglog.protocol}. Confined to the control loop.
 */
package io.seglog.metadata.leader;
