package io.seglog.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;

/**
 * The layout of a native frame after the transport's length prefix. All integers are big-endian.
 *
 * <pre>
 * u8 version | u8 kind | u16 type | i32 callId | payload
 * </pre>
 *
 * The payload of a request, response or failure is a length-prefixed protobuf message, followed by
 * an optional attachment of raw bytes. Each type of one-way message defines its own payload.
 */
public final class Frames {
  public static final int VERSION = 1;
  public static final int HEADER_SIZE_BYTES = 8;

  /** Limit on a frame of either protocol, without its length prefix. */
  public static final int MAX_SIZE_BYTES = 16 << 20;

  public static final int KIND_ONE_WAY = 0;
  public static final int KIND_REQUEST = 1;
  public static final int KIND_RESPONSE = 2;

  /** Fails one call or, with {@link #NO_CALL_ID}, the connection. */
  public static final int KIND_FAILURE = 3;

  public static final int NO_CALL_ID = 0;

  /** A decoded header. {@code typeCode} may be unknown to this version. */
  public record Header(int kind, int typeCode, int callId) {}

  private Frames() {}

  public static void writeHeader(ByteBuf frame, int kind, int typeCode, int callId) {
    frame.writeByte(VERSION).writeByte(kind).writeShort(typeCode).writeInt(callId);
  }

  public static Header readHeader(ByteBuf frame) {
    requireReadable(frame, HEADER_SIZE_BYTES, "frame header");
    int version = frame.readUnsignedByte();
    if (version != VERSION) {
      throw new MalformedDataException(
          "frame version=%d is not supported; expected %d".formatted(version, VERSION));
    }
    return new Header(frame.readUnsignedByte(), frame.readUnsignedShort(), frame.readInt());
  }

  /** Writes {@code message} with a length prefix. */
  public static void writeMessage(ByteBuf frame, MessageLite message) {
    frame.writeInt(message.getSerializedSize()).writeBytes(message.toByteArray());
  }

  /** Reads a length-prefixed message. The result does not refer to {@code frame}. */
  public static <M> M readMessage(ByteBuf frame, Parser<M> parser) {
    try {
      return parser.parseFrom(ByteBufUtil.getBytes(sliceMessage(frame)));
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("message is not valid protobuf: " + e.getMessage(), e);
    }
  }

  /** Returns the bytes of a length-prefixed message, and skips them. */
  public static ByteBuf sliceMessage(ByteBuf frame) {
    requireReadable(frame, Integer.BYTES, "message length");
    int sizeBytes = frame.readInt();
    requireReadable(frame, sizeBytes, "message");
    return frame.readSlice(sizeBytes);
  }

  /** Wraps {@code batch} around the next batch and skips it. Checks only the batch's size. */
  public static void readBatch(ByteBuf frame, BatchView batch) {
    requireReadable(frame, BatchView.HEADER_SIZE_BYTES, "batch header");
    batch.wrapBuffer(frame, frame.readerIndex());
    int recordBytes = batch.getSizeBytes() - BatchView.HEADER_SIZE_BYTES;
    requireReadable(frame.skipBytes(BatchView.HEADER_SIZE_BYTES), recordBytes, "batch body");
    frame.skipBytes(recordBytes);
  }

  /** Returns the offset after the last of {@code batches}, or {@code offset} if there is none. */
  public static long findEndOffset(ByteBuf batches, long offset) {
    var batch = new BatchView();
    long endOffset = offset;
    for (ByteBuf remaining = batches.slice(); remaining.isReadable(); ) {
      readBatch(remaining, batch);
      endOffset = batch.getEndOffset();
    }
    return endOffset;
  }

  /** As {@link #readBatch}, but also verifies the checksum. */
  public static void readVerifiedBatch(ByteBuf frame, BatchView batch) {
    readBatch(frame, batch);
    if (!batch.hasValidChecksum()) {
      throw new MalformedDataException(
          "batch with baseOffset=%d and sizeBytes=%d fails its checksum"
              .formatted(batch.getBaseOffset(), batch.getSizeBytes()));
    }
  }

  /** Throws {@link MalformedDataException} unless {@code sizeBytes} bytes are readable. */
  public static void requireReadable(ByteBuf buffer, int sizeBytes, String fieldName) {
    if (sizeBytes < 0 || sizeBytes > buffer.readableBytes()) {
      throw new MalformedDataException(
          "%s has sizeBytes=%d, outside [0, %d]"
              .formatted(fieldName, sizeBytes, buffer.readableBytes()));
    }
  }
}
