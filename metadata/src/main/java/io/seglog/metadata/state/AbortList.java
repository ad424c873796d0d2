package io.seglog.metadata.state;

import io.seglog.protocol.AbortedIntervals;
import io.seglog.protocol.Searches;
import io.seglog.protocol.message.AbortedInterval;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * An immutable list of aborts, ordered by marker offset. It is divided into chunks, so that a
 * change shares most of its predecessor, and a lookup reads only the chunks that it needs.
 */
final class AbortList {
  static final AbortList EMPTY = new AbortList(List.of());

  private static final int CHUNK_SIZE = 256;

  private static final int ABORT_HEAP_BYTES = 3 * Long.BYTES;

  /** Covers a chunk's objects, and those of a list that has only this one. */
  private static final int CHUNK_HEAP_BYTES = 128;

  /** One or more aborts, packed into an array. */
  private static final class Chunk extends AbstractList<AbortedInterval> implements RandomAccess {
    private final long[] fields;
    private final long minFirstOffset;

    Chunk(List<AbortedInterval> aborts) {
      fields = new long[3 * aborts.size()];
      int index = 0;
      for (AbortedInterval abort : aborts) {
        fields[index++] = abort.getProducerId();
        fields[index++] = abort.getFirstOffset();
        fields[index++] = abort.getMarkerOffset();
      }
      minFirstOffset =
          aborts.stream().mapToLong(AbortedInterval::getFirstOffset).min().orElseThrow();
    }

    @Override
    public AbortedInterval get(int index) {
      return AbortedIntervals.createInterval(
          fields[3 * index], fields[3 * index + 1], fields[3 * index + 2]);
    }

    @Override
    public int size() {
      return fields.length / 3;
    }
  }

  private final List<Chunk> chunks;

  /** For each chunk, the lowest first offset in it and in all later ones. */
  private final long[] minFirstOffsets;

  private final int abortCount;

  private AbortList(List<Chunk> chunks) {
    this.chunks = List.copyOf(chunks);
    minFirstOffsets = new long[chunks.size()];
    long minFirstOffset = Long.MAX_VALUE;
    int count = 0;
    for (int index = chunks.size() - 1; index >= 0; index--) {
      minFirstOffset = Math.min(minFirstOffset, chunks.get(index).minFirstOffset);
      minFirstOffsets[index] = minFirstOffset;
      count += chunks.get(index).size();
    }
    abortCount = count;
  }

  long estimateHeapBytes() {
    return (long) abortCount * ABORT_HEAP_BYTES + (long) chunks.size() * CHUNK_HEAP_BYTES;
  }

  Stream<AbortedInterval> streamAborts() {
    return streamAborts(chunks);
  }

  /** Returns the aborts that overlap [{@code startOffset}, {@code endOffset}). */
  Stream<AbortedInterval> streamOverlapping(long startOffset, long endOffset) {
    int startIndex = findChunkIndex(startOffset);
    int endIndex =
        Searches.findFirstIndex(chunks.size(), index -> minFirstOffsets[index] >= endOffset);
    return chunks.subList(startIndex, Math.max(startIndex, endIndex)).stream()
        .filter(chunk -> chunk.minFirstOffset < endOffset)
        .flatMap(chunk -> AbortedIntervals.streamOverlapping(chunk, startOffset, endOffset));
  }

  /** {@code added} may precede existing aborts, as one does that ends at a gap. */
  AbortList addAborts(List<AbortedInterval> added) {
    if (added.isEmpty()) {
      return this;
    }
    long minMarkerOffset =
        added.stream().mapToLong(AbortedInterval::getMarkerOffset).min().orElseThrow();
    // The last chunk may have room.
    int keptCount = Math.min(findChunkIndex(minMarkerOffset), Math.max(0, chunks.size() - 1));
    var newChunks = new ArrayList<>(chunks.subList(0, keptCount));
    Stream.concat(streamAborts(chunks.subList(keptCount, chunks.size())), added.stream())
        .sorted(Comparator.comparingLong(AbortedInterval::getMarkerOffset))
        .gather(Gatherers.windowFixed(CHUNK_SIZE))
        .forEachOrdered(aborts -> newChunks.add(new Chunk(aborts)));
    return new AbortList(newChunks);
  }

  /** Returns the aborts whose markers are above {@code offset}. */
  AbortList removeAborts(long offset) {
    int index = findChunkIndex(offset);
    if (index == chunks.size()) {
      return EMPTY;
    }
    List<AbortedInterval> aborts = chunks.get(index);
    if (index == 0 && aborts.getFirst().getMarkerOffset() > offset) {
      return this;
    }
    var newChunks = new ArrayList<>(chunks.subList(index, chunks.size()));
    newChunks.set(
        0, new Chunk(AbortedIntervals.streamOverlapping(aborts, offset, Long.MAX_VALUE).toList()));
    return new AbortList(newChunks);
  }

  /** Returns the index of the first chunk with a marker above {@code offset}. */
  private int findChunkIndex(long offset) {
    return Searches.findFirstIndex(
        chunks.size(), index -> chunks.get(index).getLast().getMarkerOffset() > offset);
  }

  private static Stream<AbortedInterval> streamAborts(List<Chunk> chunks) {
    return chunks.stream().flatMap(List::stream);
  }
}
