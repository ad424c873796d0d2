/**
 * Measures the metadata throughput of a running cluster. May depend on {@code
 * io.seglog.metadata.operation}, {@code io.seglog.runtime} and {@code io.seglog.protocol}. Runs one
 * event loop per broker.
 */
package io.seglog.benchmarks.metadata;
