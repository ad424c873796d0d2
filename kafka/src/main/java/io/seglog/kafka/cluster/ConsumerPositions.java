package io.seglog.kafka.cluster;

import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.LruCache;
import org.jspecify.annotations.Nullable;

/**
 * What the connections of one loop have read, beyond the partitions' time in a fetch session.
 * Clients omit a partition from their requests while it is paused or has buffered records.
 */
public final class ConsumerPositions {
  private static final int BYTES_PER_ENTRY = 256;

  /**
   * The last read of a partition. Its client is between {@code fetchOffset} and {@code nextOffset}.
   *
   * @param hasRecords whether the connection was sent records since its last seek
   */
  public record Position(TopicId topicId, long fetchOffset, long nextOffset, boolean hasRecords) {}

  /** Stands for a connection without retaining it. */
  private record ConnectionNumber(long value) {}

  /** Comparable for the same reason as {@link TopicSelector}. */
  private record PartitionKey(long connectionNumber, TopicSelector topic, int index)
      implements Comparable<PartitionKey> {
    @Override
    public int compareTo(PartitionKey other) {
      int order = Long.compare(connectionNumber, other.connectionNumber);
      order = order != 0 ? order : Integer.compare(index, other.index);
      return order != 0 ? order : topic.compareTo(other.topic);
    }
  }

  private record RangeKey(long connectionNumber, RangeId rangeId) {}

  private final LruCache<PartitionKey, Position> positionsByKey;
  private final LruCache<RangeKey, Boolean> validatedRanges;
  private final LruCache<RangeKey, Long> foundOffsets;
  private long connectionCount;

  ConsumerPositions(Environment environment, long maxBytes) {
    positionsByKey = new LruCache<>(environment, maxBytes / 2, _ -> BYTES_PER_ENTRY);
    validatedRanges = new LruCache<>(environment, maxBytes / 4, _ -> BYTES_PER_ENTRY);
    foundOffsets = new LruCache<>(environment, maxBytes / 4, _ -> BYTES_PER_ENTRY);
  }

  public void storePosition(
      KafkaConnection connection, TopicSelector topic, int index, Position position) {
    positionsByKey.putValue(new PartitionKey(getNumber(connection), topic, index), position);
  }

  public @Nullable Position takePosition(
      KafkaConnection connection, TopicSelector topic, int index) {
    var key = new PartitionKey(getNumber(connection), topic, index);
    Position position = positionsByKey.findValue(key);
    positionsByKey.removeValue(key);
    return position;
  }

  /** Records that the client has checked its position in a range by OffsetForLeaderEpoch. */
  public void markValidated(KafkaConnection connection, RangeId rangeId) {
    validatedRanges.putValue(new RangeKey(getNumber(connection), rangeId), true);
  }

  public boolean isValidated(KafkaConnection connection, RangeId rangeId) {
    return validatedRanges.findValue(new RangeKey(getNumber(connection), rangeId)) != null;
  }

  /** Records the result of the connection's last offset search in a range. */
  public void storeFoundOffset(KafkaConnection connection, RangeId rangeId, long offset) {
    foundOffsets.putValue(new RangeKey(getNumber(connection), rangeId), offset);
  }

  public boolean isFoundOffset(KafkaConnection connection, RangeId rangeId, long offset) {
    Long foundOffset = foundOffsets.findValue(new RangeKey(getNumber(connection), rangeId));
    return foundOffset != null && foundOffset == offset;
  }

  private long getNumber(KafkaConnection connection) {
    return connection
        .getState(ConnectionNumber.class, _ -> new ConnectionNumber(connectionCount++))
        .value();
  }
}
