package io.seglog.metadata.state;

import io.seglog.protocol.AbortedIntervals;
import io.seglog.protocol.Searches;
import io.seglog.protocol.message.AbortedInterval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * An immutable list of aborts, ordered by marker offset. It is divided into chunks, so that a
 * change shares most of its predecessor, and a lookup reads only the chunks that it needs.
 */
final class AbortList {
  static final AbortList EMPTY = new AbortList(List.of());

  private static final int CHUNK_SIZE = 256;

  /** {@code aborts} is not empty, and {@code firstOffset} is the lowest of them. */
  private record Chunk(List<AbortedInterval> aborts, long firstOffset) {
    Chunk(List<AbortedInterval> aborts) {
      this(
          List.copyOf(aborts),
          aborts.stream().mapToLong(AbortedInterval::getFirstOffset).min().orElseThrow());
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
      minFirstOffset = Math.min(minFirstOffset, chunks.get(index).firstOffset());
      minFirstOffsets[index] = minFirstOffset;
      count += chunks.get(index).aborts().size();
    }
    abortCount = count;
  }

  int getAbortCount() {
    return abortCount;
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
        .filter(chunk -> chunk.firstOffset() < endOffset)
        .flatMap(
            chunk -> AbortedIntervals.streamOverlapping(chunk.aborts(), startOffset, endOffset));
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
    List<AbortedInterval> aborts = chunks.get(index).aborts();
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
        chunks.size(), index -> chunks.get(index).aborts().getLast().getMarkerOffset() > offset);
  }

  private static Stream<AbortedInterval> streamAborts(List<Chunk> chunks) {
    return chunks.stream().flatMap(chunk -> chunk.aborts().stream());
  }
}
