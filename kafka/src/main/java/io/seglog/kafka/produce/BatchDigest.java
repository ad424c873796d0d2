package io.seglog.kafka.produce;

import com.google.protobuf.ByteString;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Identifies the keys, values and headers of a batch. It omits the timestamps, because KafkaJS
 * assigns new ones to each attempt.
 */
record BatchDigest(int recordCount, ByteString sha256) {
  static BatchDigest computeDigest(BatchView batch) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM provides SHA-256", e);
    }
    ByteBuffer keySize = ByteBuffer.allocate(Integer.BYTES);
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      while (cursor.nextRecord()) {
        // The content starts after the key's length, and includes the lengths of its other fields.
        digest.update(keySize.putInt(0, cursor.getKeySizeBytes()).array());
        digest.update(RetainedBatchComparison.sliceContent(cursor).nioBuffer());
      }
    }
    return new BatchDigest(batch.getRecordCount(), ByteString.copyFrom(digest.digest()));
  }
}
