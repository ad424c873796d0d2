package io.seglog.runtime;

import static io.seglog.runtime.Disk.BLOCK_SIZE_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A file whose bad sectors read as zeros, so that its checksums report them like any other damage.
 *
 * <p>A block counts as a bad sector only if repeated reads of it fail while the device serves
 * another read. An outage of the device thus stays an {@link IOException}, and is not mistaken for
 * damage to intact data.
 */
public final class BadSectorMaskingFile implements DiskFile {
  private static final int READ_ATTEMPT_COUNT = 10;
  private static final int PROBED_BLOCK_COUNT = 16;

  private final DiskFile file;
  private final Disk disk;
  private final List<String> probePaths;

  /**
   * Takes ownership of {@code file}.
   *
   * @param probePaths files of {@code disk}; reading one of them shows that the device works
   */
  public BadSectorMaskingFile(DiskFile file, Disk disk, List<String> probePaths) {
    this.file = file;
    this.disk = disk;
    this.probePaths = probePaths;
  }

  @Override
  public int read(ByteBuffer destination, long position) throws IOException {
    int startIndex = destination.position();
    try {
      return file.read(destination, position);
    } catch (IOException e) {
      destination.position(startIndex);
    }
    int sizeBytes = Math.clamp(file.getSizeBytes() - position, 0, destination.remaining());
    readByBisection(destination.slice(), position);
    destination.position(startIndex + sizeBytes);
    return sizeBytes;
  }

  @Override
  public void prefetchRegions(List<Region> regions) throws IOException {
    file.prefetchRegions(regions);
  }

  @Override
  public boolean punchHoles(List<Region> regions) throws IOException {
    return file.punchHoles(regions);
  }

  @Override
  public void write(ByteBuffer source, long position) throws IOException {
    file.write(source, position);
  }

  @Override
  public void sync() throws IOException {
    file.sync();
  }

  @Override
  public long getSizeBytes() throws IOException {
    return file.getSizeBytes();
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    file.truncate(sizeBytes);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** Fills {@code region}, whose first read has failed. */
  private void readByBisection(ByteBuffer region, long position) throws IOException {
    long firstBlock = position / BLOCK_SIZE_BYTES;
    long blockCount = Math.ceilDiv(position + region.limit(), BLOCK_SIZE_BYTES) - firstBlock;
    if (blockCount <= 1) {
      readBlock(region, position);
      return;
    }
    int splitIndex = (int) ((firstBlock + blockCount / 2) * BLOCK_SIZE_BYTES - position);
    read(region.slice(0, splitIndex), position);
    read(region.slice(splitIndex, region.limit() - splitIndex), position + splitIndex);
  }

  private void readBlock(ByteBuffer block, long position) throws IOException {
    for (int attemptCount = 2; ; attemptCount++) {
      try {
        file.read(block.clear(), position);
        return;
      } catch (IOException e) {
        if (attemptCount == READ_ATTEMPT_COUNT) {
          if (probePaths.stream().noneMatch(this::isPartlyReadable)) {
            throw e;
          }
          block.clear().put(new byte[block.limit()]);
          return;
        }
      }
    }
  }

  private boolean isPartlyReadable(String path) {
    return IntStream.range(0, PROBED_BLOCK_COUNT).anyMatch(index -> isBlockReadable(path, index));
  }

  /** Reads one of the blocks that are spread evenly over the file. */
  private boolean isBlockReadable(String path, int probeIndex) {
    try (DiskFile probe = disk.openFile(path, Disk.OpenOption.DIRECT)) {
      long position = (probe.getSizeBytes() * probeIndex / PROBED_BLOCK_COUNT) & -BLOCK_SIZE_BYTES;
      return probe.read(ByteBuffer.allocate(BLOCK_SIZE_BYTES), position) > 0;
    } catch (IOException e) {
      return false;
    }
  }
}
