package io.seglog.storage;

import io.seglog.protocol.SegmentId;
import io.seglog.storage.format.Catalog;
import io.seglog.storage.format.Frame;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The recoverable state of one segment replica: its attributes and its extents in offset order. */
final class Replica {
  /** Keeps the first batch of a slow segment from counting as a high rate. */
  private static final int MIN_AGE_FRAMES = 16;

  final long number;
  final SegmentId segmentId;
  final long baseOffset;
  long endOffset;
  long sealedEndOffset = StoredSegment.NOT_SEALED;
  long sizeBytes;
  long maxTimestamp = -1;
  boolean published;
  boolean damaged;
  boolean deleted;

  /** Disjoint. Gaps exist only in a damaged replica, and for batches not yet in a closed frame. */
  private final List<Extent> extents = new ArrayList<>(0);

  /** The extent that took the last chunk, referenced directly to avoid two cache misses. */
  private @Nullable Extent openExtent;

  /** The first frame of this process that has a chunk of the replica, or -1. */
  private long firstFrameSequence = -1;

  Replica(long number, SegmentId segmentId, long baseOffset) {
    this.number = number;
    this.segmentId = segmentId;
    this.baseOffset = baseOffset;
    endOffset = baseOffset;
  }

  static Replica fromState(Catalog.SegmentState state) {
    var replica = new Replica(state.segmentNumber(), state.segmentId(), state.baseOffset());
    replica.endOffset = state.endOffset();
    replica.sealedEndOffset = state.sealedEndOffset();
    replica.sizeBytes = state.sizeBytes();
    replica.maxTimestamp = state.maxTimestamp();
    replica.published = state.published();
    replica.damaged = state.damaged();
    return replica;
  }

  Catalog.SegmentState toState() {
    return new Catalog.SegmentState(
        number,
        segmentId,
        baseOffset,
        endOffset,
        sealedEndOffset,
        sizeBytes,
        maxTimestamp,
        published,
        damaged);
  }

  /** Accounts for appended batches. */
  void advanceEnd(long newEndOffset, int addedBytes, long addedMaxTimestamp) {
    endOffset = newEndOffset;
    sizeBytes += addedBytes;
    maxTimestamp = Math.max(maxTimestamp, addedMaxTimestamp);
  }

  /** Returns the binary logarithm of the mean bytes per frame. */
  int estimateRateClass(long frameSequence) {
    if (firstFrameSequence < 0) {
      firstFrameSequence = frameSequence;
    }
    return Math.getExponent(
        (double) sizeBytes / (double) (frameSequence - firstFrameSequence + MIN_AGE_FRAMES));
  }

  /** Records the location in a log file of the batches that follow the last extent. */
  void addChunk(DataFile file, Frame.Chunk chunk) {
    Extent extent = file.addChunk(openExtent, chunk);
    if (!extent.live) {
      openExtent = extent;
      extents.add(extent);
      file.retainExtent(extent);
    }
  }

  /** Inserts {@code extent}, and releases the extents whose offsets it covers. */
  void putExtent(Extent extent) {
    List<Extent> coveredExtents =
        extents.subList(findExtentIndex(extent.baseOffset), findExtentIndex(extent.getEndOffset()));
    releaseExtents(coveredExtents);
    coveredExtents.add(extent);
    extent.file.retainExtent(extent);
  }

  /** Returns a view of the extents that end after {@code offset}. */
  List<Extent> getExtentsFrom(long offset) {
    return extents.subList(findExtentIndex(offset), extents.size());
  }

  /** Returns an offset before which every batch has a maximum timestamp below {@code timestamp}. */
  long findScanOffset(long timestamp) {
    if (maxTimestamp < timestamp && !damaged) {
      return endOffset;
    }
    long offset = baseOffset;
    for (Extent extent : extents) {
      if (extent.baseOffset != offset || extent.maxTimestamp >= timestamp) {
        break;
      }
      offset = extent.getEndOffset();
    }
    return offset;
  }

  void markDeleted() {
    deleted = true;
    openExtent = null;
    releaseExtents(extents);
  }

  private static void releaseExtents(List<Extent> releasedExtents) {
    releasedExtents.forEach(extent -> extent.file.releaseExtent(extent));
    releasedExtents.clear();
  }

  /** Returns the index of the first extent that ends after {@code offset}. */
  private int findExtentIndex(long offset) {
    int low = 0;
    int high = extents.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (extents.get(middle).getEndOffset() > offset) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
