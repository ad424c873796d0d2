package io.seglog.protocol.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the key, value and headers of a record, which do not depend on its batch. The varints of
 * a batch are those of protobuf's {@code sint32}.
 */
public final class RecordContent {
  private static final int NULL_LENGTH = -1;

  private RecordContent() {}

  public static long computeSizeBytes(
      byte @Nullable [] key, byte @Nullable [] value, List<RecordHeader> headers) {
    long sizeBytes =
        computeFieldBytes(key)
            + computeFieldBytes(value)
            + CodedOutputStream.computeSInt32SizeNoTag(headers.size());
    for (RecordHeader header : headers) {
      sizeBytes +=
          computeFieldBytes(header.key().getBytes(UTF_8)) + computeFieldBytes(header.value());
    }
    return sizeBytes;
  }

  public static byte[] encodeContent(
      byte @Nullable [] key, byte @Nullable [] value, List<RecordHeader> headers) {
    var content = new byte[Math.toIntExact(computeSizeBytes(key, value, headers))];
    CodedOutputStream output = CodedOutputStream.newInstance(content);
    try {
      writeField(output, key);
      writeField(output, value);
      output.writeSInt32NoTag(headers.size());
      for (RecordHeader header : headers) {
        writeField(output, header.key().getBytes(UTF_8));
        writeField(output, header.value());
      }
    } catch (IOException e) {
      throw new AssertionError("record exceeds its computed sizeBytes=" + content.length, e);
    }
    return content;
  }

  private static long computeFieldBytes(byte @Nullable [] field) {
    return field == null
        ? CodedOutputStream.computeSInt32SizeNoTag(NULL_LENGTH)
        : CodedOutputStream.computeSInt32SizeNoTag(field.length) + (long) field.length;
  }

  private static void writeField(CodedOutputStream output, byte @Nullable [] field)
      throws IOException {
    output.writeSInt32NoTag(field == null ? NULL_LENGTH : field.length);
    if (field != null) {
      output.writeRawBytes(field);
    }
  }
}
