package io.seglog.systemtests.audit;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.Hashes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Record timestamps and values, which derive from the record id. */
final class Payloads {
  /** The id of a value that no writer can have sent. */
  static final long CORRUPT_ID = -1;

  private static final int MAX_BYTES = 200;
  private static final int IDS_PER_TIMESTAMP = 64;

  private Payloads() {}

  /**
   * Ids are the ticks of sends, so timestamps repeat, and decrease after a delayed append. Ranges
   * with an even index get event times instead, which lie anywhere in the past.
   */
  static long getTimestamp(TopicRange range, long recordId) {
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

  static long decodeId(byte @Nullable [] value) {
    if (value == null || value.length < Long.BYTES) {
      return CORRUPT_ID;
    }
    long recordId = ByteBuffer.wrap(value).getLong();
    return Arrays.equals(value, encodeId(recordId)) ? recordId : CORRUPT_ID;
  }
}
