/**
 * Injects random faults into a simulated cluster, within the budget under which the guarantees
 * hold. May depend on {@code io.seglog.simulation.cluster}. Confined to the simulator's thread.
 */
package io.seglog.simulation.fault;
