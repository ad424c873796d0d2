package io.seglog.cli.command;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits a stream at line feeds without decoding it, in bounded memory. */
final class LineReader {
  private static final int INITIAL_BUFFER_SIZE_BYTES = 1 << 16;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final InputStream input;
  private final int maxLineSizeBytes;
  private final boolean raw;
  private byte[] buffer = new byte[INITIAL_BUFFER_SIZE_BYTES];
  private int startIndex;
  private int endIndex;
  private long lineNumber;
  private boolean inputEnded;

  /**
   * Unless {@code raw} is set, removes a leading UTF-8 byte order mark and the CR of each CRLF, and
   * refuses that of UTF-16.
   */
  LineReader(InputStream input, int maxLineSizeBytes, boolean raw) {
    this.input = input;
    this.maxLineSizeBytes = maxLineSizeBytes;
    this.raw = raw;
  }

  /**
   * Returns the next line without its terminator, or null at the end of the input. A result longer
   * than {@code maxLineSizeBytes} may be only the start of its line.
   */
  byte @Nullable [] readLine() throws IOException {
    int scannedCount = 0;
    do {
      for (int index = startIndex + scannedCount; index < endIndex; index++) {
        if (buffer[index] == '\n') {
          boolean crlf = !raw && index > startIndex && buffer[index - 1] == '\r';
          return takeLine(crlf ? index - 1 : index, index + 1);
        }
      }
      scannedCount = endIndex - startIndex;
    } while (scannedCount - BYTE_ORDER_MARK.length - 1 <= maxLineSizeBytes && fillBuffer());
    return scannedCount == 0 ? null : takeLine(endIndex, endIndex);
  }

  /** Returns the number of the last line read, counted from 1. */
  long getLineNumber() {
    return lineNumber;
  }

  private byte[] takeLine(int lineEndIndex, int nextStartIndex) {
    int markEndIndex = Math.min(lineEndIndex, startIndex + BYTE_ORDER_MARK.length);
    boolean marked =
        lineNumber++ == 0
            && !raw
            && Arrays.equals(
                buffer, startIndex, markEndIndex, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length);
    byte[] line = Arrays.copyOfRange(buffer, marked ? markEndIndex : startIndex, lineEndIndex);
    if (lineNumber == 1 && !raw && startsWithUtf16Mark(line)) {
      throw CommandException.fromFailure(
          "",
          Failures.create(
              ErrorCode.INVALID_REQUEST,
              "the input starts with the byte order mark of UTF-16; convert it to UTF-8, or pass"
                  + " --raw to send its bytes"));
    }
    startIndex = nextStartIndex;
    return line;
  }

  private static boolean startsWithUtf16Mark(byte[] line) {
    int firstUnit = line.length < 2 ? 0 : ByteBuffer.wrap(line).getChar();
    return firstUnit == 0xFEFF || firstUnit == 0xFFFE;
  }

  private boolean fillBuffer() throws IOException {
    if (startIndex > 0) {
      System.arraycopy(buffer, startIndex, buffer, 0, endIndex - startIndex);
      endIndex -= startIndex;
      startIndex = 0;
    } else if (endIndex == buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * buffer.length);
    }
    // A terminal would block again after the end of its input.
    int readCount = inputEnded ? -1 : input.read(buffer, endIndex, buffer.length - endIndex);
    inputEnded = readCount < 0;
    endIndex += Math.max(0, readCount);
    return !inputEnded;
  }
}
