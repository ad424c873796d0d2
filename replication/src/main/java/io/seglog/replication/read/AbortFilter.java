package io.seglog.replication.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.message.AbortedInterval;
import io.seglog.protocol.record.ControlRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Identifies the aborted batches in an interval of offsets. Immutable. */
public final class AbortFilter {
  static final AbortFilter NONE = new AbortFilter(Stream.empty());

  /** Replaces an aborted batch. Every Kafka client skips it, and advances beyond its offset. */
  private static final ControlRecord PLACEHOLDER =
      new ControlRecord(ControlRecord.Type.PLACEHOLDER, -1);

  /** Per producer id, the marker offset of each abort by its first offset. */
  private final Map<Long, NavigableMap<Long, Long>> abortsByProducer = new HashMap<>();

  /** {@code aborts} must have no unlisted interval. */
  public AbortFilter(Stream<AbortedInterval> aborts) {
    aborts.forEach(abort ->
        abortsByProducer
            .computeIfAbsent(abort.getProducerId(), _ -> new TreeMap<>())
            .merge(abort.getFirstOffset(), abort.getMarkerOffset(), Math::max));
    // A scan of a damaged segment can find an interval within one that the shard lists.
    for (NavigableMap<Long, Long> intervals : abortsByProducer.values()) {
      long markerOffset = -1;
      for (Map.Entry<Long, Long> interval : intervals.entrySet()) {
        markerOffset = Math.max(markerOffset, interval.getValue());
        interval.setValue(markerOffset);
      }
    }
  }

  /** Returns whether {@code batch} has records of an aborted transaction. */
  public boolean isAborted(BatchView batch) {
    if (!batch.isTransactional() || batch.isControl()) {
      return false;
    }
    NavigableMap<Long, Long> aborts = abortsByProducer.get(batch.getProducerId());
    Map.Entry<Long, Long> abort = aborts == null ? null : aborts.floorEntry(batch.getBaseOffset());
    return abort != null && batch.getBaseOffset() < abort.getValue();
  }

  /**
   * Returns the {@code batches} that start below {@code limitOffset}, with a control batch at the
   * last offset of each aborted one. The result is {@code batches}, a slice of it, or on the heap.
   */
  ByteBuf filterBatches(ByteBuf batches, long limitOffset) {
    ByteBuf output = null;
    int keptBytes = 0;
    var batch = new BatchView();
    for (ByteBuf remaining = batches.slice();
        remaining.isReadable();
        keptBytes += batch.getSizeBytes()) {
      Frames.readBatch(remaining, batch);
      if (batch.getBaseOffset() >= limitOffset) {
        return output == null ? batches.slice(batches.readerIndex(), keptBytes) : output;
      }
      if (isAborted(batch)) {
        if (output == null) {
          output = Unpooled.buffer().writeBytes(remaining, 0, keptBytes);
        }
        BatchView placeholder =
            PLACEHOLDER.createBatch(
                batch.getProducerId(), batch.getProducerEpoch(), batch.getMaxTimestamp());
        placeholder.assignOffset(batch.getEndOffset() - 1, batch.getLeaderEpoch());
        placeholder.copyBytesTo(output);
      } else if (output != null) {
        batch.copyBytesTo(output);
      }
    }
    return output == null ? batches : output;
  }
}
