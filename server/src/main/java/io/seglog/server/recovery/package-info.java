/**
 * Starts a new generation of a shard that has lost its majority. Confined to the control loop,
 * apart from the rebuild of the state, which runs on a worker.
 */
package io.seglog.server.recovery;
