package io.seglog.kafka.produce;

import com.google.protobuf.ByteString;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32C;

/**
 * Identifies the keys, values and headers of a batch.
 *
 * @param includesTimestamps false if the producer may be KafkaJS, which renews them for each
 *     attempt
 * @param recordHashSum a sum with one term for each record, for {@link SendDigests}
 */
record BatchDigest(
    int recordCount, ByteString sha256, long recordHashSum, boolean includesTimestamps) {
  static BatchDigest computeDigest(BatchView batch, boolean includesTimestamps) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM provides SHA-256", e);
    }
    ByteBuffer keySize = ByteBuffer.allocate(Integer.BYTES);
    ByteBuffer timestamp = ByteBuffer.allocate(Long.BYTES);
    var checksum = new CRC32C();
    long recordHashSum = 0;
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      while (cursor.nextRecord()) {
        if (includesTimestamps) {
          digest.update(timestamp.putLong(0, cursor.getCreateTimestamp()).array());
        }
        // The content starts after the key's length, and includes the lengths of its other fields.
        digest.update(keySize.putInt(0, cursor.getKeySizeBytes()).array());
        ByteBuffer content = RetainedBatchComparison.sliceContent(cursor).nioBuffer();
        long sizeBytes = content.remaining();
        checksum.reset();
        checksum.update(content.duplicate());
        recordHashSum += Hashes.mixBits(sizeBytes << Integer.SIZE | checksum.getValue());
        digest.update(content);
      }
    }
    return new BatchDigest(
        batch.getRecordCount(),
        ByteString.copyFrom(digest.digest()),
        recordHashSum,
        includesTimestamps);
  }
}
