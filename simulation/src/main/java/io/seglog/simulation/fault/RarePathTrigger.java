package io.seglog.simulation.fault;

import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Notices when a broker enters one of a few rare paths, such as a recovery or a snapshot transfer,
 * so that the next fault hits it there. It watches random counters whose values are still low.
 */
final class RarePathTrigger {
  private static final long MAX_RARE_COUNT = 20;
  private static final double WATCH_PROBABILITY = 0.05;
  private static final long POLL_INTERVAL_NANOS = 300_000;

  private record Watch(SimulatedBroker broker, LongAdder counter, long initialCount) {}

  private final Simulator simulator;
  private final List<Watch> watches = new ArrayList<>();
  private long nextPollNanos;
  private @Nullable SimulatedBroker triggeredBroker;

  RarePathTrigger(SimulatedCluster cluster) {
    simulator = cluster.getSimulator();
    for (SimulatedBroker broker : cluster.getBrokers()) {
      if (!broker.getMachine().isProcessRunning()) {
        continue;
      }
      for (Metrics.Metric metric : broker.getMachine().getProcess().getMetrics().getMetrics()) {
        if (metric instanceof Metrics.Counter counter
            && counter.value().sum() < MAX_RARE_COUNT
            && cluster.getSampler().drawBoolean(WATCH_PROBABILITY)) {
          watches.add(new Watch(broker, counter.value(), counter.value().sum()));
        }
      }
    }
  }

  /** Runs the simulation until a watched counter increases, and returns its broker. */
  Optional<SimulatedBroker> awaitBroker(Duration timeout) {
    simulator.tryRunUntil(this::pollCounters, timeout);
    return Optional.ofNullable(triggeredBroker);
  }

  private boolean pollCounters() {
    if (simulator.getNanoTime() >= nextPollNanos) {
      nextPollNanos = simulator.getNanoTime() + POLL_INTERVAL_NANOS;
      for (Watch watch : watches) {
        if (watch.counter().sum() > watch.initialCount()) {
          triggeredBroker = watch.broker();
        }
      }
    }
    return triggeredBroker != null;
  }
}
