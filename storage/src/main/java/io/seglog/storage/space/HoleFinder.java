package io.seglog.storage.space;

import static io.seglog.runtime.disk.Disk.BLOCK_SIZE_BYTES;

import io.seglog.runtime.disk.DiskFile.Region;
import io.seglog.storage.format.Frame;
import io.seglog.storage.index.ChunkTable;
import io.seglog.storage.index.Extent;
import io.seglog.storage.index.FileIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Finds the blocks of a final file that no existing replica needs. The header of each frame with a
 * live chunk is kept, because a damaged index is rebuilt from it.
 */
final class HoleFinder {
  private record Chunk(int position, int endPosition, boolean live) {}

  private final List<Region> holes = new ArrayList<>();
  private final boolean keepsHeaders;

  private HoleFinder(boolean keepsHeaders) {
    this.keepsHeaders = keepsHeaders;
  }

  /**
   * Returns disjoint regions in file order, including those that are holes already. Blocks.
   *
   * @param keepsHeaders whether the index omits live chunks, which then must not pass for a header
   */
  static List<Region> findHoles(FileIndex index, LongPredicate isSegmentLive, boolean keepsHeaders)
      throws IOException {
    List<Chunk> chunks = new ArrayList<>();
    for (Extent extent : index.listExtents(_ -> true)) {
      boolean live = isSegmentLive.test(extent.segmentNumber());
      for (ChunkTable table = index.readTable(extent); table.advanceCursor(); ) {
        int endPosition = table.getPosition() + Frame.CHUNK_HEADER_BYTES + table.getPayloadBytes();
        chunks.add(new Chunk(table.getPosition(), endPosition, live));
      }
    }
    chunks.sort(Comparator.comparingInt(Chunk::position));
    var finder = new HoleFinder(keepsHeaders);
    int firstIndex = 0;
    for (int endIndex = 1; endIndex <= chunks.size(); endIndex++) {
      if (endIndex == chunks.size()
          || chunks.get(endIndex).position != chunks.get(endIndex - 1).endPosition) {
        finder.addAdjacentChunks(
            chunks.subList(firstIndex, endIndex),
            firstIndex == 0 ? 0 : chunks.get(firstIndex - 1).endPosition,
            endIndex == chunks.size() ? Integer.MAX_VALUE : chunks.get(endIndex).position);
        firstIndex = endIndex;
      }
    }
    return finder.holes;
  }

  /**
   * The chunks are those of one frame, unless the index was rebuilt without some of them. A hole
   * must then stay between the other chunks, at {@code previousEndPosition} and {@code
   * nextPosition}.
   */
  private void addAdjacentChunks(List<Chunk> chunks, int previousEndPosition, int nextPosition) {
    int endPosition = chunks.getLast().endPosition;
    int framePosition =
        chunks.getFirst().position - (int) Frame.computeHeaderBytes(0, chunks.size());
    boolean isWholeFrame =
        !keepsHeaders
            && framePosition == Frame.alignToBlock(previousEndPosition)
            && Frame.alignToBlock(endPosition) <= nextPosition;
    if (isWholeFrame && chunks.stream().noneMatch(Chunk::live)) {
      addHole(framePosition, Frame.alignToBlock(endPosition));
      return;
    }
    int startPosition = chunks.getFirst().position;
    for (Chunk chunk : chunks) {
      if (chunk.live) {
        addHole(startPosition, chunk.position);
        startPosition = chunk.endPosition;
      }
    }
    addHole(startPosition, isWholeFrame ? Frame.alignToBlock(endPosition) : endPosition);
  }

  private void addHole(int startPosition, int endPosition) {
    long position = Frame.alignToBlock(startPosition);
    long alignedEnd = endPosition & -BLOCK_SIZE_BYTES;
    if (position >= alignedEnd) {
      return;
    }
    if (!holes.isEmpty() && holes.getLast().position() + holes.getLast().sizeBytes() == position) {
      position = holes.removeLast().position();
    }
    holes.add(new Region(position, (int) (alignedEnd - position)));
  }
}
