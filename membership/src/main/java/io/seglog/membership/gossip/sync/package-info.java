/**
 * Pulls and merges other brokers' state. May depend on {@code detection} and its dependencies.
 * Confined to the control loop, unless a method says otherwise.
 */
package io.seglog.membership.gossip.sync;
