/**
 * Runs the verifying workloads on Seglog, Kafka and Pulsar, and reports the results side by side.
 */
package io.seglog.benchmarks.comparison;
