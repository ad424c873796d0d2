package io.seglog.simulation.cluster;

import io.seglog.client.common.ClientContext;
import io.seglog.history.History;
import java.time.Duration;

/** What a workload needs from a simulated or real cluster. All its clients share one thread. */
public interface ClusterAccess {
  /** Starts a client. {@code timeout} limits its admin operations. */
  ClientContext addClient(Duration timeout);

  History getHistory();

  Sampler getSampler();

  long getNanoTime();

  void scheduleTask(Duration delay, Runnable task);

  /** Counts an event for the final report. */
  void countEvent(String name);
}
