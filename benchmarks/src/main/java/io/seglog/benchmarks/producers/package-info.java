/**
 * Measures closed loops of Kafka's Java producers on a running cluster, which may be Kafka's. May
 * depend only on Kafka's clients. Runs one thread per sender.
 */
package io.seglog.benchmarks.producers;
