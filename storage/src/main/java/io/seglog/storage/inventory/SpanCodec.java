package io.seglog.storage.inventory;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.seglog.protocol.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes spans in about 12 bytes each, for the heap and the catalog. Each field is a zigzag
 * varint, and most are differences from the previous span. Encoded lists can be concatenated.
 */
final class SpanCodec {
  static final byte[] EMPTY = new byte[0];

  private static final int FIELD_COUNT = 6;
  private static final int MAX_VARINT_BYTES = 10;

  private SpanCodec() {}

  /** Returns the concatenation of {@code prefix} and the encoding of {@code spans}. */
  static byte[] appendSpans(byte[] prefix, List<Span> spans) {
    int maxBytes = (1 + FIELD_COUNT * spans.size()) * MAX_VARINT_BYTES;
    byte[] bytes = Arrays.copyOf(prefix, prefix.length + maxBytes);
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, prefix.length, maxBytes);
    try {
      output.writeSInt64NoTag(spans.size());
      var previous = new Span(0, 0);
      for (Span span : spans) {
        output.writeSInt64NoTag(span.baseOffset - previous.endOffset);
        output.writeSInt64NoTag(span.firstLogNumber - previous.lastLogNumber);
        output.writeSInt64NoTag(span.endOffset - span.baseOffset);
        output.writeSInt64NoTag(span.lastLogNumber - span.firstLogNumber);
        output.writeSInt64NoTag(span.maxTimestamp - previous.maxTimestamp);
        output.writeSInt64NoTag(span.sizeBytes);
        previous = span;
      }
    } catch (IOException e) {
      throw new AssertionError("maxBytes=" + maxBytes + " is too small", e);
    }
    return Arrays.copyOf(bytes, prefix.length + output.getTotalBytesWritten());
  }

  /** Returns a new, modifiable list. */
  static List<Span> decodeSpans(byte[] bytes) {
    List<Span> spans = new ArrayList<>();
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    try {
      while (!input.isAtEnd()) {
        var previous = new Span(0, 0);
        for (long remainingCount = input.readSInt64(); remainingCount > 0; remainingCount--) {
          var span =
              new Span(
                  previous.endOffset + input.readSInt64(),
                  previous.lastLogNumber + input.readSInt64());
          span.endOffset += input.readSInt64();
          span.lastLogNumber += input.readSInt64();
          span.maxTimestamp = previous.maxTimestamp + input.readSInt64();
          span.sizeBytes = (int) input.readSInt64();
          spans.add(span);
          previous = span;
        }
      }
    } catch (IOException e) {
      throw new MalformedDataException("the spans of a replica are invalid: " + e.getMessage());
    }
    return spans;
  }
}
