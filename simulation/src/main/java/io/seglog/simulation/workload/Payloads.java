package io.seglog.simulation.workload;

import io.seglog.protocol.Hashes;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.simulation.cluster.Sampler;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Record values that are a function of the record id, so a reader can verify every byte. */
public record Payloads(int maxSizeBytes) {
  /** Returns a timestamp that grows with the sequence in the low bits, but not monotonically. */
  public static long getTimestamp(long recordId) {
    return 10L * (int) recordId + Math.floorMod(Hashes.mixBits(recordId), 200);
  }

  public byte[] createValue(long recordId) {
    var random = new SplittableRandom(recordId);
    var value = new byte[(int) new Sampler(random).drawLogUniform(Long.BYTES, maxSizeBytes)];
    if (random.nextBoolean()) {
      random.nextBytes(value);
    }
    return ByteBuffer.wrap(value).putLong(recordId).array();
  }

  /** Returns the id of {@code record}, or 0 if its value or timestamp is not that of the id. */
  public long verifyRecord(RecordCursor record) {
    return verifyRecord(record.copyValue(), record.getTimestamp());
  }

  /** Verifies the fields of a record that another client has decoded. */
  public long verifyRecord(byte @Nullable [] value, long timestamp) {
    long recordId =
        value == null || value.length < Long.BYTES ? 0 : ByteBuffer.wrap(value).getLong();
    return Arrays.equals(value, createValue(recordId)) && timestamp == getTimestamp(recordId)
        ? recordId
        : 0;
  }
}
