package io.seglog.runtime;

/** The cumulative time that a thread has run on a CPU, and has waited for one. */
public record ThreadTimes(long cpuNanos, long runQueueNanos) {}
