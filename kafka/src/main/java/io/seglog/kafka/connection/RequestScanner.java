package io.seglog.kafka.connection;

import io.seglog.protocol.MalformedDataException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.CompactArrayOf;
import org.apache.kafka.common.protocol.types.Field;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Walks a request by its schema before Kafka's classes decode it, and refuses one that would take
 * them time or memory out of proportion to its size. It includes the subscriptions and assignments
 * that classic consumers embed.
 */
final class RequestScanner {
  /** What a handler keeps for an entry: a lookup or an operation, its result and its response. */
  private static final int HEAP_BYTES_PER_ENTRY = 640;

  private static final int HEAP_BYTES_PER_NUMBER = 96;

  /** A step takes a few nanoseconds. Names that differ only in a counter need the most. */
  private static final long MAX_STEPS_PER_BYTE = 2048;

  /** A few hundred short names with a counter need more steps per byte than any longer list. */
  private static final long BASE_STEP_COUNT = 1L << 22;

  private static final long MAX_STEP_COUNT = 1L << 29;

  /**
   * Each probe of a presized table compares two names. At one step per probe, 20,000 equal names
   * would be accepted, and would block a loop for seconds.
   */
  private static final int STEPS_PER_NAME_PROBE = 32;

  /** Shorter arrays are cheap even if all their keys are equal. */
  private static final int MIN_CHECKED_ENTRY_COUNT = 24;

  private static final Map<String, List<String>> TOPICS_BY_NAME = Map.of("topics", List.of("name"));
  private static final Map<String, List<String>> TOPICS_BY_TOPIC =
      Map.of("topics", List.of("topic"));
  private static final Map<String, List<String>> PAYLOAD_KEYS =
      Map.of("owned_partitions", List.of("topic"), "assigned_partitions", List.of("topic"));

  private final String presizedArrayName;
  private final int stepsPerPresizedProbe;
  private final long maxStepCount;
  private final long maxHeapBytes;
  private long stepCount;
  private long heapBytes;

  private RequestScanner(ApiKeys key, int sizeBytes, long maxHeapBytes) {
    presizedArrayName = getPresizedArrayName(key);
    stepsPerPresizedProbe =
        key == ApiKeys.CREATE_TOPICS || presizedArrayName.equals("partitions")
            ? 1
            : STEPS_PER_NAME_PROBE;
    maxStepCount = Math.min(BASE_STEP_COUNT + MAX_STEPS_PER_BYTE * sizeBytes, MAX_STEP_COUNT);
    this.maxHeapBytes = maxHeapBytes;
  }

  /**
   * Returns the heap that handling the entries of {@code body} takes.
   *
   * @throws MalformedDataException if that exceeds {@code maxHeapBytes}, or the keys of an array
   *     collide too often
   */
  static long estimateHandlerBytes(ApiKeys key, short version, ByteBuffer body, long maxHeapBytes) {
    if (key == ApiKeys.FETCH) {
      // It has no keyed array, and its sessions count their own partitions.
      return 0;
    }
    var scanner = new RequestScanner(key, body.remaining(), maxHeapBytes);
    scanner.scanStruct(
        LegacyOffsetCommit.matchesRequest(key, version)
            ? LegacyOffsetCommit.SCHEMA
            : key.messageType.requestSchemas()[version],
        body.duplicate(),
        getKeyFields(key),
        List.of());
    return scanner.heapBytes;
  }

  /**
   * Returns the key fields of each array that Kafka's classes hash, in the request or in a response
   * that repeats it. An array of strings has no fields.
   */
  private static Map<String, List<String>> getKeyFields(ApiKeys key) {
    List<String> resourceKey = List.of("resource_type", "resource_name");
    return switch (key) {
      case PRODUCE -> Map.of("topic_data", List.of("name", "topic_id"));
      case JOIN_GROUP -> Map.of("protocols", List.of("name"));
      case CREATE_TOPICS ->
          Map.of(
              "topics",
              List.of("name"),
              "assignments",
              List.of("partition_index"),
              "configs",
              List.of("name"));
      case CREATE_PARTITIONS, DESCRIBE_PRODUCERS -> TOPICS_BY_NAME;
      case ADD_PARTITIONS_TO_TXN ->
          Map.of("v3_and_below_topics", List.of("name"), "partitions", List.of());
      case DELETE_RECORDS, OFFSET_DELETE ->
          Map.of("topics", List.of("name"), "partitions", List.of("partition_index"));
      case OFFSET_FOR_LEADER_EPOCH, DESCRIBE_LOG_DIRS -> TOPICS_BY_TOPIC;
      case ALTER_CONFIGS -> Map.of("resources", resourceKey, "configs", List.of("name"));
      case INCREMENTAL_ALTER_CONFIGS ->
          Map.of("resources", resourceKey, "configs", List.of("name", "config_operation"));
      case ELECT_LEADERS -> Map.of("topic_partitions", List.of("topic"));
      case DELETE_GROUPS -> Map.of("groups_names", List.of());
      default -> Map.of();
    };
  }

