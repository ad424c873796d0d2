/**
 * Counters, gauges and histograms of one process. Depends on no other package. Thread-safe, unless
 * a class says otherwise.
 */
package io.seglog.runtime.metrics;
