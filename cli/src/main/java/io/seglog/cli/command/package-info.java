/**
 * The subcommands for administration, producing and consuming. Depends on the client, the launcher
 * and {@code io.seglog.cli.output}. Each runs on the calling thread and blocks.
 */
package io.seglog.cli.command;
