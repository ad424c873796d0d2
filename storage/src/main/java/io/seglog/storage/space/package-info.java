/**
 * Sorts log files into pack files, and frees the space of deleted replicas. May depend on {@code
 * io.seglog.storage.read} and its dependencies. The data loop selects the work, and workers perform
 * it.
 */
package io.seglog.storage.space;
