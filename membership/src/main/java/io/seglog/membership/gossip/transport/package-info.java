/**
 * Encodes datagrams, and spreads rumors with them. May depend on {@code table}. Confined to the
 * control loop, unless a method says otherwise.
 */
package io.seglog.membership.gossip.transport;
