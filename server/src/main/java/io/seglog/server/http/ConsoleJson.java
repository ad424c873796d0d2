package io.seglog.server.http;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import com.google.gson.JsonSerializer;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import java.io.UncheckedIOException;

/** Encodes the console's records and protobuf messages. */
final class ConsoleJson {
  private static final Gson GSON =
      new GsonBuilder()
          .registerTypeHierarchyAdapter(
              Message.class, (JsonSerializer<Message>) (message, _, _) -> convertMessage(message))
          .create();

  private ConsoleJson() {}

  static HttpResponse formatResponse(Object value) {
    return new HttpResponse(200, "application/json", ByteString.copyFromUtf8(GSON.toJson(value)));
  }

  private static JsonElement convertMessage(Message message) {
    try {
      return JsonParser.parseString(
          JsonFormat.printer().alwaysPrintFieldsWithNoPresence().print(message));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
