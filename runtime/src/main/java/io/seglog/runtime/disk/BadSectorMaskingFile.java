package io.seglog.runtime.disk;

import static io.seglog.runtime.disk.Disk.BLOCK_SIZE_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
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
  private static final int PROBED_FILE_COUNT = 16;

  private final DiskFile file;
  private final Disk disk;
  private final String path;
  private final List<Long> maskedPositions = new ArrayList<>();

  /** Takes ownership of {@code file}, which is {@code path} in a directory of {@code disk}. */
  public BadSectorMaskingFile(DiskFile file, Disk disk, String path) {
    this.file = file;
    this.disk = disk;
    this.path = path;
  }

  /** Returns a position in each bad sector that a read has replaced with zeros. */
  public List<Long> listMaskedPositions() {
    return List.copyOf(maskedPositions);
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
  public boolean tryReadRegions(List<Region> regions, ByteBuffer destination) {
    return file.tryReadRegions(regions, destination);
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
          if (!isDeviceReadable()) {
            throw e;
          }
          maskedPositions.add(position);
          block.clear().put(new byte[block.limit()]);
          return;
        }
      }
    }
  }

  /** Probes this file and then others in its directory, any of which may have bad sectors too. */
  private boolean isDeviceReadable() throws IOException {
    int nameIndex = path.lastIndexOf('/') + 1;
    return isPartlyReadable(path)
        || disk.listDirectory(path.substring(0, Math.max(0, nameIndex - 1))).stream()
            .limit(PROBED_FILE_COUNT)
            .anyMatch(name -> isPartlyReadable(path.substring(0, nameIndex) + name));
  }

  private boolean isPartlyReadable(String probePath) {
    return IntStream.range(0, PROBED_BLOCK_COUNT)
        .anyMatch(index -> isBlockReadable(probePath, index));
  }

  /**
   * Reads one of the blocks that are spread evenly over the file. Zeros do not count, because a
   * read of a hole does not reach the device.
   */
  private boolean isBlockReadable(String probePath, int probeIndex) {
    try (DiskFile probe = disk.openFile(probePath, Disk.OpenOption.DIRECT)) {
      long position = (probe.getSizeBytes() * probeIndex / PROBED_BLOCK_COUNT) & -BLOCK_SIZE_BYTES;
      var block = new byte[BLOCK_SIZE_BYTES];
      probe.read(ByteBuffer.wrap(block), position);
      return !Arrays.equals(block, new byte[BLOCK_SIZE_BYTES]);
    } catch (IOException e) {
      return false;
    }
  }
}
