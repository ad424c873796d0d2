package io.seglog.storage.read;

import io.netty.buffer.ByteBuf;
import io.seglog.runtime.network.SharedBuffer;
import io.seglog.storage.context.ReadBufferPool;
import io.seglog.storage.format.Frame;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Reads each region into the memory that is sent, and keeps the payloads as slices of it. */
final class SlicingTarget implements ChunkTarget, AutoCloseable {
  private final ReadBufferPool pool;
  private final int maxRegionBytes;
  private final int expectedBytes;
  private final NavigableMap<Integer, ByteBuf> payloadsByIndex = new TreeMap<>();
  private ByteBuf memory;
  private int regionStartIndex;
  private int regionEndIndex;

  /** Takes ownership of {@code memory}, which is from {@code pool}. */
  SlicingTarget(ReadBufferPool pool, ByteBuf memory, int maxRegionBytes, int expectedBytes) {
    this.pool = pool;
    this.memory = memory;
    this.maxRegionBytes = maxRegionBytes;
    this.expectedBytes = expectedBytes;
  }

  @Override
  public int getMaxRegionBytes() {
    return maxRegionBytes;
  }

  @Override
  public ByteBuffer reserveRegion(int sizeBytes) {
    regionStartIndex = Frame.alignToBlock(regionEndIndex);
    if (sizeBytes > memory.capacity() - regionStartIndex) {
      ByteBuf nextMemory = allocateMemory(sizeBytes);
      memory.release();
      memory = nextMemory;
      regionStartIndex = 0;
    }
    regionEndIndex = regionStartIndex + sizeBytes;
    return memory.nioBuffer(regionStartIndex, sizeBytes).slice();
  }

  @Override
  public void acceptChunk(int regionIndex, int payloadBytes, int destinationIndex) {
    payloadsByIndex.put(
        destinationIndex, memory.retainedSlice(regionStartIndex + regionIndex, payloadBytes));
  }

  /** Appends the payloads before {@code endIndex}, which are all intact, to {@code destination}. */
  void addPayloads(SharedBuffer destination, int endIndex) {
    payloadsByIndex
        .headMap(endIndex)
        .values()
        .forEach(slice -> destination.addPart(slice.retain()));
  }

  @Override
  public void close() {
    payloadsByIndex.values().forEach(ByteBuf::release);
    memory.release();
  }

  private ByteBuf allocateMemory(int regionBytes) {
    ByteBuf pooled =
        regionBytes <= pool.getBufferBytes() ? pool.tryAcquireBuffer(expectedBytes) : null;
    return pooled != null ? pooled : pool.allocateAlignedBuffer(regionBytes);
  }
}
