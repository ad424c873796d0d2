/**
 * Measures segment stores on a real disk, without network or replication. May depend on {@code
 * io.seglog.storage} and its dependencies. Each store and its load run on one event loop.
 */
package io.seglog.benchmarks.storage;
