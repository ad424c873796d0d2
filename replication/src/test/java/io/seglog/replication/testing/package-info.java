/** Runs the write path and real stores on simulated machines, without gossip or Raft. */
package io.seglog.replication.testing;
