package io.seglog.runtime.rpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import java.io.IOException;

/**
 * Estimates the heap of a protobuf message without decoding it. Two bytes can become an object, so
 * the encoded size is no useful bound.
 */
final class DecodedSize {
  /** A message or a string, with its list element and what a handler derives from it. */
  private static final int OBJECT_BYTES = 128;

  private static final int UNKNOWN_FIELD_BYTES = 256;

  /** One byte of a packed array can be an element, which a handler may box. */
  private static final int BYTES_PER_PACKED_BYTE = 32;

  private static final int MAX_DEPTH = 100;

  private DecodedSize() {}

  /** Examines the length-prefixed message at the reader index of {@code payload}. */
  static long estimateHeapBytes(ByteBuf payload, Descriptor type) {
    ByteBuf message = Frames.sliceMessage(payload.duplicate());
    try {
      return estimateFields(CodedInputStream.newInstance(message.nioBuffer()), type, 0)
          + 2L * message.readableBytes();
    } catch (IOException e) {
      throw new MalformedDataException("message is not valid protobuf: " + e.getMessage(), e);
    }
  }

  private static long estimateFields(CodedInputStream input, Descriptor type, int depth)
      throws IOException {
    if (depth > MAX_DEPTH) {
      throw new IOException("its depth exceeds " + MAX_DEPTH);
    }
    long heapBytes = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int wireType = WireFormat.getTagWireType(tag);
      boolean isExpected = field != null && wireType == field.getLiteType().getWireType();
      if (isExpected && field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        heapBytes += OBJECT_BYTES + estimateFields(input, field.getMessageType(), depth + 1);
        input.popLimit(outerLimit);
        continue;
      }
      int startIndex = input.getTotalBytesRead();
      if (!input.skipField(tag)) {
        throw new IOException("tag=" + tag + " ends no group");
      }
      long fieldBytes = (long) input.getTotalBytesRead() - startIndex;
      if (wireType == WireFormat.WIRETYPE_START_GROUP) {
        heapBytes += fieldBytes * UNKNOWN_FIELD_BYTES;
      } else if (field != null && field.isPackable()) {
        heapBytes += fieldBytes * BYTES_PER_PACKED_BYTE;
      } else if (!isExpected) {
        heapBytes += UNKNOWN_FIELD_BYTES;
      } else if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        heapBytes += OBJECT_BYTES;
      }
    }
    return heapBytes;
  }
}
