/**
 * The local broker's record, and conflicts over broker and storage ids. May depend on {@code table}
 * and {@code transport}. Confined to the control loop, unless a method says otherwise.
 */
package io.seglog.membership.gossip.identity;
