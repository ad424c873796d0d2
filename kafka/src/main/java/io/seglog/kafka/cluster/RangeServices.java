package io.seglog.kafka.cluster;

import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.kafka.gateway.LinkMonitor;
import io.seglog.kafka.gateway.RemoteRanges;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.RangeLeaders;
import io.seglog.replication.RangeReader;
import io.seglog.runtime.EventLoop;

/** The services of one data loop, which only that loop may call. */
public record RangeServices(
    DataLoopContext context,
    RangeLeaders leaders,
    RangeReader reader,
    ReadMemory readMemory,
    RemoteRanges remoteRanges) {
  public RangeServices(
      DataLoopContext context, RangeLeaders leaders, RangeReader reader, LinkMonitor links) {
    this(
        context,
        leaders,
        reader,
        new ReadMemory(getLoopMemoryBytes(context)),
        new RemoteRanges(context, leaders, reader, links, getLoopMemoryBytes(context)));
  }

  /** Returns one loop's share of {@link KafkaSettings#MEMORY_BYTES}. */
  static long getLoopMemoryBytes(DataLoopContext context) {
    return context.settings().getValue(KafkaSettings.MEMORY_BYTES) / context.loopCount();
  }

  public EventLoop getEventLoop() {
    return context.environment().eventLoop();
  }
}
