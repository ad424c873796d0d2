/**
 * Plants bugs in copies of production source files, to show that the simulator detects them. It
 * reaches the simulation only through a class loader. Thread-safe.
 */
package io.seglog.simulation.mutation;
