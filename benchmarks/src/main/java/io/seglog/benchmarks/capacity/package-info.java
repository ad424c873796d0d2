/**
 * Measures how the restart of real brokers depends on their data and producers. May depend on
 * {@code io.seglog.client} and {@code io.seglog.protocol}. Runs on the main thread.
 */
package io.seglog.benchmarks.capacity;
