/**
 * The topic operations that clients of both protocols may request, and the monitor of unavailable
 * shards. May depend on {@code io.seglog.metadata}, its {@code operation} package, {@code
 * io.seglog.membership}, {@code io.seglog.runtime} and {@code io.seglog.protocol}. Each instance is
 * confined to one loop.
 */
package io.seglog.metadata.admin;
