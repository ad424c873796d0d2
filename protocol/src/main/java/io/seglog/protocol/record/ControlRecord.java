package io.seglog.protocol.record;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The one record of a control batch, which ends a transaction in a range.
 *
 * <pre>
 * key:   i16 version = 0 | i16 type
 * value: i16 version = 0 | i32 coordinatorEpoch = 0 | i64 number
 * </pre>
 *
 * <p>The key and the start of the value are those of Kafka's markers. librdkafka fails on a key of
 * another size, and every client skips an unknown type.
 */
public record ControlRecord(Type type, long number) {
  /** What the record does to its transaction. */
  public enum Type {
    ABORT(0),
    COMMIT(1),
    /** Never stored. It replaces an aborted batch for a {@code read_committed} reader. */
    PLACEHOLDER(0x5347);

    private final int code;

    Type(int code) {
      this.code = code;
    }
  }

  private static final int NUMBER_INDEX = Short.BYTES + Integer.BYTES;

  /** Parses a batch that {@link BatchView#isControl}. */
  public static ControlRecord parseBatch(BatchView batch) {
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      if (cursor.nextRecord()
          && cursor.getKeySizeBytes() == Integer.BYTES
          && cursor.getValueSizeBytes() >= NUMBER_INDEX + Long.BYTES) {
        ByteBuf buffer = cursor.getBuffer();
        for (Type type : Type.values()) {
          if (type.code == buffer.getInt(cursor.getKeyIndex())) {
            return new ControlRecord(type, buffer.getLong(cursor.getValueIndex() + NUMBER_INDEX));
          }
        }
      }
    }
    throw new MalformedDataException(
        "control batch at baseOffset=" + batch.getBaseOffset() + " has an unknown record");
  }

  /** Returns a batch without an offset, in a heap buffer. */
  public BatchView createBatch(long producerId, short producerEpoch, long timestamp) {
    byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(type.code).array();
    byte[] value =
        ByteBuffer.allocate(NUMBER_INDEX + Long.BYTES).putLong(NUMBER_INDEX, number).array();
    var builder =
        new BatchBuilder(BatchBuilder.MAX_RECORD_PREFIX_BYTES + key.length + value.length);
    builder.appendRecord(timestamp, key, value, List.of());
    var batch = new BatchView();
    batch.wrapBuffer(builder.buildBatch(producerId, producerEpoch, /* baseSequence= */ -1), 0);
    batch.addAttributes(BatchView.TRANSACTIONAL_FLAG | BatchView.CONTROL_FLAG);
    return batch;
  }
}
