/**
 * Caches appended batches and makes them durable in group commits. May depend on {@code
 * io.seglog.storage.inventory} and its dependencies. Confined to the data loop; a worker writes the
 * frames.
 */
package io.seglog.storage.log;
