package io.seglog.storage;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.Empty;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets hot segments bypass the write-ahead log. The first log is shared and is rewritten. Each
 * other log holds one active segment at a time, has its own synced writes, and is never rewritten.
 */
final class BypassStore implements SegmentStore {
  static final int DEDICATED_LOG_COUNT = 24;

  /** A segment is hot if its predecessor got this share of the bytes appended in its lifetime. */
  private static final double MIN_HOT_SHARE = 0.005;

  private record PendingWrite(long logSequence, long storeSequence) {}

  private static final class Log {
    final SegmentStore store;
    final Deque<PendingWrite> pendingWrites = new ArrayDeque<>();
    @Nullable StoredSegment lastSegment;

    Log(SegmentStore store) {
      this.store = store;
    }

    boolean isFree() {
      return lastSegment == null
          || lastSegment.isDeleted()
          || lastSegment.getSealedEndOffset() != StoredSegment.NOT_SEALED;
    }

    void removeDurableWrites() {
      while (!pendingWrites.isEmpty()
          && pendingWrites.element().logSequence <= store.getDurableSequence()) {
        pendingWrites.remove();
      }
    }
  }

  private final List<Log> logs;
  private final Map<SegmentId, Segment> segments = new LinkedHashMap<>();
  private final Map<RangeId, Segment> latestSegments = new HashMap<>();
  private long lastSequence;
  private long appendedBytes;

  BypassStore(List<SegmentStore> stores) {
    logs = stores.stream().map(Log::new).toList();
    for (Log log : logs) {
      log.store.addCommitListener(log::removeDurableWrites);
      log.store
          .listSegments()
          .forEach(segment -> segments.put(segment.getSegmentId(), new Segment(log, segment)));
    }
  }

  @Override
  public @Nullable StoredSegment findSegment(SegmentId segmentId) {
    return segments.get(segmentId);
  }

  @Override
  public List<StoredSegment> listSegments() {
    return List.copyOf(segments.values());
  }

  @Override
  public StoredSegment createSegment(SegmentId segmentId, long baseOffset) {
    Segment predecessor = latestSegments.get(segmentId.rangeId());
    Log log = logs.getFirst();
    if (predecessor != null
        && predecessor.getSizeBytes()
            > MIN_HOT_SHARE * (appendedBytes - predecessor.appendedBytesAtCreation)) {
      log = logs.stream().skip(1).filter(Log::isFree).findFirst().orElse(log);
    }
    log.lastSegment = log.store.createSegment(segmentId, baseOffset);
    var segment = new Segment(log, log.lastSegment);
    segments.put(segmentId, segment);
    latestSegments.put(segmentId.rangeId(), segment);
    return segment;
  }

  @Override
  public StoredSegment createReplacement(SegmentId segmentId, long baseOffset) {
    Segment original = segments.get(segmentId);
    Log log = original == null ? logs.getFirst() : original.log;
    return new Segment(log, log.store.createReplacement(segmentId, baseOffset));
  }

  @Override
  public void publishReplacement(StoredSegment replacement) {
    var segment = (Segment) replacement;
    if (!segment.isDeleted()) {
      segment.log.store.publishReplacement(segment.delegate);
      segments.put(segment.getSegmentId(), segment);
    }
  }

  @Override
  public void deleteSegment(StoredSegment storedSegment) {
    var segment = (Segment) storedSegment;
    segment.log.store.deleteSegment(segment.delegate);
    segments.remove(segment.getSegmentId(), segment);
    latestSegments.remove(segment.getSegmentId().rangeId(), segment);
  }

  @Override
  public long getDurableSequence() {
    long durableSequence = lastSequence;
    for (Log log : logs) {
      if (!log.pendingWrites.isEmpty()) {
        durableSequence = Math.min(durableSequence, log.pendingWrites.element().storeSequence - 1);
      }
    }
    return durableSequence;
  }

  @Override
  public void addCommitListener(Runnable listener) {
    logs.forEach(log -> log.store.addCommitListener(listener));
  }

  @Override
  public void awaitDurability(Consumer<Result<Empty>> callback) {
    List<Result<Empty>> results = new ArrayList<>();
    for (Log log : logs) {
      log.store.awaitDurability(result -> {
        results.add(result);
        if (results.size() == logs.size()) {
          callback.accept(
              results.stream().filter(Result::isFailure).findFirst().orElse(Result.DONE));
        }
      });
    }
  }

  @Override
  public boolean isBacklogged() {
    return logs.stream().anyMatch(log -> log.store.isBacklogged());
  }

  @Override
  public Health getHealth() {
    return logs.stream()
        .map(log -> log.store.getHealth())
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  @Override
  public void addDamageListener(Consumer<StoredSegment> listener) {
    logs.forEach(log ->
        log.store.addDamageListener(
            segment -> listener.accept(segments.get(segment.getSegmentId()))));
  }

  @Override
  public long getFreeBytes() {
    return logs.getFirst().store.getFreeBytes();
  }

  @Override
  public long getTotalBytes() {
    return logs.getFirst().store.getTotalBytes();
  }

  @Override
  public void close(Runnable callback) {
    closeLogs(0, callback);
  }

  private void closeLogs(int firstIndex, Runnable callback) {
    if (firstIndex == logs.size()) {
      callback.run();
    } else {
      logs.get(firstIndex).store.close(() -> closeLogs(firstIndex + 1, callback));
    }
  }

  private final class Segment implements StoredSegment {
    final Log log;
    final StoredSegment delegate;
    final long appendedBytesAtCreation = appendedBytes;

    Segment(Log log, StoredSegment delegate) {
      this.log = log;
      this.delegate = delegate;
    }

    @Override
    public long appendBatch(BatchView batch) {
      long logSequence = delegate.appendBatch(batch);
      if (delegate.isDeleted()) {
        return logSequence;
      }
      appendedBytes += batch.getSizeBytes();
      log.pendingWrites.add(new PendingWrite(logSequence, ++lastSequence));
      return lastSequence;
    }

    @Override
    public SegmentId getSegmentId() {
      return delegate.getSegmentId();
    }

    @Override
    public long getBaseOffset() {
      return delegate.getBaseOffset();
    }

    @Override
    public long getEndOffset() {
      return delegate.getEndOffset();
    }

    @Override
    public long getSizeBytes() {
      return delegate.getSizeBytes();
    }

    @Override
    public long getMaxTimestamp() {
      return delegate.getMaxTimestamp();
    }

    @Override
    public void markSealed(long sealedEndOffset) {
      delegate.markSealed(sealedEndOffset);
    }

    @Override
    public long getSealedEndOffset() {
      return delegate.getSealedEndOffset();
    }

    @Override
    public long readCachedBatches(
        long offset, long limitOffset, int maxBytes, ByteBuf destination) {
      return delegate.readCachedBatches(offset, limitOffset, maxBytes, destination);
    }

    @Override
    public void readBatches(
        long offset, long limitOffset, int maxBytes, Consumer<Result<ByteBuf>> callback) {
      delegate.readBatches(offset, limitOffset, maxBytes, callback);
    }

    @Override
    public void findScanOffset(long timestamp, Consumer<Result<Long>> callback) {
      delegate.findScanOffset(timestamp, callback);
    }

    @Override
    public boolean isDamaged() {
      return delegate.isDamaged();
    }

    @Override
    public boolean isDeleted() {
      return delegate.isDeleted();
    }
  }
}
