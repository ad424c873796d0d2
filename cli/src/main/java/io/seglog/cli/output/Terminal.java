package io.seglog.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.util.List;

/** The standard streams of a command: results go to {@code output}, all else to {@code error}. */
public record Terminal(InputStream input, OutputStream output, PrintStream error) {
  /** Bypasses {@link System#out}, which hides write errors. */
  public static Terminal createStandard() {
    return new Terminal(
        new FileInputStream(FileDescriptor.in),
        new FileOutputStream(FileDescriptor.out),
        System.err);
  }

  /** Prints progress, a warning or an error. */
  public void printMessage(String message) {
    error.println(message);
  }

  public void printLine(String text) {
    try {
      output.write((text + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void printJson(Object value) {
    printLine(Json.GSON.toJson(value));
  }

  /** Prints {@code value} if {@code json} is set, and {@code text} otherwise. */
  public void printResult(boolean json, Object value, String text) {
    if (json) {
      printJson(value);
    } else {
      printLine(text);
    }
  }

  /** Prints a JSON array, or a table with one column per record component. */
  public void printRows(boolean json, List<? extends Record> rows) {
    if (json) {
      printJson(rows);
    } else if (!rows.isEmpty()) {
      printLine(Tables.formatTable(rows));
    }
  }
}
