/**
 * Builds and reads the index of one data file, as docs/internals/formats/storage.md specifies. May
 * depend on {@code io.seglog.storage.format} and its dependencies. Runs on workers; calls that take
 * a file block.
 */
package io.seglog.storage.index;
