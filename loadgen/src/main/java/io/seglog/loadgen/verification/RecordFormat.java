package io.seglog.loadgen.verification;

import io.seglog.protocol.Hashes;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The header at the start of each generated value. The checksum covers the rest of the value, the
 * key and the slot, so it also detects a record in another range. A buffer holds a value from its
 * position to its limit.
 */
public final class RecordFormat {
  public static final int HEADER_SIZE_BYTES = 24;
  private static final int PRODUCER_INDEX = 4;
  private static final int SEQUENCE_INDEX = 8;
  private static final int INTENDED_TIME_INDEX = 16;

  private RecordFormat() {}

  public static void writeHeader(
      byte[] value, long key, int slot, int producerIndex, long sequence, long intendedNanos) {
    ByteBuffer buffer = ByteBuffer.wrap(value);
    buffer.putInt(PRODUCER_INDEX, producerIndex);
    buffer.putLong(SEQUENCE_INDEX, sequence);
    buffer.putLong(INTENDED_TIME_INDEX, intendedNanos);
    buffer.putInt(0, computeChecksum(buffer, key, slot));
  }

  /** Returns the {@link System#nanoTime} at which the record should have been sent. */
  public static long getIntendedNanos(ByteBuffer value) {
    return value.getLong(value.position() + INTENDED_TIME_INDEX);
  }

  static boolean isIntact(ByteBuffer value, long key, int slot) {
    return value.remaining() >= HEADER_SIZE_BYTES
        && value.getInt(value.position()) == computeChecksum(value, key, slot);
  }

  static int getProducerIndex(ByteBuffer value) {
    return value.getInt(value.position() + PRODUCER_INDEX);
  }

  static long getSequence(ByteBuffer value) {
    return value.getLong(value.position() + SEQUENCE_INDEX);
  }

  private static int computeChecksum(ByteBuffer value, long key, int slot) {
    int startIndex = value.position();
    var checksum = new CRC32C();
    checksum.update(value.position(startIndex + Integer.BYTES));
    value.position(startIndex);
    return (int) (checksum.getValue() ^ Hashes.mixBits(Hashes.mixBits(key) + slot));
  }
}
