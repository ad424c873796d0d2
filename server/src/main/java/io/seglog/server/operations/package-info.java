/**
 * Reports the health of the broker and the cluster, and carries out operator actions. May depend on
 * the assembled {@link io.seglog.server.Broker}. Confined to the control loop.
 */
package io.seglog.server.operations;
