/**
 * Generates open-loop load through a driver, measures it, and searches for the sustained rate.
 * Depends on its sub-packages. One thread coordinates, each producer has a thread, and readers run
 * on the driver's threads. Uses the system clock, so it does not run in the simulator.
 */
package io.seglog.loadgen;
