package io.seglog.storage.space;

import static io.seglog.runtime.disk.Disk.BLOCK_SIZE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.seglog.runtime.disk.DiskFile.Region;
import io.seglog.storage.format.Frame;
import io.seglog.storage.index.IndexBuilder;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HoleFinderTest {
  private static final int CHUNK_BYTES = 100;
  private static final int DEAD_CHUNK_COUNT = 600;
  private static final long FIRST_LIVE_NUMBER = DEAD_CHUNK_COUNT;

  /**
   * A rebuilt index omits punched and damaged chunks. The chunks between two such gaps can start
   * where those of a whole frame would.
   */
  @ParameterizedTest
  @CsvSource({"4096, 4096", "100, 8192", "16384, 100", "9748, 100"})
  void keepsLiveChunksAroundGapsOfRebuiltIndex(int leadingGapBytes, int trailingGapBytes)
      throws IOException {
    int startPosition = 10 * BLOCK_SIZE_BYTES + (int) Frame.computeHeaderBytes(0, DEAD_CHUNK_COUNT);
    int endPosition = startPosition + DEAD_CHUNK_COUNT * CHUNK_BYTES;
    try (var index = new IndexBuilder(UnpooledByteBufAllocator.DEFAULT)) {
      addChunk(index, FIRST_LIVE_NUMBER, startPosition - leadingGapBytes - CHUNK_BYTES);
      for (int number = 0; number < DEAD_CHUNK_COUNT; number++) {
        addChunk(index, number, startPosition + number * CHUNK_BYTES);
      }
      addChunk(index, FIRST_LIVE_NUMBER + 1, endPosition + trailingGapBytes);

      List<Region> holes =
          HoleFinder.findHoles(
              index, number -> number >= FIRST_LIVE_NUMBER, /* keepsHeaders= */ false);

      assertThat(holes).hasSize(1);
      Region hole = holes.getFirst();
      assertThat(hole.position()).isGreaterThanOrEqualTo(startPosition - leadingGapBytes);
      assertThat(hole.position() + hole.sizeBytes())
          .isLessThanOrEqualTo(endPosition + trailingGapBytes);
    }
  }

  private static void addChunk(IndexBuilder index, long segmentNumber, int position) {
    index.addChunk(
        new Frame.Chunk(
            segmentNumber, position, CHUNK_BYTES - Frame.CHUNK_HEADER_BYTES, 1, true, 0, 0));
  }
}
