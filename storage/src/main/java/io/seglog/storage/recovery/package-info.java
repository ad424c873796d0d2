/**
 * Writes checkpoints, and rebuilds the inventory from the last one. May depend on {@code
 * io.seglog.storage.inventory} and its dependencies. Disk calls run on the maintenance worker.
 */
package io.seglog.storage.recovery;
