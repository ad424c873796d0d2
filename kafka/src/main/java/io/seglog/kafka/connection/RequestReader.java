package io.seglog.kafka.connection;

import io.seglog.protocol.MalformedDataException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Limits the heap of a decoded request, in which two bytes can become an object. Every array
 * element has an integer or a length, so counting those reads bounds the objects.
 */
final class RequestReader extends ByteBufferAccessor {
  private static final int HEAP_BYTES_PER_FIELD = 48;

  private final long maxHeapBytes;
  private long heapBytes;

  RequestReader(ByteBuffer buffer, long maxHeapBytes) {
    super(buffer);
    this.maxHeapBytes = Math.min(maxHeapBytes, Integer.MAX_VALUE / 2);
  }

  /** Returns an estimate of the heap that the decoded fields occupy. */
  int getHeapBytes() {
    return (int) heapBytes;
  }

  @Override
  public short readShort() {
    reserveHeap(HEAP_BYTES_PER_FIELD);
    return super.readShort();
  }

  @Override
  public int readInt() {
    reserveHeap(HEAP_BYTES_PER_FIELD);
    return super.readInt();
  }

  @Override
  public int readUnsignedVarint() {
    reserveHeap(HEAP_BYTES_PER_FIELD);
    return super.readUnsignedVarint();
  }

  @Override
  public byte[] readArray(int sizeBytes) {
    reserveHeap(sizeBytes);
    return super.readArray(sizeBytes);
  }

  private void reserveHeap(int sizeBytes) {
    heapBytes += sizeBytes;
    if (heapBytes > maxHeapBytes) {
      throw new MalformedDataException(
          "its decoded size exceeds " + KafkaSettings.MEMORY_BYTES.key() + "=" + maxHeapBytes);
    }
  }
}
