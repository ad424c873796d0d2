/**
 * Stores and acknowledges the batches that leaders send, keeps fences, and decides when a leader
 * has failed. May depend on the {@code peer} and {@code producer} packages. Confined to one data
 * loop.
 */
package io.seglog.replication.follower;
