/**
 * Scenarios for the failures that appear at scale, on a local or a multi-host cluster. Several load
 * processes, called parts, share one run. Depends on the launcher, the load generator and the
 * history checker. Scenarios block on their own threads; clients run on event loops.
 */
package io.seglog.systemtests.scale;
