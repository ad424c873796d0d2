/**
 * The gossiped state: members, lost storage ids and shards, with their checksums. Depends on no
 * other gossip package. Confined to the control loop, unless a method says otherwise.
 */
package io.seglog.membership.gossip.table;
