package io.seglog.runtime;

import io.netty.buffer.ByteBufAllocator;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.network.Network;
import java.util.random.RandomGenerator;

/**
 * What code on one event loop uses to reach the outside. All loops of a process share the metrics
 * and the memory tree.
 */
public record Environment(
    EventLoop eventLoop,
    Clock clock,
    RandomGenerator random,
    Network network,
    ByteBufAllocator allocator,
    Metrics metrics,
    MemoryTree memory) {}
