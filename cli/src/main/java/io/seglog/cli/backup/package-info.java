/**
 * Writes and reads the files of {@code seglog shard backup}. May depend on the client and the
 * protocol. Confined to a command's thread.
 */
package io.seglog.cli.backup;
