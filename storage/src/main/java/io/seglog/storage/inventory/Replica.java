package io.seglog.storage.inventory;

import io.seglog.protocol.Searches;
import io.seglog.protocol.SegmentId;
import io.seglog.storage.StoredSegment;
import io.seglog.storage.format.Catalog;
import io.seglog.storage.format.DataFileName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The recoverable state of one segment replica: its attributes and its spans in offset order. */
public final class Replica {
  /** Keeps the first batch of a slow segment from counting as a high rate. */
  private static final int MIN_AGE_FRAMES = 16;

  private static final long FIRST_SPAN_WIDTH_FILES = 256;
  private static final int SPANS_PER_WIDTH_DOUBLING = 4;

  public final long number;
  public final SegmentId segmentId;
  public final long baseOffset;
  public long endOffset;
  public long sealedEndOffset = StoredSegment.NOT_SEALED;
  public long sizeBytes;
  public long maxTimestamp = -1;
  public boolean published;
  public boolean damaged;
  public boolean deleted;

  /** The log's chunk that took the last batch of this process, or -1. */
  public long lastChunkNumber = -1;

  /** Whether the next checkpoint must store the replica. */
  boolean changed;

  /** The size of its spans in the last checkpoint. */
  int checkpointedSpanBytes;

  /** All spans but {@link #openSpan}; never modified. Gaps exist only in a damaged replica. */
  private byte[] encodedSpans = SpanCodec.EMPTY;

  private @Nullable Span openSpan;

  /** The number of spans that this process has started. */
  private int startedSpanCount;

