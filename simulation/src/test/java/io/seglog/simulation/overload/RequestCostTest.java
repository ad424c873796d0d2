package io.seglog.simulation.overload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Frames;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Hello;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Field;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Sends every request type of both protocols with one array at a time inflated by equal, colliding,
 * maximal or invalid entries. None may take more than a fixed amount of CPU time or allocation.
 */
class RequestCostTest {
  private static final int ENTRY_COUNT = 4200;
  private static final int COLLIDING_KEY_COUNT = 36_000;
  private static final int LARGE_ENTRY_COUNT = 40;
  private static final int NATIVE_ENTRY_COUNT = 1_000_000;
  private static final long MAX_CPU_NANOS = TimeUnit.SECONDS.toNanos(8);
  private static final long MAX_ALLOCATED_BYTES = 256 << 20;
  private static final long MAX_REFUSAL_ALLOCATED_BYTES = 48 << 20;
  private static final String TOPIC = "inflated";

  /** Stands for a byte that is not valid UTF-8, until the request is encoded. */
  private static final String INVALID_MARKER = "~~~~~~~~";

  private enum Content {
    EQUAL,
    COLLIDING,
    MAXIMAL,
    INVALID_UTF8;

    String createString(int index) {
      return switch (this) {
        case EQUAL -> TOPIC;
        // "Aa" and "BB" have the same hash.
        case COLLIDING ->
            Integer.toBinaryString(index | 1 << 16).replace("0", "Aa").replace("1", "BB");
        case MAXIMAL -> index + "x".repeat(Short.MAX_VALUE - 8);
        case INVALID_UTF8 -> index + INVALID_MARKER.repeat(4000);
      };
    }

    int getEntryCount() {
      return this == EQUAL || this == COLLIDING ? ENTRY_COUNT : LARGE_ENTRY_COUNT;
    }
  }

  private final ClusterFixture fixture =
      new ClusterFixture(
          3, settings -> settings.withValue(BrokerSettings.REQUEST_MEMORY_BYTES, "32MiB"));
  private final Sampler sampler = fixture.cluster.getSampler();
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @BeforeEach
  void createTopic() {
    fixture.appendRecords(5);
    fixture.createTopic(TOPIC);
    fixture.simulator.getNetwork().setMalformedDataExpected(true);
  }

  @AfterEach
  void requireIntactCluster() {
    fixture.runSeconds(60);
    fixture.appendRecords(5);
    fixture.verifyRecords(ClusterFixture.TOPIC);
    fixture.requireLookupsOfNewClients(5);
    assertThat(fixture.cluster.getHistory().getViolations()).isEmpty();
    assertThat(fixture.cluster.getBrokers())
        .allMatch(SimulatedBroker::isReady)
        .allMatch(broker -> ClusterFixture.getMetric(broker, "request_memory_bytes") == 0);
  }

  @Test
  void boundsCostOfKafkaRequests() {
    var apis = (ApiVersionsResponseData) openConnection().callApi(new ApiVersionsRequestData(), 0);
    for (var api : apis.apiKeys()) {
      ApiKeys key = ApiKeys.forId(api.apiKey());
      for (Content content : Content.values()) {
        sendInflatedRequests(key, key.oldestVersion(), content);
        if (api.maxVersion() > key.oldestVersion()) {
          sendInflatedRequests(key, api.maxVersion(), content);
        }
      }
    }
  }

