package io.seglog.server.operations;

import io.seglog.protocol.message.BrokerLoad;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.memory.MemoryPressure;
import io.seglog.runtime.memory.MemoryTree;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the broker's {@link MemoryTree}, and translates its pressure for gossip. */
final class MemorySampler {
  private static final Logger LOG = LoggerFactory.getLogger(MemorySampler.class);
  private static final int SAMPLES_PER_WARNING = 120;

  /** Half a minute, which covers several retries of a refused client. */
  private static final int REFUSAL_SAMPLE_COUNT = 60;

  private final MemoryTree memory;
  private long exhaustedSampleCount;

  MemorySampler(MemoryTree memory) {
    this.memory = memory;
  }

  /** Returns a load with the fields that follow from the tree. */
  BrokerLoad.Builder sampleMemory() {
    memory.sampleUsage();
    boolean isExhausted = memory.getPressure(MemoryKind.STATE) != MemoryPressure.NORMAL;
    if (isExhausted && exhaustedSampleCount++ % SAMPLES_PER_WARNING == 0) {
      LOG.warn(
          "refusing new state: estimatedBytes={} is near or above limitBytes={}, which follows from"
              + " state.bytes; raise the heap or add brokers",
          memory.getUsedBytes(MemoryKind.STATE),
          memory.getLimitBytes(MemoryKind.STATE));
    }
    return BrokerLoad.newBuilder()
        .setMemoryExhausted(isExhausted)
        .setRefusesSegments(
            isCritical(MemoryKind.STORED_SEGMENTS) || isCritical(MemoryKind.DURABLE_STATE))
        .setAtShardStateLimit(isCritical(MemoryKind.SHARD_STATE))
        .setHistoryLimitBytes(memory.getLimitBytes(MemoryKind.HISTORIES))
        .setRefusesRanges(memory.hasRecentRefusal(MemoryKind.LED_RANGES, REFUSAL_SAMPLE_COUNT))
        .setRefusesProducers(
            memory.hasRecentRefusal(MemoryKind.LED_PRODUCERS, REFUSAL_SAMPLE_COUNT));
  }

  private boolean isCritical(MemoryKind kind) {
    return memory.getPressure(kind) == MemoryPressure.CRITICAL;
  }
}
