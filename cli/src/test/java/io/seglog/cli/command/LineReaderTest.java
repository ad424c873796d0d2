package io.seglog.cli.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineReaderTest {
  private static final String BYTE_ORDER_MARK = "\357\273\277";
  private static final int MAX_LINE_SIZE_BYTES = 200_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 65_536, 1_000_000})
  void splitsLinesAtAnyReadSize(int readSizeBytes) throws IOException {
    List<String> lines =
        List.of(
            "x".repeat(MAX_LINE_SIZE_BYTES),
            "",
            "a\rb\0\377",
            BYTE_ORDER_MARK,
            "y".repeat(70_000),
            "last");

    assertThat(readLines(BYTE_ORDER_MARK + String.join("\r\n", lines), false, readSizeBytes))
        .isEqualTo(lines);
    assertThat(readLines(String.join("\n", lines) + "\n", false, readSizeBytes)).isEqualTo(lines);
  }

  @Test
  void keepsAllBytesInRawMode() throws IOException {
    assertThat(readLines(BYTE_ORDER_MARK + "a\r\n\r\n", true, 100))
        .containsExactly(BYTE_ORDER_MARK + "a\r", "\r");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\377\376a\0\n", "\376\377\0a\0\n"})
  void refusesUtf16UnlessRaw(String input) throws IOException {
    assertThatThrownBy(() -> readLines(input, false, 1)).hasMessageContaining("UTF-16");
    assertThat(readLines(input, true, 1)).containsExactly(input.replace("\n", ""));
  }

  @Test
  void readsNoLineFromEmptyInput() throws IOException {
    assertThat(readLines("", false, 100)).isEmpty();
  }

  @Test
  void stopsReadingEndlessLine() throws IOException {
    var input = new ByteArrayInputStream(new byte[100 * MAX_LINE_SIZE_BYTES]);

    assertThat(new LineReader(input, MAX_LINE_SIZE_BYTES, false).readLine())
        .hasSizeBetween(MAX_LINE_SIZE_BYTES + 1, 2 * MAX_LINE_SIZE_BYTES);
  }

  private static List<String> readLines(String text, boolean raw, int readSizeBytes)
      throws IOException {
    InputStream input =
        new ByteArrayInputStream(text.getBytes(ISO_8859_1)) {
          @Override
          public synchronized int read(byte[] destination, int index, int length) {
            return super.read(destination, index, Math.min(length, readSizeBytes));
          }
        };
    var reader = new LineReader(input, MAX_LINE_SIZE_BYTES, raw);
    var lines = new ArrayList<String>();
    for (byte[] line = reader.readLine(); line != null; line = reader.readLine()) {
      lines.add(new String(line, ISO_8859_1));
    }
    return lines;
  }
}
