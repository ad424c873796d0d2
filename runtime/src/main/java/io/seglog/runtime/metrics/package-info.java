/** Counters, gauges and histograms of one process. Depends on no other package. Thread-safe. */
package io.seglog.runtime.metrics;
