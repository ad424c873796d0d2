package io.seglog.replication.maintenance;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Frames;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.replication.DataLoopContext;
import io.seglog.runtime.Environment;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.limits.RateLimiter;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.StoredSegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Slowly reads every sealed replica. The store verifies what it reads, and reports damage. */
final class Scrubber {
  private static final int CHUNK_BYTES = 512 << 10;

  /** Lets the scrub make up for reads that waited behind others. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final SegmentStore store;
  private final Environment environment;
  private final RateLimiter rateLimiter;
  private final double minBytesPerSecond;
  private final long maxDurationNanos;
  private final long intervalNanos;
  private final LongAdder scrubbedBytes;

  private final List<StoredSegment> remainingSegments = new ArrayList<>();

  Scrubber(DataLoopContext context) {
    store = context.store();
    environment = context.environment();
    minBytesPerSecond =
        (double) context.settings().getValue(MaintenanceSettings.SCRUB_RATE) / context.loopCount();
    maxDurationNanos = context.settings().getValue(MaintenanceSettings.SCRUB_MAX_DURATION);
    rateLimiter = new RateLimiter(environment.clock(), minBytesPerSecond, BURST_NANOS);
    intervalNanos = context.settings().getValue(MaintenanceSettings.SCRUB_INTERVAL);
    scrubbedBytes =
        environment.metrics().registerCounter("scrub_bytes", "Bytes verified by the scrubber.");
  }

  void scheduleFirstScrub() {
    long delayNanos = environment.random().nextLong(intervalNanos);
    // A restored copy of a running store can have more damage than its recovery has found.
    boolean hasDamage = store.listSegments().stream().anyMatch(StoredSegment::isDamaged);
    environment.eventLoop().schedule(hasDamage ? 0 : delayNanos, this::startScrub);
  }

  private void startScrub() {
    remainingSegments.addAll(store.listSegments());
    remainingSegments.removeIf(segment -> segment.getSealedEndOffset() == StoredSegment.NOT_SEALED);
    long totalBytes =
        remainingSegments.stream()
            .mapToLong(segment -> segment.getSizeBytes() + Disk.BLOCK_SIZE_BYTES)
            .sum();
    rateLimiter.setRate(
        Math.max(minBytesPerSecond, (double) totalBytes * 1e9 / (double) maxDurationNanos));
    // With a fixed order, a broker that restarts often would never reach the last segments.
    Collections.shuffle(remainingSegments, environment.random());
    scrubNextSegment();
  }

  private void scrubNextSegment() {
    if (remainingSegments.isEmpty()) {
      environment.eventLoop().schedule(intervalNanos, this::startScrub);
    } else {
      StoredSegment segment = remainingSegments.removeLast();
      scheduleRead(segment, segment.getBaseOffset(), Disk.BLOCK_SIZE_BYTES);
    }
  }

  private void scheduleRead(StoredSegment segment, long offset, int chargedBytes) {
    environment
        .eventLoop()
        .schedule(rateLimiter.takeTokens(chargedBytes), () -> readChunk(segment, offset));
  }

  private void readChunk(StoredSegment segment, long offset) {
    long limitOffset = Math.min(segment.getEndOffset(), segment.getSealedEndOffset());
    if (offset >= limitOffset || segment.isDeleted()) {
      scrubNextSegment();
      return;
    }
    segment.scrubBatches(
        offset,
        limitOffset,
        CHUNK_BYTES,
        result -> {
          if (result.isSuccess()) {
            ByteBuf batches = result.getValue();
            scrubbedBytes.add(batches.readableBytes());
            scheduleRead(segment, Frames.findEndOffset(batches, offset), batches.readableBytes());
          } else if (result.hasErrorCode(ErrorCode.OVERLOADED)) {
            scheduleRead(segment, offset, CHUNK_BYTES);
          } else {
            scrubNextSegment();
          }
        });
  }
}
