package io.seglog.runtime.system;

import static io.seglog.runtime.network.Connection.LENGTH_PREFIX_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.seglog.protocol.MalformedDataException;
import io.seglog.runtime.network.ConnectionHandler;
import java.util.ArrayDeque;

/**
 * Splits received bytes into frames on demand, so that delivery can pause or move to another loop
 * between any two frames. A frame is copied only if it spans reads, and then exactly once.
 */
final class FrameAssembler {
  private static final int UNKNOWN_SIZE = -1;

  private final ArrayDeque<ByteBuf> chunks = new ArrayDeque<>(2);
  private int bufferedBytes;

  private int frameSizeBytes = UNKNOWN_SIZE;

  /** Takes ownership of {@code chunk}. */
  void addChunk(ByteBuf chunk) {
    bufferedBytes += chunk.readableBytes();
    ByteBuf lastChunk = chunks.peekLast();
    // Otherwise a peer that sends one byte at a time would pin one receive buffer per byte.
    if (lastChunk != null && lastChunk.writableBytes() >= chunk.readableBytes()) {
      lastChunk.writeBytes(chunk);
      chunk.release();
    } else {
      chunks.add(chunk);
    }
  }

  /** Passes the next frame to {@code handler}. Returns false if none is complete and admitted. */
  boolean deliverFrame(int maxFrameBytes, ConnectionHandler handler) {
    if (frameSizeBytes == UNKNOWN_SIZE) {
      if (bufferedBytes < LENGTH_PREFIX_BYTES) {
        return false;
      }
      ByteBuf prefix = removeBytes(LENGTH_PREFIX_BYTES);
      frameSizeBytes = prefix.readInt();
      prefix.release();
      if (frameSizeBytes < 1 || frameSizeBytes > maxFrameBytes) {
        throw new MalformedDataException(
            "frame sizeBytes=%d is outside [1, %d]".formatted(frameSizeBytes, maxFrameBytes));
      }
    }
    if (!handler.admitFrame(frameSizeBytes) || bufferedBytes < frameSizeBytes) {
      return false;
    }
    int sizeBytes = frameSizeBytes;
    frameSizeBytes = UNKNOWN_SIZE;
    if (chunks.getFirst().readableBytes() >= sizeBytes) {
      deliverInPlace(sizeBytes, handler);
    } else {
      ByteBuf frame = removeBytes(sizeBytes);
      try {
        handler.onFrame(frame);
      } finally {
        frame.release();
      }
    }
    return true;
  }

  int getBufferedBytes() {
    return bufferedBytes;
  }

  /** Returns the buffered bytes, and the consumed part of the receive buffer that they retain. */
  int getRetainedBytes() {
    ByteBuf firstChunk = chunks.peekFirst();
    return firstChunk == null
        ? 0
        : bufferedBytes + firstChunk.capacity() - firstChunk.readableBytes();
  }

  void discardChunks() {
    chunks.forEach(ByteBuf::release);
    chunks.clear();
    bufferedBytes = 0;
  }

  /** Narrows the chunk to the frame. A slice would allocate for the checksum of each batch. */
  private void deliverInPlace(int sizeBytes, ConnectionHandler handler) {
    // The handler may close the connection, which discards the chunk.
    ByteBuf chunk = chunks.getFirst().retain();
    int frameEndIndex = chunk.readerIndex() + sizeBytes;
    int chunkEndIndex = chunk.writerIndex();
    bufferedBytes -= sizeBytes;
    try {
      handler.onFrame(chunk.writerIndex(frameEndIndex));
    } finally {
      chunk.setIndex(frameEndIndex, chunkEndIndex).release();
      if (!chunks.isEmpty()) {
        releaseConsumedChunk();
      }
    }
  }

  private ByteBuf removeBytes(int sizeBytes) {
    bufferedBytes -= sizeBytes;
    if (chunks.getFirst().readableBytes() >= sizeBytes) {
      ByteBuf slice = chunks.getFirst().readRetainedSlice(sizeBytes);
      releaseConsumedChunk();
      return slice;
    }
    ByteBuf copy = ByteBufAllocator.DEFAULT.directBuffer(sizeBytes, sizeBytes);
    while (copy.isWritable()) {
      ByteBuf chunk = chunks.getFirst();
      copy.writeBytes(chunk, Math.min(chunk.readableBytes(), copy.writableBytes()));
      releaseConsumedChunk();
    }
    return copy;
  }

  private void releaseConsumedChunk() {
    if (!chunks.getFirst().isReadable()) {
      chunks.removeFirst().release();
    }
  }
}
