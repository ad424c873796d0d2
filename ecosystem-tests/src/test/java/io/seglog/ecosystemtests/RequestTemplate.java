package io.seglog.ecosystemtests;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** A row of differential/requests.txt, which can be encoded with one modified field. */
record RequestTemplate(
    String name, ApiKeys key, List<String> setupNames, String checkName, JsonObject fields) {

  /** Replaces the field at {@code path}. The {@code value} is a number, or the kind of change. */
  record Mutation(String path, String value) {
    static final Mutation NONE = new Mutation("none", "");
  }

  static RequestTemplate parseRow(List<String> columns) {
    String apiName = columns.getFirst().split("/", -1)[0];
    return new RequestTemplate(
        columns.getFirst(),
        Stream.of(ApiKeys.values())
            .filter(key -> key.name.equals(apiName))
            .findFirst()
            .orElseThrow(),
        Stream.of(columns.get(1).split(" ")).filter(name -> !name.isEmpty()).toList(),
        columns.get(2),
        JsonParser.parseString(columns.get(3)).getAsJsonObject());
  }

  List<Mutation> listMutations(short version) {
    var mutations = new ArrayList<Mutation>();
    collectMutations(key.messageType.requestSchemas()[version], fields, "", mutations);
    return mutations;
  }

  ByteBuffer encodeBody(short version, Mutation mutation, Map<String, String> variables) {
    var request =
        (Struct)
            new ValueBuilder(mutation, variables)
                .buildValue(key.messageType.requestSchemas()[version], fields, "");
    ByteBuffer body = ByteBuffer.allocate(request.sizeOf());
    request.writeTo(body);
    return body.flip();
  }

  private static void collectMutations(
      Type type, JsonElement json, String path, List<Mutation> mutations) {
    // The result of a short timeout is a race.
    if (path.equals(".timeout_ms")) {
      return;
    }
    if (type.isNullable() && !json.isJsonNull()) {
      mutations.add(new Mutation(path, "null"));
    }
    if (type instanceof Schema schema) {
      for (BoundField field : json.isJsonNull() ? new BoundField[0] : schema.fields()) {
        collectMutations(
            field.def.type, getField(json, field), path + "." + field.def.name, mutations);
      }
    } else if (type.isArray() && json.isJsonArray() && !json.getAsJsonArray().isEmpty()) {
      mutations.add(new Mutation(path, "empty"));
      mutations.add(new Mutation(path, "repeated"));
      collectMutations(
          type.arrayElementType().orElseThrow(),
          json.getAsJsonArray().get(0),
          path + ".0",
          mutations);
    } else {
      String original = json.isJsonPrimitive() ? json.getAsString() : "0";
      listMutatedValues(type).stream()
          .filter(value -> !value.equals(original))
          .forEach(value -> mutations.add(new Mutation(path, value)));
    }
  }

  private static List<String> listMutatedValues(Type type) {
    if (type.isArray()) {
      return type.isNullable() ? List.of("empty") : List.of();
    }
    return switch (getTypeName(type)) {
      case "BOOLEAN" -> List.of("inverted");
      case "INT8", "INT16", "INT32", "INT64" -> List.of("-1", "0", "99");
      case "STRING", "UUID" -> List.of("empty", "unknown");
      case "BYTES" -> List.of("empty");
      case "RECORDS" -> List.of("empty", "repeated", "corrupt", "truncated");
      default -> List.of();
    };
  }

  private static String getTypeName(Type type) {
    return ((Type.DocumentedType) type).typeName().replaceAll("COMPACT_|NULLABLE_", "");
  }

  private static JsonElement getField(JsonElement json, BoundField field) {
    return json.getAsJsonObject().asMap().getOrDefault(field.def.name, JsonNull.INSTANCE);
  }

  private record ValueBuilder(Mutation mutation, Map<String, String> variables) {
    Object buildValue(Type type, JsonElement json, String path) {
      String change = path.equals(mutation.path()) ? mutation.value() : "";
      if (change.equals("null") || (change.isEmpty() && json.isJsonNull() && type.isNullable())) {
        return null;
      }
      if (type instanceof Schema schema) {
        var struct = new Struct(schema);
        for (BoundField field : schema.fields()) {
          struct.set(
              field,
              buildValue(
                  field.def.type,
                  json.isJsonNull() ? json : getField(json, field),
                  path + "." + field.def.name));
        }
        return struct;
      }
      if (type.isArray()) {
        List<JsonElement> elements =
            json.isJsonNull() || change.equals("empty")
                ? List.of()
                : json.getAsJsonArray().asList();
        return Stream.concat(
                elements.stream(), change.equals("repeated") ? elements.stream() : Stream.empty())
            .map(element -> buildValue(type.arrayElementType().orElseThrow(), element, path + ".0"))
            .toArray();
      }
      String text = json instanceof JsonPrimitive primitive ? primitive.getAsString() : "";
      if (text.startsWith("$")) {
        text = variables.get(text.substring(1));
      }
      return buildScalar(getTypeName(type), change.equals("empty") ? "" : text, change);
    }

    private Object buildScalar(String typeName, String text, String change) {
      String number = change.isEmpty() ? (text.isEmpty() ? "0" : text) : change;
      boolean isUnknown = change.equals("unknown");
      return switch (typeName) {
        case "BOOLEAN" -> Boolean.parseBoolean(text) == change.isEmpty();
        case "INT8" -> Byte.valueOf(number);
        case "INT16" -> Short.valueOf(number);
        case "INT32" -> Integer.valueOf(number);
        // Kafka allocates small producer ids, so 0 and 99 would belong to other cases.
        case "INT64" ->
            Long.parseLong(number)
                + (change.matches("\\d+") && mutation.path().endsWith("producer_id")
                    ? 1L << 20
                    : 0);
        case "FLOAT64" -> Double.valueOf(number);
        case "UUID" ->
            isUnknown ? new Uuid(1, 2) : text.isEmpty() ? Uuid.ZERO_UUID : Uuid.fromString(text);
        case "STRING" -> isUnknown ? variables.get("name") + "-unknown" : text;
        case "BYTES" -> ByteBuffer.wrap(text.getBytes(UTF_8));
        case "RECORDS" -> buildRecords(text.equals("transactional"), change);
        case "TAGGED_FIELDS" -> new TreeMap<Integer, Object>();
        default -> throw new AssertionError("no builder for typeName=" + typeName);
      };
    }

    private MemoryRecords buildRecords(boolean isTransactional, String change) {
      SimpleRecord[] records =
          Stream.of(1000L, 3000L, 2000L)
              .map(timestamp -> new SimpleRecord(timestamp, new byte[1]))
              .toArray(SimpleRecord[]::new);
      ByteBuffer batch =
          (isTransactional
                  ? MemoryRecords.withTransactionalRecords(
                      Compression.NONE,
                      Long.parseLong(variables.get("producer_id")),
                      Short.parseShort(variables.get("producer_epoch")),
                      0,
                      records)
                  : MemoryRecords.withRecords(Compression.NONE, records))
              .buffer();
      int sizeBytes = batch.remaining();
      byte[] bytes = Utils.toArray(batch);
      return MemoryRecords.readableRecords(
          switch (change) {
            case "empty" -> ByteBuffer.allocate(0);
            case "repeated" -> ByteBuffer.allocate(2 * sizeBytes).put(bytes).put(bytes).flip();
            case "corrupt" -> ByteBuffer.wrap(bytes).put(sizeBytes - 2, (byte) 1);
            case "truncated" -> ByteBuffer.wrap(bytes, 0, sizeBytes - 1).slice();
            default -> batch;
          });
    }
  }
}
