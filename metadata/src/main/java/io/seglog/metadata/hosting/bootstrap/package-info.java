/**
 * Creates the shards of a new cluster. All live brokers choose one plan by single-decree Paxos, so
 * concurrent and repeated requests create the same shards. May depend on the {@code placement} and
 * {@code store} packages beside it, {@code io.seglog.membership}, {@code io.seglog.runtime} and
 * {@code io.seglog.protocol}. Confined to the control loop.
 */
package io.seglog.metadata.hosting.bootstrap;
