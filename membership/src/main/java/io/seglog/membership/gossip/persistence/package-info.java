/**
 * Writes gossiped state to the local disk and to those of other brokers. May depend on {@code sync}
 * and its dependencies. Confined to the control loop, unless a method says otherwise.
 */
package io.seglog.membership.gossip.persistence;
