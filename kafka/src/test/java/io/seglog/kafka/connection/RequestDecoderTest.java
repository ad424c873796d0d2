package io.seglog.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.requests.AbstractRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RequestDecoderTest {
  @ParameterizedTest
  @EnumSource(
      names = {
        "CREATE_TOPICS",
        "CREATE_PARTITIONS",
        "ALTER_CONFIGS",
        "INCREMENTAL_ALTER_CONFIGS",
        "DESCRIBE_LOG_DIRS"
      })
  void decodesManyHexadecimalNamesInEachVersion(ApiKeys key) {
    for (short version : key.allVersions()) {
      var request = (Struct) createValue(key.messageType.requestSchemas()[version], 7, 20_000);
      ByteBuffer body = ByteBuffer.allocate(request.sizeOf());
      request.writeTo(body);
      assertRoundTrip(key, version, body.flip());
    }
  }

  @Test
  void decodesDescribeLogDirsOfAllTopics() {
    var request = new DescribeLogDirsRequestData().setTopics(null);
    for (short version : ApiKeys.DESCRIBE_LOG_DIRS.allVersions()) {
      ByteBuffer body = MessageUtil.toByteBufferAccessor(request, version).buffer();
      assertRoundTrip(ApiKeys.DESCRIBE_LOG_DIRS, version, body);
    }
  }

  private static void assertRoundTrip(ApiKeys key, short version, ByteBuffer body) {
    assertThat(RequestScanner.estimateHandlerBytes(key, version, body, Long.MAX_VALUE))
        .isNotNegative();
    AbstractRequest request =
        RequestDecoder.decodeRequest(
            key, version, new RequestReader(body.duplicate(), Long.MAX_VALUE));
    assertThat(MessageUtil.toByteBufferAccessor(request.data(), version).buffer()).isEqualTo(body);
  }

  /** The outermost arrays get {@code entryCount} entries, and nested ones get one. */
  private static Object createValue(Type type, int index, int entryCount) {
    if (type instanceof Schema schema) {
      var struct = new Struct(schema);
      for (BoundField field : schema.fields()) {
        struct.set(field, createValue(field.def.type, index, entryCount));
      }
      return struct;
    }
    if (type.isArray()) {
      Type entryType = type.arrayElementType().orElseThrow();
      return IntStream.range(0, entryCount)
          .mapToObj(entryIndex -> createValue(entryType, entryIndex, 1))
          .toArray();
    }
    return switch (((Type.DocumentedType) type).typeName()) {
      case "BOOLEAN" -> true;
      case "INT8" -> (byte) 2;
      case "INT16" -> (short) 3;
      case "INT32" -> index;
      case "INT64" -> (long) index;
      case "TAGGED_FIELDS" -> new TreeMap<Integer, Object>();
      default -> "tenant-%x".formatted(index);
    };
  }
}
