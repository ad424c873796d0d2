/**
 * Leads ranges: loads them, replicates and commits their appends, and seals and opens their
 * segments. Every {@code SealAndOpen} of a data loop comes from the range's one {@code
 * RangeLeaderStateMachine}, also after a recovery. May depend on the {@code follower}, {@code
 * recovery}, {@code peer} and {@code producer} packages. Confined to one data loop.
 */
package io.seglog.replication.leader;
