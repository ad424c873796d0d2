/**
 * Warms the JVM up on a temporary cluster before the broker starts. It uses real threads and the
 * blocking client, so it does not run in the simulator.
 */
package io.seglog.server.warmup;
