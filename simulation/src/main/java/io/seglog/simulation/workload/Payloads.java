package io.seglog.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.seglog.client.producer.ProducerRecord;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.protocol.record.RecordHeader;
import io.seglog.simulation.cluster.Sampler;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Record values that are a function of the record id, so a reader can verify every byte. */
public record Payloads(int minSizeBytes, int maxSizeBytes, int keyCount) {
  private static final String ID_HEADER = "id";

  /** Creates records without keys. */
  public Payloads(int maxSizeBytes) {
    this(maxSizeBytes, 0);
  }

  public Payloads(int maxSizeBytes, int keyCount) {
    this(Long.BYTES, maxSizeBytes, keyCount);
  }

  /** Returns a key index, of which the low ones are the most frequent. */
  public int getKey(long recordId) {
    return (int) new Sampler(new SplittableRandom(~recordId)).drawLogUniform(1, keyCount);
  }

  public boolean isTombstone(long recordId) {
    return keyCount > 0 && Math.floorMod(Hashes.mixBits(recordId + 1), 4) == 0;
  }

  /** A tombstone has no value, so it carries its id in a header. */
  public ProducerRecord createRecord(String topic, long recordId) {
    ProducerRecord record =
        isTombstone(recordId)
            ? ProducerRecord.of(topic, createKey(recordId), null)
                .withHeaders(
                    List.of(
                        new RecordHeader(
                            ID_HEADER, ByteBuffer.allocate(Long.BYTES).putLong(recordId).array())))
            : ProducerRecord.of(topic, createKey(recordId), createValue(recordId));
    return record.withTimestamp(getTimestamp(recordId));
  }

  /** Returns a timestamp that grows with the sequence in the low bits, but not monotonically. */
  public static long getTimestamp(long recordId) {
    return 10L * (int) recordId + Math.floorMod(Hashes.mixBits(recordId), 200);
  }

  public byte[] createValue(long recordId) {
    var random = new SplittableRandom(recordId);
    var value = new byte[(int) new Sampler(random).drawLogUniform(minSizeBytes, maxSizeBytes)];
    if (random.nextBoolean()) {
      random.nextBytes(value);
    }
    return ByteBuffer.wrap(value).putLong(recordId).array();
  }

  /**
   * Returns the id of {@code record}, or 0 if its key, value or timestamp is not that of the id.
   */
  public long verifyRecord(RecordCursor record) {
    boolean isTombstone = record.getValueSizeBytes() < 0 && keyCount > 0;
    long recordId =
        isTombstone
            ? ByteBuffer.wrap(requireNonNull(record.copyHeaders().getFirst().value())).getLong()
            : verifyRecord(record.copyValue(), record.getTimestamp());
    return isTombstone == isTombstone(recordId)
            && record.getTimestamp() == getTimestamp(recordId)
            && Arrays.equals(record.copyKey(), createKey(recordId))
        ? recordId
        : 0;
  }

  /** Verifies the fields of a record that another client has decoded. */
  public long verifyRecord(byte @Nullable [] value, long timestamp) {
    long recordId =
        value == null || value.length < Long.BYTES ? 0 : ByteBuffer.wrap(value).getLong();
    return Arrays.equals(value, createValue(recordId)) && timestamp == getTimestamp(recordId)
        ? recordId
        : 0;
  }

  private byte @Nullable [] createKey(long recordId) {
    return keyCount == 0 ? null : String.valueOf(getKey(recordId)).getBytes(UTF_8);
  }
}
