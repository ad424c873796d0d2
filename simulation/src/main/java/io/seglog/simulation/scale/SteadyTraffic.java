package io.seglog.simulation.scale;

import io.seglog.client.common.TopicRange;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Appends to some ranges on schedule, whether or not earlier appends are acknowledged. */
final class SteadyTraffic {
  private static final Duration APPEND_INTERVAL = Duration.ofSeconds(1);
  private static final int RECORD_BYTES = 200;

  private final LargeCluster cluster;
  private final Simulator simulator;
  private Interval interval = new Interval();

  SteadyTraffic(LargeCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
  }

  /** {@code range} must be empty, and have no other writer. */
  void addRange(CheckingClient client, TopicRange range) {
    simulator.schedule(
        Duration.ofNanos(simulator.getRandom().nextLong(APPEND_INTERVAL.toNanos())),
        () -> appendRecord(client, range, 0));
  }

  /** Reports the appends since the last report, after it has waited for all of them. */
  void reportLatencies() {
    Interval endedInterval = interval;
    interval = new Interval();
    simulator.runUntil(
        () -> endedInterval.latenciesNanos.size() == endedInterval.appendCount,
        LargeCluster.TIMEOUT);
    cluster.reportFigure("steady appends", endedInterval.appendCount);
    cluster.reportLatencies("steady append", endedInterval.latenciesNanos);
  }

  private void appendRecord(CheckingClient client, TopicRange range, long offset) {
    long startNanos = simulator.getNanoTime();
    Interval startInterval = interval;
    startInterval.appendCount++;
    client.appendRecord(
        range,
        RECORD_BYTES,
        offset,
        () -> startInterval.latenciesNanos.add(simulator.getNanoTime() - startNanos));
    simulator.schedule(APPEND_INTERVAL, () -> appendRecord(client, range, offset + 1));
  }

  /** The appends that started between two reports. */
  private static final class Interval {
    private final List<Long> latenciesNanos = new ArrayList<>();
    private int appendCount;
  }
}
