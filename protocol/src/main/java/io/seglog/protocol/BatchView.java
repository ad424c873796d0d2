package io.seglog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.zip.CRC32C;

/**
 * Reusable view of a Kafka record batch (magic 2), the unit of appends, storage and reads. Valid
 * until the wrapped buffer is reused. It never moves the buffer's reader or writer index.
 */
public final class BatchView {
  /** Bytes of the base offset and length fields, which the length field does not count. */
  public static final int PREFIX_SIZE_BYTES = 12;

  public static final int HEADER_SIZE_BYTES = 61;

  /** Upper limit of a topic's {@code max.message.bytes}. */
  public static final int MAX_SIZE_BYTES = 8 << 20;

  public static final byte MAGIC = 2;
  public static final long NO_PRODUCER_ID = -1;
  public static final int TRANSACTIONAL_FLAG = 0x10;
  public static final int CONTROL_FLAG = 0x20;

  static final int LENGTH_INDEX = 8;
  static final int LEADER_EPOCH_INDEX = 12;
  static final int MAGIC_INDEX = 16;
  static final int CHECKSUM_INDEX = 17;
  static final int ATTRIBUTES_INDEX = 21;
  static final int LAST_OFFSET_DELTA_INDEX = 23;
  static final int BASE_TIMESTAMP_INDEX = 27;
  static final int MAX_TIMESTAMP_INDEX = 35;
  static final int PRODUCER_ID_INDEX = 43;
  static final int PRODUCER_EPOCH_INDEX = 51;
  static final int BASE_SEQUENCE_INDEX = 53;
  static final int RECORD_COUNT_INDEX = 57;

  private static final int APPEND_TIME_FLAG = 0x08;

  private final CRC32C checksum = new CRC32C();
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private int startIndex;

  public void wrapBuffer(ByteBuf buffer, int startIndex) {
    this.buffer = buffer;
    this.startIndex = startIndex;
  }

  public ByteBuf getBuffer() {
    return buffer;
  }

  public int getStartIndex() {
    return startIndex;
  }

  /** Returns the size of the whole batch, header included. */
  public int getSizeBytes() {
    return PREFIX_SIZE_BYTES + buffer.getInt(startIndex + LENGTH_INDEX);
  }

  public void setSizeBytes(int sizeBytes) {
    buffer.setInt(startIndex + LENGTH_INDEX, sizeBytes - PREFIX_SIZE_BYTES);
  }

  public long getBaseOffset() {
    return buffer.getLong(startIndex);
  }

  /** Returns the base offset of the next batch. */
  public long getEndOffset() {
    return getBaseOffset() + getOffsetCount();
  }

  /** Returns how many offsets the batch spans. Only after compaction can it have fewer records. */
  public int getOffsetCount() {
    return getLastOffsetDelta() + 1;
  }

  /** Returns whether the maximum timestamp replaces those of the records. */
  public boolean hasAppendTime() {
    return (getAttributes() & APPEND_TIME_FLAG) != 0;
  }

  /** Gives every record the timestamp {@code timeMillis}, and updates the checksum. */
  public void setAppendTime(long timeMillis) {
    buffer.setShort(startIndex + ATTRIBUTES_INDEX, getAttributes() | APPEND_TIME_FLAG);
    setMaxTimestamp(timeMillis);
  }

  /** Sets the two fields that the leader assigns. The checksum does not cover them. */
  public void assignOffset(long baseOffset, int leaderEpoch) {
    buffer.setLong(startIndex, baseOffset).setInt(startIndex + LEADER_EPOCH_INDEX, leaderEpoch);
  }

  public int getLeaderEpoch() {
    return buffer.getInt(startIndex + LEADER_EPOCH_INDEX);
  }

  public byte getMagic() {
    return buffer.getByte(startIndex + MAGIC_INDEX);
  }

  public boolean isTransactional() {
    return (getAttributes() & TRANSACTIONAL_FLAG) != 0;
  }

  /**
   * Returns whether a broker wrote the batch, to end a transaction or to replace aborted records.
   */
  public boolean isControl() {
    return (getAttributes() & CONTROL_FLAG) != 0;
  }

  /** Sets {@code flags} in the attributes, and updates the checksum. */
  public void addAttributes(int flags) {
    buffer.setShort(startIndex + ATTRIBUTES_INDEX, getAttributes() | flags);
    updateChecksum();
  }

  public short getAttributes() {
    return buffer.getShort(startIndex + ATTRIBUTES_INDEX);
  }

  public long getBaseTimestamp() {
    return buffer.getLong(startIndex + BASE_TIMESTAMP_INDEX);
  }

  public long getMaxTimestamp() {
    return buffer.getLong(startIndex + MAX_TIMESTAMP_INDEX);
  }

  /** Sets the maximum timestamp and updates the checksum. */
  public void setMaxTimestamp(long maxTimestamp) {
    buffer.setLong(startIndex + MAX_TIMESTAMP_INDEX, maxTimestamp);
    updateChecksum();
  }

  public int getLastOffsetDelta() {
    return buffer.getInt(startIndex + LAST_OFFSET_DELTA_INDEX);
  }

  public long getProducerId() {
    return buffer.getLong(startIndex + PRODUCER_ID_INDEX);
  }

  public short getProducerEpoch() {
    return buffer.getShort(startIndex + PRODUCER_EPOCH_INDEX);
  }

  public int getBaseSequence() {
    return buffer.getInt(startIndex + BASE_SEQUENCE_INDEX);
  }

  /** Does not update the checksum. */
  public void setProducer(long producerId, short producerEpoch) {
    buffer
        .setLong(startIndex + PRODUCER_ID_INDEX, producerId)
        .setShort(startIndex + PRODUCER_EPOCH_INDEX, producerEpoch);
  }

  /** Makes the batch idempotent with producer epoch 0, and updates the checksum. */
  public void assignProducer(long producerId, int baseSequence) {
    buffer
        .setLong(startIndex + PRODUCER_ID_INDEX, producerId)
        .setShort(startIndex + PRODUCER_EPOCH_INDEX, 0)
        .setInt(startIndex + BASE_SEQUENCE_INDEX, baseSequence);
    updateChecksum();
  }

  public int getRecordCount() {
    return buffer.getInt(startIndex + RECORD_COUNT_INDEX);
  }

  public boolean hasValidChecksum() {
    return computeChecksum() == buffer.getInt(startIndex + CHECKSUM_INDEX);
  }

  public void updateChecksum() {
    buffer.setInt(startIndex + CHECKSUM_INDEX, computeChecksum());
  }

  /** Appends the batch at the writer index of {@code destination}. */
  public void copyBytesTo(ByteBuf destination) {
    destination.writeBytes(buffer, startIndex, getSizeBytes());
  }

  /** Returns a view of a copy on the heap, which needs no release. */
  public BatchView copyBatch() {
    var copy = new BatchView();
    copy.wrapBuffer(Unpooled.buffer(getSizeBytes()), 0);
    copyBytesTo(copy.getBuffer());
    return copy;
  }

  private int computeChecksum() {
    checksum.reset();
    checksum.update(
        buffer.internalNioBuffer(startIndex + ATTRIBUTES_INDEX, getSizeBytes() - ATTRIBUTES_INDEX));
    return (int) checksum.getValue();
  }
}