  /**
   * Returns the array whose tables the broker presizes, in the request and in the response. The
   * topics of other APIs are not presized, because Kafka's error responses for them grow a table.
   */
  private static String getPresizedArrayName(ApiKeys key) {
    return switch (key) {
      case CREATE_TOPICS, CREATE_PARTITIONS, DESCRIBE_LOG_DIRS -> "topics";
      case ALTER_CONFIGS, INCREMENTAL_ALTER_CONFIGS -> "resources";
      default -> "partitions";
    };
  }

  /** Returns the hash of {@code keyFields}, of which a version may lack some. */
  private int scanStruct(
      Schema schema,
      ByteBuffer input,
      Map<String, List<String>> keysByArray,
      List<String> keyFields) {
    int hash = 0;
    for (BoundField boundField : schema.fields()) {
      Field field = boundField.def;
      if (field.type.isArray()) {
        scanArray(field, input, keysByArray);
      } else if (field.type instanceof TaggedFields) {
        skipTaggedFields(input);
      } else {
        Object value = field.type.read(input);
        int keyIndex = keyFields.indexOf(field.name);
        if (keyIndex >= 0) {
          hash += Objects.hashCode(value) * Math.powExact(31, keyFields.size() - 1 - keyIndex);
        } else if (value instanceof ByteBuffer payload) {
          scanPayload(field.name, payload);
        }
      }
    }
    return hash;
  }

  private void scanArray(Field array, ByteBuffer input, Map<String, List<String>> keysByArray) {
    int entryCount =
        array.type instanceof CompactArrayOf
            ? ByteUtils.readUnsignedVarint(input) - 1
            : input.getInt();
    if (entryCount > input.remaining()) {
      throw new SchemaException(
          "array=%s has entryCount=%d in %d bytes"
              .formatted(array.name, entryCount, input.remaining()));
    }
    Type entryType = array.type.arrayElementType().orElseThrow();
    List<String> keyFields = keysByArray.getOrDefault(array.name, List.of());
    IntStream.Builder hashes =
        entryCount >= MIN_CHECKED_ENTRY_COUNT && keysByArray.containsKey(array.name)
            ? IntStream.builder()
            : null;
    try {
      for (int index = 0; index < entryCount; index++) {
        reserveHeap(entryType.equals(Type.INT32) ? HEAP_BYTES_PER_NUMBER : HEAP_BYTES_PER_ENTRY);
        int hash =
            entryType instanceof Schema schema
                ? scanStruct(schema, input, keysByArray, keyFields)
                : Objects.hashCode(entryType.read(input));
        if (hashes != null) {
          hashes.add(hash);
        }
      }
    } finally {
      // The decoder of a malformed payload also collects the entries before the damage.
      if (hashes != null) {
        countSteps(array.name, hashes.build().toArray(), entryCount);
      }
    }
  }

  private void scanPayload(String fieldName, ByteBuffer payload) {
    if (payload.remaining() < Short.BYTES || payload.getShort(payload.position()) < 0) {
      return;
    }
    try {
      switch (fieldName) {
        case "metadata" -> scanVersionedStruct(ConsumerProtocolSubscription.SCHEMAS, payload);
        case "assignment" -> scanVersionedStruct(ConsumerProtocolAssignment.SCHEMAS, payload);
        default -> {}
      }
    } catch (SchemaException | BufferUnderflowException _) {
      // Another protocol type has its own format.
    }
  }

  /** Kafka reads a later version as the last one that it knows. */
  private void scanVersionedStruct(Schema[] schemas, ByteBuffer payload) {
    Schema schema = schemas[Math.min(payload.getShort(), schemas.length - 1)];
    scanStruct(schema, payload, PAYLOAD_KEYS, List.of());
  }

  private void skipTaggedFields(ByteBuffer input) {
    for (int count = ByteUtils.readUnsignedVarint(input); count > 0; count--) {
      reserveHeap(HEAP_BYTES_PER_NUMBER);
      var _ = ByteUtils.readUnsignedVarint(input);
      int sizeBytes = ByteUtils.readUnsignedVarint(input);
      Objects.checkFromIndexSize(input.position(), sizeBytes, input.limit());
      input.position(input.position() + sizeBytes);
    }
  }

  private void countSteps(String arrayName, int[] hashes, int declaredCount) {
    stepCount +=
        arrayName.equals(presizedArrayName)
            ? stepsPerPresizedProbe
                * KeyedArrayCost.countPresizedSteps(
                    hashes, (maxStepCount - stepCount) / stepsPerPresizedProbe)
            : KeyedArrayCost.countSteps(hashes, declaredCount, maxStepCount - stepCount);
    if (stepCount > maxStepCount) {
      throw new MalformedDataException(
          "array=%s with entryCount=%d has too many repeated or colliding keys"
              .formatted(arrayName, declaredCount));
    }
  }

  private void reserveHeap(int sizeBytes) {
    heapBytes += sizeBytes;
    if (heapBytes > maxHeapBytes) {
      throw new MalformedDataException("its entries exceed request.memory.bytes=" + maxHeapBytes);
    }
  }
}