  @Test
  void boundsCostOfEmbeddedPayloads() {
    for (Schema schema :
        List.of(ConsumerProtocolSubscription.SCHEMA_3, ConsumerProtocolAssignment.SCHEMA_3)) {
      for (Field inflated : listArraysAndStrings(schema).toList()) {
        for (Content content : Content.values()) {
          ByteBuffer body = encodeStruct(createStruct(schema, inflated, content, -1));
          byte[] payload =
              ByteBuffer.allocate(Short.BYTES + body.remaining())
                  .putShort((short) 3)
                  .put(body)
                  .array();
          var join =
              new JoinGroupRequestData()
                  .setGroupId(TOPIC)
                  .setProtocolType("consumer")
                  .setSessionTimeoutMs(10_000);
          join.protocols()
              .add(new JoinGroupRequestProtocol().setName("range").setMetadata(payload));
          for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
            requireBoundedCost(
                content + " " + inflated.name,
                MAX_ALLOCATED_BYTES,
                () -> {
                  openConnection(broker).sendRequest(join, 3);
                  fixture.simulator.runFor(Duration.ofMillis(50));
                });
          }
        }
      }
    }
  }

  @Test
  void answersManyDistinctEntries() {
    var creation = new CreateTopicsRequestData().setValidateOnly(true);
    var deletion = new DeleteTopicsRequestData();
    var metadata = new MetadataRequestData();
    var trim = new DeleteRecordsTopic().setName("missing");
    var offsets = new OffsetDeleteRequestTopic().setName("missing");
    var offsetDeletion = new OffsetDeleteRequestData().setGroupId("group");
    offsetDeletion.topics().add(offsets);
    for (int index = 0; index < 10_000; index++) {
      creation
          .topics()
          .add(
              new CreatableTopic()
                  .setName("t" + index)
                  .setNumPartitions(1)
                  .setReplicationFactor((short) 3));
      deletion.topics().add(new DeleteTopicState().setTopicId(new Uuid(7, index)));
      metadata.topics().add(new MetadataRequestTopic().setTopicId(new Uuid(7, index)));
      offsets.partitions().add(new OffsetDeleteRequestPartition().setPartitionIndex(index));
      trim.partitions().add(new DeleteRecordsPartition().setPartitionIndex(index));
    }
    for (ApiMessage request :
        List.of(
            creation,
            deletion,
            offsetDeletion,
            metadata,
            new DeleteRecordsRequestData().setTopics(List.of(trim)))) {
      requireBoundedCost(
          request.getClass().getSimpleName(),
          2 * MAX_ALLOCATED_BYTES,
          () -> {
            // Kafka's own classes would take minutes to decode some of these responses.
            SimulatedKafkaClient connection = openConnection();
            connection.disableDecoding();
            connection.sendRequest(request, request.highestSupportedVersion());
            assertThat(connection.awaitResponse())
                .as(request.getClass().getSimpleName())
                .isPresent();
          });
    }
  }

  /** The broker's own hash tables need many more colliding keys than Kafka's to become slow. */
  @Test
  void boundsCostOfManyCollidingKeys() {
    var fetch = new FetchRequestData();
    var metadata = new MetadataRequestData();
    var configs = new DescribeConfigsRequestData();

    for (int index = 0; index < COLLIDING_KEY_COUNT; index++) {
      String name = Content.COLLIDING.createString(index);
      fetch
          .topics()
          .add(new FetchTopic().setTopic(name).setPartitions(List.of(new FetchPartition())));
      metadata.topics().add(new MetadataRequestTopic().setName(name));
      configs.resources().add(new DescribeConfigsResource().setResourceName(name));
    }
    sendKafkaRequest(fetch, 12);
    sendKafkaRequest(metadata, 12);
    sendKafkaRequest(configs, 4);
  }

  @Test
  void boundsCostOfNativeRequests() throws IOException, IllegalAccessException {
    for (Class<?> owner : List.of(ClientMethods.class, GroupMethods.class, OperatorMethods.class)) {
      for (var constant : owner.getFields()) {
        if (constant.get(null) instanceof RpcMethod<?, ?> method) {
          Descriptor type =
              ((Message) method.requestParser().parseFrom(new byte[0])).getDescriptorForType();
          for (ByteString request : createInflatedMessages(type)) {
            sendNativeRequest(method.type(), request);
          }
        }
      }
    }
  }

  /** Returns one message for each way to inflate a field of {@code type} or of a nested type. */
  private static List<ByteString> createInflatedMessages(Descriptor type) throws IOException {
    var messages = new ArrayList<ByteString>();
    for (FieldDescriptor field : type.getFields()) {
      int number = field.getNumber();
      if (field.isPackable()) {
        messages.add(encodeField(number, ByteString.copyFrom(new byte[2 * NATIVE_ENTRY_COUNT]), 1));
      } else if (field.isRepeated()) {
        messages.add(encodeField(number, ByteString.EMPTY, NATIVE_ENTRY_COUNT));
        messages.add(encodeField(number, ByteString.EMPTY, ENTRY_COUNT));
      }
      if (field.getType() == FieldDescriptor.Type.STRING) {
        messages.add(encodeField(number, ByteString.copyFromUtf8("x".repeat(1 << 20)), 1));
        messages.add(encodeField(number, ByteString.fromHex("ff".repeat(400)), 1));
      } else if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        for (ByteString nested : createInflatedMessages(field.getMessageType())) {
          messages.add(encodeField(number, nested, 1));
        }
      }
    }
    return messages;
  }

  private static ByteString encodeField(int number, ByteString value, int count)
      throws IOException {
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    for (int index = 0; index < count; index++) {
      output.writeBytes(number, value);
    }
    output.flush();
    return bytes.toByteString();
  }

  private void sendNativeRequest(MessageType type, ByteString request) {
    BrokerInfo broker =
        sampler
            .drawElement(fixture.cluster.getBrokers())
            .findInstance()
            .orElseThrow()
            .context()
            .info();
    boolean isDataMethod = type == MessageType.READ_SEGMENT || type == MessageType.FIND_OFFSET;
    Connection connection =
        fixture
            .client
            .getEnvironment()
            .network()
            .connect(
                Endpoint.ofControlLoop(broker).address(),
                new ConnectionHandler() {
                  @Override
                  public void onFrame(ByteBuf frame) {}

                  @Override
                  public void onClose(Failure cause) {}
                });
    ByteBuf hello = connection.allocateFrame(0);
    Frames.writeHeader(hello, Frames.KIND_ONE_WAY, MessageType.HELLO.getCode(), Frames.NO_CALL_ID);
    Frames.writeMessage(hello, Hello.newBuilder().setService(isDataMethod ? 1 : 0).build());
    connection.sendFrame(hello);
    ByteBuf frame = connection.allocateFrame(0);
    Frames.writeHeader(frame, Frames.KIND_REQUEST, type.getCode(), 1);
    frame.writeInt(request.size()).writeBytes(request.toByteArray());
    requireBoundedCost(
        type + " of " + request.size() + " bytes",
        MAX_REFUSAL_ALLOCATED_BYTES,
        () -> {
          connection.sendFrame(frame);
          fixture.simulator.runFor(Duration.ofMillis(200));
        });
    connection.close();
  }

  private void sendInflatedRequests(ApiKeys key, short version, Content content) {
    Schema schema = key.messageType.requestSchemas()[version];
    for (Field inflated : listArraysAndStrings(schema).toList()) {
      sendKafkaRequest(
          key,
          version,
          encodeStruct(createStruct(schema, inflated, content, -1)),
          content + " " + inflated.name);
    }
  }

  private void sendKafkaRequest(ApiMessage request, int version) {
    SimulatedKafkaClient connection = openConnection();
    connection.disableDecoding();
    requireBoundedCost(
        request.getClass().getSimpleName(),
        4 * MAX_ALLOCATED_BYTES,
        () -> connection.callApi(request, version));
    connection.close();
  }

  private void sendKafkaRequest(ApiKeys key, short version, ByteBuffer body, String description) {
    SimulatedKafkaClient connection = openConnection();
    connection.disableDecoding();
    requireBoundedCost(
        "%s v%d with %s".formatted(key, version, description),
        MAX_ALLOCATED_BYTES,
        () -> {
          connection.sendBody(key, version, body);
          fixture.simulator.runFor(Duration.ofMillis(100));
        });
    connection.close();
  }

  private void requireBoundedCost(String description, long maxAllocatedBytes, Runnable action) {
    long startNanos = threads.getCurrentThreadCpuTime();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    action.run();
    assertThat(threads.getCurrentThreadCpuTime() - startNanos)
        .as("CPU time of " + description)
        .isLessThan(MAX_CPU_NANOS);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .as("allocation of " + description)
        .isLessThan(maxAllocatedBytes);
  }

  private SimulatedKafkaClient openConnection() {
    return openConnection(sampler.drawElement(fixture.cluster.getBrokers()));
  }

  private SimulatedKafkaClient openConnection(SimulatedBroker broker) {
    return new SimulatedKafkaClient(
        fixture.cluster, fixture.client.getEnvironment(), broker, SimulatedKafkaClient.JAVA);
  }

  /** Returns the arrays at any depth, and the strings that are in no array. */
  private static Stream<Field> listArraysAndStrings(Schema schema) {
    return Stream.of(schema.fields())
        .map(field -> field.def)
        .flatMap(field ->
            Stream.concat(
                Stream.of(field)
                    .filter(_ -> field.type.isArray() || getTypeName(field.type).equals("STRING")),
                field.type.arrayElementType().orElse(null) instanceof Schema entry
                    ? listArraysAndStrings(entry).filter(nested -> nested.type.isArray())
                    : Stream.empty()));
  }

  /** {@code index} is that of the enclosing entry of {@code inflated}, or -1 outside of it. */
  private static Struct createStruct(Schema schema, Field inflated, Content content, int index) {
    var struct = new Struct(schema);
    for (BoundField field : schema.fields()) {
      boolean isInflated = field.def.equals(inflated);
      Type type = field.def.type;
      struct.set(
          field,
          type.isArray()
              ? IntStream.range(0, isInflated ? content.getEntryCount() : 1)
                  .mapToObj(entryIndex ->
                      createValue(
                          type.arrayElementType().orElseThrow(),
                          inflated,
                          content,
                          isInflated ? entryIndex : index))
                  .toArray()
              : createValue(type, inflated, content, isInflated ? 0 : index));
    }
    return struct;
  }

  private static Object createValue(Type type, Field inflated, Content content, int index) {
    if (type instanceof Schema schema) {
      return createStruct(schema, inflated, content, index);
    }
    int number =
        index < 0 || content == Content.EQUAL
            ? 0
            : content == Content.COLLIDING ? index * 6143 : Integer.MAX_VALUE - index;
    return switch (getTypeName(type)) {
      case "BOOLEAN" -> false;
      case "INT8" -> ConfigResource.Type.TOPIC.id();
      case "INT16" -> (short) 1;
      case "INT32" -> number;
      case "INT64" -> (long) number;
      case "FLOAT64" -> (double) number;
      case "UUID" -> new Uuid(number, number);
      case "STRING" -> index < 0 ? TOPIC : content.createString(index);
      case "BYTES" -> ByteBuffer.allocate(0);
      case "RECORDS" -> MemoryRecords.EMPTY;
      case "TAGGED_FIELDS" -> new TreeMap<Integer, Object>();
      default -> throw new AssertionError("no generator for type=" + type);
    };
  }

  private static String getTypeName(Type type) {
    return ((Type.DocumentedType) type).typeName().replace("COMPACT_", "").replace("NULLABLE_", "");
  }

  private static ByteBuffer encodeStruct(Struct struct) {
    ByteBuffer body = ByteBuffer.allocate(struct.sizeOf());
    struct.writeTo(body);
    return ByteBuffer.wrap(
        new String(body.array(), ISO_8859_1)
            .replace(INVALID_MARKER, "\u00ff".repeat(INVALID_MARKER.length()))
            .getBytes(ISO_8859_1));
  }
}
