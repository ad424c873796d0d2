/**
 * The records inside a batch: building, reading, validation, compression and key partitioning. May
 * depend on {@code io.seglog.protocol}. Builders, cursors and validators are not thread-safe.
 */
package io.seglog.protocol.record;
