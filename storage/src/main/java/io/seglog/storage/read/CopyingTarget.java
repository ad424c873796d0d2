package io.seglog.storage.read;

import io.seglog.storage.context.AlignedBuffer;
import java.nio.ByteBuffer;

/** Reads every region into the same memory, and copies the payloads to one buffer. */
public final class CopyingTarget implements ChunkTarget {
  private final ByteBuffer payloads;
  private final AlignedBuffer regionBuffer;
  private final int maxRegionBytes;
  private ByteBuffer region = ByteBuffer.allocate(0);

  public CopyingTarget(ByteBuffer payloads, AlignedBuffer regionBuffer, int maxRegionBytes) {
    this.payloads = payloads;
    this.regionBuffer = regionBuffer;
    this.maxRegionBytes = maxRegionBytes;
  }

  @Override
  public int getMaxRegionBytes() {
    return maxRegionBytes;
  }

  @Override
  public ByteBuffer reserveRegion(int sizeBytes) {
    region = regionBuffer.reserveBytes(sizeBytes).limit(sizeBytes);
    return region;
  }

  @Override
  public void acceptChunk(int regionIndex, int payloadBytes, int destinationIndex) {
    payloads.put(destinationIndex, region, regionIndex, payloadBytes);
  }
}
