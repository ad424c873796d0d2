package io.seglog.loadgen;

/**
 * The records that completed in about one second of a phase.
 *
 * @param endSeconds end of the interval, from the start of the phase
 */
public record TimelineEntry(
    double endSeconds,
    long acknowledgedPerSecond,
    long readPerSecond,
    long failedCount,
    LatencySummary acknowledgementMillis,
    LatencySummary endToEndMillis,
    double brokerCpuCores,
    double generatorCpuCores,
    double stealCpuCores) {}
