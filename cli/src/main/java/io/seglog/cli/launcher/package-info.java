/**
 * Runs a cluster of broker processes on the local host, with its state in one directory. Depends on
 * {@code io.seglog.client} and {@code io.seglog.server}, and not on the command-line parser. Calls
 * block, and a file lock serializes changes by several processes.
 */
package io.seglog.cli.launcher;
