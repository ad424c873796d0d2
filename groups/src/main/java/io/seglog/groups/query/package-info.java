/**
 * Reads committed offsets, lag and group listings from the shards, with no coordinator state.
 * Depends on {@code metadata}. Confined to the control loop.
 */
package io.seglog.groups.query;
