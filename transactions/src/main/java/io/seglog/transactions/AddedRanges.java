package io.seglog.transactions;

import com.google.protobuf.ByteString;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.TransactionalIdRecord;
import java.util.BitSet;
import java.util.Map;

/** The ranges that a version 1 transaction has added, as its id's register stores them. */
final class AddedRanges {
  /** Half of a register's value. The limits on aborts and groups bound the other half. */
  static final int MAX_SIZE_BYTES = 32 << 10;

  /** Covers the hash, the tags and the lengths. */
  private static final int BYTES_PER_TOPIC = 13;

  /** A list of release 0.4 with this many hashes includes every range. */
  private static final int FULL_HASH_COUNT = 1024;

  private AddedRanges() {}

  static boolean containsRange(TransactionalIdRecord record, String topicName, int rangeIndex) {
    ByteString bitmap =
        record.getRangeBitmapsByTopicHashOrDefault(
            TopicNames.hashName(topicName), ByteString.EMPTY);
    int byteIndex = rangeIndex / Byte.SIZE;
    return (byteIndex < bitmap.size()
            && (bitmap.byteAt(byteIndex) >> (rangeIndex % Byte.SIZE) & 1) != 0)
        || record.getRangeHashesCount() == FULL_HASH_COUNT
        || record
            .getRangeHashesList()
            .contains(TransactionNumbers.computeRangeHash(topicName, rangeIndex));
  }

  /** Returns whether the ranges of {@code next} then take at most {@link #MAX_SIZE_BYTES}. */
  static boolean addRanges(TransactionalIdRecord.Builder next, Map<String, BitSet> indexesByTopic) {
    indexesByTopic.forEach((topicName, indexes) -> {
      int hash = TopicNames.hashName(topicName);
      BitSet union =
          BitSet.valueOf(
              next.getRangeBitmapsByTopicHashOrDefault(hash, ByteString.EMPTY)
                  .asReadOnlyByteBuffer());
      union.or(indexes);
      next.putRangeBitmapsByTopicHash(hash, ByteString.copyFrom(union.toByteArray()));
    });
    return next.getRangeBitmapsByTopicHashMap().values().stream()
            .mapToLong(bitmap -> BYTES_PER_TOPIC + bitmap.size())
            .sum()
        <= MAX_SIZE_BYTES;
  }

  static TransactionalIdRecord.Builder removeAllRanges(TransactionalIdRecord.Builder next) {
    return next.clearRangeBitmapsByTopicHash().clearRangeHashes();
  }
}