  // Appends to this log file extend the open span lazily, which saves a cache miss for each batch.
  private long openLogNumber = -1;
  private int remainingSpanBytes;
  private int deferredSpanBytes;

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
    replica.encodedSpans = state.encodedSpans();
    replica.checkpointedSpanBytes = state.encodedSpans().length;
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
        damaged,
        encodeSpans());
  }

  /** Accounts for batches that were appended to {@code file}, like {@link #recordLocation}. */
  void recordAppend(
      DataFileName file,
      long firstOffset,
      long limitOffset,
      int addedBytes,
      long addedMaxTimestamp,
      int maxSpanBytes) {
    if (file.number() == openLogNumber
        && firstOffset == endOffset
        && addedBytes <= remainingSpanBytes) {
      remainingSpanBytes -= addedBytes;
      deferredSpanBytes += addedBytes;
    } else {
      Span span =
          recordLocation(
              file, firstOffset, limitOffset, addedBytes, addedMaxTimestamp, maxSpanBytes);
      openLogNumber = file.number();
      remainingSpanBytes = maxSpanBytes - span.sizeBytes;
    }
    endOffset = limitOffset;
    sizeBytes += addedBytes;
    maxTimestamp = Math.max(maxTimestamp, addedMaxTimestamp);
  }

  /** Returns the binary logarithm of the mean bytes per frame. */
  public int estimateRateClass(long frameSequence) {
    if (firstFrameSequence < 0) {
      firstFrameSequence = frameSequence;
    }
    float frameCount = (float) (frameSequence - firstFrameSequence + MIN_AGE_FRAMES);
    return Math.getExponent((float) sizeBytes / frameCount);
  }

  /** Adds the batches [firstOffset, limitOffset) of {@code file} to a span, and returns it. */
  Span recordLocation(
      DataFileName file,
      long firstOffset,
      long limitOffset,
      int addedBytes,
      long addedMaxTimestamp,
      int maxSpanBytes) {
    updateOpenSpan();
    Span span = openSpan;
    if (span == null
        || span.endOffset != firstOffset
        || addedBytes > maxSpanBytes - span.sizeBytes
        || (span.lastLogNumber != file.lastLogNumber() && isTooWide(span, file))) {
      encodedSpans = encodeSpans();
      span = new Span(firstOffset, file.firstLogNumber());
      openSpan = span;
      startedSpanCount++;
    }
    span.endOffset = limitOffset;
    span.lastLogNumber = file.lastLogNumber();
    span.sizeBytes += addedBytes;
    span.maxTimestamp = Math.max(span.maxTimestamp, addedMaxTimestamp);
    return span;
  }

  /**
   * Marks the replica as damaged unless its spans cover all its offsets. Also sorts them and drops
   * redundant ones, because the pack files of format version 1 are not in log order.
   */
  void validateSpans() {
    List<Span> candidates = listSpans();
    candidates.sort(Comparator.comparingLong(span -> span.baseOffset));
    List<Span> spans = new ArrayList<>();
    long nextOffset = baseOffset;
    for (Span span : candidates) {
      if (span.endOffset > nextOffset) {
        damaged |= span.baseOffset > nextOffset;
        spans.add(span);
        nextOffset = span.endOffset;
      }
    }
    damaged |= nextOffset != endOffset;
    replaceSpans(spans);
  }

  /**
   * Returns the empty last span of a damaged replica, if it has one. Its files had unreadable
   * frames, which may hold later batches.
   */
  public @Nullable Span findUnknownEnd() {
    List<Span> spans = damaged ? listSpans() : List.of();
    return spans.isEmpty() || spans.getLast().baseOffset != spans.getLast().endOffset
        ? null
        : spans.getLast();
  }

  /** Adds the span for {@link #findUnknownEnd}, or widens it. */
  void recordUnknownEnd(long firstLogNumber, long lastLogNumber) {
    List<Span> spans = listSpans();
    if (findUnknownEnd() == null) {
      spans.add(new Span(endOffset, firstLogNumber));
    }
    spans.getLast().lastLogNumber = lastLogNumber;
    replaceSpans(spans);
  }

  /** Adds the offsets up to {@code limitOffset}, which are in the files of its unknown end. */
  void extendToOffset(long limitOffset, int addedBytes, long addedMaxTimestamp) {
    if (findUnknownEnd() == null || limitOffset <= endOffset) {
      return;
    }
    List<Span> spans = listSpans();
    Span span = spans.getLast();
    span.endOffset = limitOffset;
    span.sizeBytes = addedBytes;
    span.maxTimestamp = addedMaxTimestamp;
    replaceSpans(spans);
    endOffset = limitOffset;
    sizeBytes += addedBytes;
    maxTimestamp = Math.max(maxTimestamp, addedMaxTimestamp);
    recordUnknownEnd(span.firstLogNumber, span.lastLogNumber);
  }

  /** Returns the spans that end after {@code offset}. */
  public List<Span> getSpansFrom(long offset) {
    List<Span> spans = listSpans();
    int firstIndex =
        Searches.findFirstIndex(spans.size(), index -> spans.get(index).endOffset > offset);
    return spans.subList(firstIndex, spans.size());
  }

  /** Returns an offset before which every batch has a maximum timestamp below {@code timestamp}. */
  public long findScanOffset(long timestamp) {
    if (damaged) {
      // The maximum timestamps can omit those of unreadable batches.
      return baseOffset;
    }
    if (maxTimestamp < timestamp) {
      return endOffset;
    }
    long offset = baseOffset;
    for (Span span : listSpans()) {
      if (span.baseOffset > offset || span.maxTimestamp >= timestamp) {
        break;
      }
      offset = span.endOffset;
    }
    return offset;
  }

  List<Span> listSpans() {
    updateOpenSpan();
    List<Span> spans = SpanCodec.decodeSpans(encodedSpans);
    if (openSpan != null) {
      spans.add(openSpan);
    }
    return spans;
  }

  /** Stores {@code spans} in their smallest form. A later append starts a new span. */
  void replaceSpans(List<Span> spans) {
    encodedSpans =
        spans.isEmpty() ? SpanCodec.EMPTY : SpanCodec.appendSpans(SpanCodec.EMPTY, spans);
    openSpan = null;
    openLogNumber = -1;
    deferredSpanBytes = 0;
  }

  private byte[] encodeSpans() {
    updateOpenSpan();
    return openSpan == null ? encodedSpans : SpanCodec.appendSpans(encodedSpans, List.of(openSpan));
  }

  private void updateOpenSpan() {
    if (deferredSpanBytes > 0) {
      Span span = Objects.requireNonNull(openSpan);
      span.endOffset = endOffset;
      span.sizeBytes += deferredSpanBytes;
      span.maxTimestamp = maxTimestamp;
      deferredSpanBytes = 0;
    }
  }

  /** The limit grows with the span count, so a slow segment has a logarithmic number of spans. */
  private boolean isTooWide(Span span, DataFileName file) {
    int doublingCount = Math.min(startedSpanCount / SPANS_PER_WIDTH_DOUBLING, Integer.SIZE);
    return file.lastLogNumber() - span.firstLogNumber >= FIRST_SPAN_WIDTH_FILES << doublingCount;
  }
}
