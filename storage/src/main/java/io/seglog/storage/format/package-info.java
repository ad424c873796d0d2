/**
 * Encodes and parses frames, the catalog and file names, as docs/internals/formats/storage.md
 * specifies. May depend on {@code io.seglog.runtime} and {@code io.seglog.protocol}. Calls that
 * take a disk block.
 */
package io.seglog.storage.format;
