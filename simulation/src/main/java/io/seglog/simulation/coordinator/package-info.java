/** The random workload of Kafka transactions, and the simulation that combines it with faults. */
package io.seglog.simulation.coordinator;
