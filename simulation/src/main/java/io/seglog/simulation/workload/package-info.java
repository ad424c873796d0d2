/**
 * Production clients that run random operations and record them in the history. May depend on
 * {@code io.seglog.simulation.cluster}. Confined to the simulator's thread.
 */
package io.seglog.simulation.workload;
