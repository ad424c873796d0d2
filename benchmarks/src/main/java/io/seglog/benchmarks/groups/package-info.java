/** Measures consumer groups on a running cluster. Depends on {@code client}. */
package io.seglog.benchmarks.groups;
