/**
 * The {@code bench} subcommand, which connects {@code io.seglog.loadgen} to a cluster and prints
 * its results. Depends on the other packages of the command line. Runs on the calling thread.
 */
package io.seglog.cli.bench;
