package io.seglog.simulation;

import io.seglog.runtime.simulated.Simulator;

/** One seed of a workload that {@code bin/simulate} runs. */
public interface SeededSimulation {
  Simulator getSimulator();

  /** Runs the seed. It can be called once. */
  SimulationResult runSimulation();
}
