package io.seglog.runtime.simulated;

import static io.seglog.runtime.disk.Disk.BLOCK_SIZE_BYTES;

import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.List;

/** An open file of a {@link SimulatedDisk}. */
final class SimulatedFile implements DiskFile {
  private final SimulatedDisk disk;
  private final String path;
  private final Inode inode;
  private final List<Disk.OpenOption> options;
  private boolean closed;

  SimulatedFile(SimulatedDisk disk, String path, Inode inode, List<Disk.OpenOption> options) {
    this.disk = disk;
    this.path = path;
    this.inode = inode;
    this.options = options;
  }

  @Override
  public int read(ByteBuffer destination, long position) throws IOException {
    checkTransfer(destination, position);
    disk.beginRead(path);
    checkReadable(position, position + destination.remaining());
    disk.recordTransfer(destination.remaining());
    return inode.getContents().readBytes(destination, position);
  }

  @Override
  public boolean tryReadRegions(List<Region> regions, ByteBuffer destination) {
    int index = destination.position();
    try {
      for (Region region : regions) {
        int sizeBytes = region.sizeBytes();
        if (read(destination.slice(index, sizeBytes), region.position()) < sizeBytes) {
          return false;
        }
        index += sizeBytes;
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void prefetchRegions(List<Region> regions) throws IOException {
    checkOpen();
  }

  @Override
  public boolean punchHoles(List<Region> regions) throws IOException {
    checkOpen();
    if (!disk.supportsHoles()) {
      return false;
    }
    for (Region region : regions) {
      if ((region.position() | region.sizeBytes()) % BLOCK_SIZE_BYTES != 0) {
        throw new AssertionError("hole=%s of path=%s is unaligned".formatted(region, path));
      }
      disk.beginModification(path);
      inode.punchHole(region.position(), region.position() + region.sizeBytes());
    }
    return true;
  }

  @Override
  public void write(ByteBuffer source, long position) throws IOException {
    checkTransfer(source, position);
    disk.beginModification(path);
    checkPartialBlock(position);
    checkPartialBlock(position + source.remaining());
    long growthBytes = position + source.remaining() - getSizeBytes();
    long excessBytes = growthBytes > 0 ? growthBytes - disk.getFreeBytes() : 0;
    if (excessBytes > 0) {
      int fittingBytes = (int) Math.max(0, source.remaining() - excessBytes);
      inode.writeBytes(source.slice(source.position(), fittingBytes & -BLOCK_SIZE_BYTES), position);
      throw new IOException("No space left on device");
    }
    disk.recordTransfer(source.remaining());
    inode.writeBytes(source, position);
    if (options.contains(Disk.OpenOption.SYNC_WRITES)) {
      sync();
    }
  }

  @Override
  public void sync() throws IOException {
    checkOpen();
    disk.syncFile(path, inode);
  }

  @Override
  public long getSizeBytes() throws IOException {
    checkOpen();
    return inode.getContents().getSizeBytes();
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    checkOpen();
    disk.beginModification(path);
    checkPartialBlock(sizeBytes);
    inode.truncate(sizeBytes);
  }

  @Override
  public void close() {
    closed = true;
  }

  /** The file system reads a block before it changes a part of it. */
  private void checkPartialBlock(long boundaryPosition) throws IOException {
    if (boundaryPosition % BLOCK_SIZE_BYTES != 0) {
      checkReadable(boundaryPosition, boundaryPosition + 1);
    }
  }

  private void checkReadable(long startPosition, long endPosition) throws IOException {
    if (inode.getContents().hasUnreadableBlock(startPosition, endPosition)) {
      disk.recordBadSectorRead();
      throw new IOException(path + ": Input/output error");
    }
  }

  private void checkOpen() throws ClosedChannelException {
    if (closed) {
      throw new ClosedChannelException();
    }
  }

  private void checkTransfer(ByteBuffer buffer, long position) throws ClosedChannelException {
    checkOpen();
    if (position < 0) {
      throw new IllegalArgumentException("position=" + position + " must not be negative");
    }
    // The JDK copies a heap buffer through an aligned one, so only a direct one has an address.
    // This is not an IOException, which the caller would tolerate as a disk fault.
    if (options.contains(Disk.OpenOption.DIRECT)
        && (position % BLOCK_SIZE_BYTES != 0
            || buffer.remaining() % BLOCK_SIZE_BYTES != 0
            || (buffer.isDirect()
                && buffer.alignmentOffset(buffer.position(), BLOCK_SIZE_BYTES) != 0))) {
      throw new AssertionError(
          "direct I/O on path=%s: position=%d, length=%d or the buffer address is unaligned"
              .formatted(path, position, buffer.remaining()));
    }
  }
}
