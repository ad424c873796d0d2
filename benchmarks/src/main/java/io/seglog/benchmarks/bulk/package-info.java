/** Measures what bulk appends and catch-up reads through Kafka's Java client cost the brokers. */
package io.seglog.benchmarks.bulk;
