package io.seglog.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import io.seglog.client.consumer.ConsumerRecord;
import io.seglog.protocol.record.RecordHeader;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects and writes the fields of consumed records, one record per line. */
final class RecordFormatOptions {
  @Option(names = "--print-offset", description = "Prints RANGE:OFFSET before each value.")
  boolean offsetPrinted;

  @Option(names = "--print-timestamp", description = "Prints the timestamp before each value.")
  boolean timestampPrinted;

  @Option(names = "--print-headers", description = "Prints KEY=VALUE,... before each value.")
  boolean headersPrinted;

  @Option(names = "--print-key", description = "Prints the key before each value.")
  boolean keyPrinted;

  @Option(
      names = "--separator",
      paramLabel = "TEXT",
      description = "Separates the printed fields. Default: a tab.")
  String separator = "\t";

  /** Writes key and value unchanged, and a null one as no bytes. */
  void writeText(ConsumerRecord record, OutputStream output) throws IOException {
    if (offsetPrinted) {
      writeField((record.range().index() + ":" + record.offset()).getBytes(UTF_8), output);
    }
    if (timestampPrinted) {
      writeField(Instant.ofEpochMilli(record.timestamp()).toString().getBytes(UTF_8), output);
    }
    if (headersPrinted) {
      String delimiter = "";
      for (RecordHeader header : record.headers()) {
        output.write((delimiter + header.key() + "=").getBytes(UTF_8));
        writeBytes(header.value(), output);
        delimiter = ",";
      }
      writeField(null, output);
    }
    if (keyPrinted) {
      writeField(record.key(), output);
    }
    writeBytes(record.value(), output);
    output.write('\n');
  }

  static void writeJson(ConsumerRecord record, OutputStream output) throws IOException {
    var headers = new JsonArray();
    for (RecordHeader header : record.headers()) {
      var headerFields = new JsonObject();
      headerFields.addProperty("key", header.key());
      addBytes(headerFields, "value", header.value());
      headers.add(headerFields);
    }
    var fields = new JsonObject();
    fields.addProperty("range", record.range().index());
    fields.addProperty("offset", record.offset());
    fields.addProperty("timestamp", record.timestamp());
    addBytes(fields, "key", record.key());
    addBytes(fields, "value", record.value());
    fields.add("headers", headers);
    output.write((fields + "\n").getBytes(UTF_8));
  }

  /** Adds valid UTF-8 as the field {@code name}, and other bytes as {@code name_base64}. */
  private static void addBytes(JsonObject fields, String name, byte @Nullable [] bytes) {
    String text = bytes == null ? null : new String(bytes, UTF_8);
    if (text == null || Arrays.equals(text.getBytes(UTF_8), bytes)) {
      fields.addProperty(name, text);
    } else {
      fields.addProperty(name + "_base64", Base64.getEncoder().encodeToString(bytes));
    }
  }

  private void writeField(byte @Nullable [] bytes, OutputStream output) throws IOException {
    writeBytes(bytes, output);
    output.write(separator.getBytes(UTF_8));
  }

  private static void writeBytes(byte @Nullable [] bytes, OutputStream output) throws IOException {
    if (bytes != null) {
      output.write(bytes);
    }
  }
}
