/**
 * Assembles its subpackages into SWIM failure detection, and the dissemination of members, lost
 * storage ids and the shard map. The entry point is {@link
 * io.seglog.membership.gossip.MembershipService}. May depend on the other membership packages,
 * {@code io.seglog.runtime} and {@code io.seglog.protocol}. All state changes on the control loop;
 * methods that other threads may call say so.
 */
package io.seglog.membership.gossip;
