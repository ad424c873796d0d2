package io.seglog.simulation;

import io.seglog.history.Violation;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The outcome of one seed.
 *
 * @param description the scenario and the cluster that the seed drew
 * @param counters the total of each metrics counter over all processes
 */
public record SimulationResult(
    long seed,
    String description,
    List<Violation> violations,
    long traceHash,
    Duration virtualTime,
    Map<String, Long> counters) {}
