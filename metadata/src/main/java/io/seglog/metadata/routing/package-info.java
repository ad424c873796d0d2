/**
 * Delivers operations to the leaders of their shards. May depend on {@code io.seglog.metadata}, its
 * {@code operation} package, {@code io.seglog.membership}, {@code io.seglog.runtime} and {@code
 * io.seglog.protocol}. Confined to the control loop.
 */
package io.seglog.metadata.routing;
