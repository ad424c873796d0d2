/**
 * Runs a cluster of thousands of brokers through the failures that appear only at that size. Work
 * takes the fixed CPU times of {@code SimulatedCpu}.
 */
package io.seglog.simulation.scale;
