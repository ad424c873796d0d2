package io.seglog.storage.log;

import java.nio.ByteBuffer;

/** Memory that holds batches until a frame is written. The batches of a segment form a sequence. */
public interface BatchSource {
  /** Copies {@code sizeBytes} of one segment's batches, starting at {@code address}. */
  void copyBatches(long address, int sizeBytes, ByteBuffer destination, int destinationIndex);
}
