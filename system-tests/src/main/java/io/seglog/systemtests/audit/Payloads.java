package io.seglog.systemtests.audit;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.Hashes;
import io.seglog.systemtests.driver.Driver.Delivery;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Record timestamps, keys and values, which derive from the record id. */
final class Payloads {
  /** The id of a value that no writer can have sent. */
  static final long CORRUPT_ID = -1;

  private static final int MAX_BYTES = 200;
  private static final int IDS_PER_TIMESTAMP = 64;

  /** A compacted range has this many keys in use, and retires one per {@link #IDS_PER_KEY}. */
  private static final int LIVE_KEY_COUNT = 50;

  private static final int IDS_PER_KEY = 2000;
  private static final int IDS_PER_TOMBSTONE = 5;

  private Payloads() {}

  static boolean isCompacted(TopicRange range) {
    return range.topic().equals(CompactionWorkload.TOPIC);
  }

  /** Returns the key of a record in a compacted range. */
  static long getKey(long recordId) {
    return recordId / IDS_PER_KEY + Math.floorMod(Hashes.mixBits(recordId), LIVE_KEY_COUNT);
  }

  /** Returns whether a record in a compacted range has no value. */
  static boolean isTombstone(long recordId) {
    return Hashes.mixBits(~recordId) % IDS_PER_TOMBSTONE == 0;
  }

  static byte @Nullable [] encodeKey(TopicRange range, long recordId) {
    return isCompacted(range)
        ? ByteBuffer.allocate(Long.BYTES).putLong(getKey(recordId)).array()
        : null;
  }

  static byte @Nullable [] encodeValue(TopicRange range, long recordId) {
    return isCompacted(range) && isTombstone(recordId) ? null : encodeId(recordId);
  }

  static long decodeId(Delivery record) {
    long recordId = isCompacted(record.range()) ? record.timestamp() : readId(record.value());
    return record.timestamp() == getTimestamp(record.range(), recordId)
            && Arrays.equals(record.value(), encodeValue(record.range(), recordId))
        ? recordId
        : CORRUPT_ID;
  }

  /**
   * Ids are the ticks of sends, so timestamps repeat, and decrease after a delayed append. Ranges
   * with an even index get event times instead, which lie anywhere in the past. In a compacted
   * range the timestamp is the id, because a tombstone has no value to hold it.
   */
  static long getTimestamp(TopicRange range, long recordId) {
    if (isCompacted(range)) {
      return recordId;
    }
    long sendTimestamp = recordId / IDS_PER_TIMESTAMP;
    return range.index() % 2 == 0
        ? Math.floorMod(Hashes.mixBits(recordId), Math.max(sendTimestamp, 0) + 1)
        : sendTimestamp;
  }

  static byte[] encodeId(long recordId) {
    var random = new SplittableRandom(recordId);
    var value = new byte[random.nextInt(2 * Long.BYTES, MAX_BYTES)];
    random.nextBytes(value);
    ByteBuffer.wrap(value).putLong(recordId);
    return value;
  }

  private static long readId(byte @Nullable [] value) {
    return value == null || value.length < Long.BYTES
        ? CORRUPT_ID
        : ByteBuffer.wrap(value).getLong();
  }
}
