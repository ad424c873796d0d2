/**
 * Adapts the client library of a streaming system to the load generator. Depends on {@code
 * io.seglog.client} and {@code io.seglog.loadgen.workload}. Callbacks run on the library's threads.
 */
package io.seglog.loadgen.driver;
