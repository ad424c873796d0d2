/**
 * Raft as a state machine, extended so that a member may restart on an old copy of its disk. {@link
 * io.seglog.raft.RaftNode} is the entry point. May depend only on {@code io.seglog.protocol}.
 * Confined to one thread; performs no I/O and reads no clock.
 */
package io.seglog.raft;
