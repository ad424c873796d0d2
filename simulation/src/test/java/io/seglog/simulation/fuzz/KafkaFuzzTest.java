package io.seglog.simulation.fuzz;

import static io.seglog.simulation.fuzz.FuzzInputs.FUZZED_TOPIC;
import static io.seglog.simulation.fuzz.FuzzInputs.NUMBERS;
import static io.seglog.simulation.fuzz.FuzzInputs.ROUND_COUNT;
import static io.seglog.simulation.fuzz.FuzzInputs.STRINGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.simulation.SimulatedKafkaClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Sends random requests of every advertised API and version, some of them with damaged bytes. */
class KafkaFuzzTest extends FuzzTestBase {
  private static final int REQUESTS_PER_CONNECTION = 3;

  private final List<Uuid> topicIds =
      List.of(
          TopicUuids.toUuid(fixture.createTopic("selected-by-id").getTopicId()),
          Uuid.ZERO_UUID,
          new Uuid(1, 2));

  private List<String> softwareNames = List.of(SimulatedKafkaClient.JAVA, "librdkafka", "other");

  @Test
  void survivesRandomRequests() {
    assertThat(sendRandomRequests(ROUND_COUNT)).isEmpty();
  }

  @Test
  void survivesRandomRequestsThroughGateway() {
    softwareNames = List.of(SimulatedKafkaClient.UNNAMED, SimulatedKafkaClient.AIOKAFKA);
    assertThat(sendRandomRequests(ROUND_COUNT / 3))
        .doesNotContain(ApiKeys.PRODUCE, ApiKeys.FETCH, ApiKeys.OFFSET_COMMIT);
  }

  /** Returns the advertised APIs that got no response. */
  private List<ApiKeys> sendRandomRequests(int roundCount) {
    fixture.createTopic(FUZZED_TOPIC);
    var apis =
        new ArrayList<>(
            ((ApiVersionsResponseData) openConnection().callApi(new ApiVersionsRequestData(), 0))
                .apiKeys());
    Set<Short> answeredKeys = new TreeSet<>();
    for (int round = 0; round < roundCount; round++) {
      var api = sampler.drawElement(apis);
      ApiKeys key = ApiKeys.forId(api.apiKey());
      // Most requests should find their topic.
      if ((key != ApiKeys.DELETE_TOPICS || round > roundCount * 0.8)
          && sendRequests(key, api.maxVersion())) {
        answeredKeys.add(key.id);
      }
    }

    return apis.stream()
        .map(api -> ApiKeys.forId(api.apiKey()))
        .filter(key -> !answeredKeys.contains(key.id))
        .toList();
  }

  private boolean sendRequests(ApiKeys key, short maxVersion) {
    SimulatedKafkaClient connection = openConnection();
    for (int count = 0; count < REQUESTS_PER_CONNECTION; count++) {
      short version = (short) sampler.drawInteger(key.oldestVersion(), maxVersion);
      Struct request = drawStruct(key.messageType.requestSchemas()[version]);
      if (key == ApiKeys.PRODUCE) {
        request.set("acks", (short) -1);
      }
      ByteBuffer body = ByteBuffer.allocate(request.sizeOf());
      request.writeTo(body);
      if (count == REQUESTS_PER_CONNECTION - 1 && body.limit() > 0 && sampler.drawBoolean(0.3)) {
        body.put(sampler.random().nextInt(body.limit()), (byte) sampler.random().nextInt());
      }
      connection.sendBody(key, version, body.flip());
    }
    fixture.simulator.runFor(Duration.ofMillis(30));
    connection.close();
    return connection.hasResponse();
  }

  private SimulatedKafkaClient openConnection() {
    return new SimulatedKafkaClient(
        fixture.cluster,
        environment,
        sampler.drawElement(fixture.cluster.getBrokers()),
        sampler.drawElement(softwareNames));
  }

  private Struct drawStruct(Schema schema) {
    var struct = new Struct(schema);
    for (BoundField field : schema.fields()) {
      struct.set(
          field,
          field.def.type.isNullable() && sampler.drawBoolean(0.3)
              ? null
              : drawValue(field.def.type));
    }
    return struct;
  }

  private Object drawValue(Type type) {
    if (type instanceof Schema schema) {
      return drawStruct(schema);
    }
    if (type.isArray()) {
      return Stream.generate(() -> drawValue(type.arrayElementType().orElseThrow()))
          .limit(sampler.drawInteger(0, 3))
          .toArray();
    }
    long number = sampler.drawElement(NUMBERS);
    String typeName = ((Type.DocumentedType) type).typeName().replaceAll("COMPACT_|NULLABLE_", "");
    return switch (typeName) {
      case "BOOLEAN" -> number == 0;
      case "INT8" -> (byte) number;
      case "INT16" -> (short) number;
      case "INT32" -> (int) number;
      case "INT64" -> number;
      case "FLOAT64" ->
          sampler.drawElement(List.of(0.0, -1.0, 0.5, 1e6, Double.MAX_VALUE, Double.NaN));
      case "UUID" -> sampler.drawElement(topicIds);
      case "STRING" -> sampler.drawElement(STRINGS);
      case "BYTES" -> ByteBuffer.allocate(sampler.drawInteger(0, 12));
      case "RECORDS" ->
          MemoryRecords.withIdempotentRecords(
              Compression.NONE,
              1,
              (short) sampler.drawInteger(0, 3),
              sampler.drawInteger(0, 2),
              new SimpleRecord(Math.max(-1, number), new byte[1]));
      case "TAGGED_FIELDS" -> new TreeMap<Integer, Object>();
      default -> throw new AssertionError("no generator for type=" + typeName);
    };
  }
}
