/**
 * Production brokers on simulated machines, with randomly drawn settings. Depends on the server and
 * the simulated runtime. Confined to the simulator's thread.
 */
package io.seglog.simulation.cluster;
