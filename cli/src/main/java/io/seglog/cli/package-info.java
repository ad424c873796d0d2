/**
 * The entry point of the {@code seglog} command, which maps failures to exit statuses. Depends on
 * its sub-packages. A command runs on the calling thread.
 */
package io.seglog.cli;
