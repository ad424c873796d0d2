/**
 * Keeps the replicas that are no longer written consistent with their shards: deletes, completes,
 * copies and scrubs them. May depend on the interfaces in {@code io.seglog.replication}, on its
 * {@code read} and {@code peer} packages, and on lower modules. Confined to one data loop.
 */
package io.seglog.replication.maintenance;
