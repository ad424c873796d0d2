/**
 * What leaders, followers and recovery share in order to talk to other brokers: the frame layout,
 * batched requests, timeouts and peer health. Depends on none of those three packages. Confined to
 * one data loop.
 */
package io.seglog.replication.peer;
