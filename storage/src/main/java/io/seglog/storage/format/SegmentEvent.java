package io.seglog.storage.format;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;

/**
 * A logged change of the inventory.
 *
 * @param segmentNumber identifies one local replica, and is never reused in a store
 * @param offset the base offset of a creation, the end offset of a seal, and otherwise 0
 */
public record SegmentEvent(Type type, long segmentNumber, SegmentId segmentId, long offset) {
  public static final int SIZE_BYTES = 41;

  /** The kind of change, with its code on disk. */
  public enum Type {
    CREATE(1),
    CREATE_REPLACEMENT(2),
    PUBLISH(3),
    SEAL(4),
    MARK_DAMAGED(5),
    DELETE(6);

    private final int code;

    Type(int code) {
      this.code = code;
    }

    private static Type fromCode(int code) {
      for (Type type : values()) {
        if (type.code == code) {
          return type;
        }
      }
      throw new MalformedDataException("segment event type=" + code + " is unknown");
    }
  }

  static SegmentEvent readFrom(ByteBuf buffer) {
    return new SegmentEvent(
        Type.fromCode(buffer.readByte()),
        buffer.readLong(),
        new SegmentId(RangeId.readFrom(buffer), buffer.readInt()),
        buffer.readLong());
  }

  void writeTo(ByteBuf buffer) {
    buffer.writeByte(type.code).writeLong(segmentNumber);
    segmentId.rangeId().writeTo(buffer);
    buffer.writeInt(segmentId.epoch()).writeLong(offset);
  }
}
