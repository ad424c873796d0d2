/**
 * SWIM probes and suspicions, with timeouts that adapt to congestion. May depend on {@code
 * identity} and its dependencies. Confined to the control loop, unless a method says otherwise.
 */
package io.seglog.membership.gossip.detection;
