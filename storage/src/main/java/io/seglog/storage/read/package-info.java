/**
 * Reads batches that have left the tail cache. May depend on {@code io.seglog.storage.log} and its
 * dependencies. The data loop plans each read, and a worker performs it.
 */
package io.seglog.storage.read;
