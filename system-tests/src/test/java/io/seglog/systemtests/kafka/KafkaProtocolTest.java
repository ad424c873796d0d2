package io.seglog.systemtests.kafka;

import static io.seglog.systemtests.kafka.WireTopic.FETCH_VERSION;
import static io.seglog.systemtests.kafka.WireTopic.PRODUCE_VERSION;
import static io.seglog.systemtests.kafka.WireTopic.createBatch;
import static io.seglog.systemtests.kafka.WireTopic.getFetchResults;
import static io.seglog.systemtests.kafka.WireTopic.getProduceResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.protocol.message.Route;
import io.seglog.systemtests.ClusterExtension;
import io.seglog.systemtests.TestCluster;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends exact requests, valid and invalid, to a healthy cluster. */
class KafkaProtocolTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          3,
          Map.of(
              "data.loops", "2", "kafka.memory.bytes", "1MiB", "kafka.auto.create.topics", "true"));

  /** A client that is newer than the broker must be able to negotiate. */
  @Test
  void answersUnknownApiVersionsVersionInVersionZero() {
    try (var connection = new WireClient(CLUSTER, 0)) {
      connection.sendBytes(HexFormat.of().parseHex("000000080012006300000007"));
      ByteBuffer frame = connection.receiveFrame();
      assertThat(frame.getInt()).isEqualTo(7);
      var refusal = new ApiVersionsResponseData(new ByteBufferAccessor(frame), (short) 0);
      assertThat(refusal.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
      assertThat(refusal.apiKeys())
          .extracting(ApiVersionsResponseData.ApiVersion::apiKey)
          .containsExactly(ApiKeys.API_VERSIONS.id);
      var versions = (ApiVersionsResponseData) connection.callApi(new ApiVersionsRequestData(), 2);
      assertThat(versions.errorCode()).isZero();
      assertThat(versions.apiKeys().find(ApiKeys.PRODUCE.id).minVersion()).isZero();
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "negative frame size, ffffffff",
    "oversized frame, 7fffffff",
    "truncated header, 000000020003",
    "unknown API, 0000000a7000000000000001ffff",
    "unsupported version, 0000000a0000000200000001ffff",
    "truncated body, 0000000b0003000100000001ffff00",
    "array longer than the frame, 0000000e0003000100000001ffff7fffffff"
  })
  void closesOnlyTheConnectionWithMalformedRequest(String description, String hexBytes) {
    try (var healthy = new WireClient(CLUSTER, 0);
        var malformed = new WireClient(CLUSTER, 0)) {
      malformed.sendBytes(HexFormat.of().parseHex(hexBytes));
      assertThatThrownBy(malformed::receiveFrame, description)
          .hasCauseInstanceOf(EOFException.class);
      assertThat(describeTopics(healthy, List.of(), false).brokers()).hasSize(3);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000, 20_000})
  void closesConnectionWhoseSessionOrRequestExceedsMemoryLimit(int partitionCount) {
    WireTopic topic = createTopic(1);
    try (WireClient leader = topic.connectToLeader(0)) {
      leader.sendRequest(
          topic.createFetch(IntStream.range(0, partitionCount).boxed().toList(), 0), FETCH_VERSION);
      assertThatThrownBy(leader::receiveFrame).hasCauseInstanceOf(EOFException.class);
    }
    topic.produceWithRetries(0, createBatch(1, 0, 10));
    assertThat(topic.fetchFirstBatch(0).producerId()).isEqualTo(1);
  }

  @Test
  void refusesInvalidBatchesAndStoresNothing() {
    WireTopic topic = createTopic(1);
    MemoryRecords damaged = createBatch(1, 0, 100);
    damaged.buffer().put(100, (byte) 1);
    var bombRecords = new SimpleRecord[1024];
    Arrays.fill(bombRecords, new SimpleRecord(new byte[1 << 20]));
    MemoryRecords decompressionBomb =
        MemoryRecords.withRecords(Compression.zstd().build(), bombRecords);
    MemoryRecords transactional =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE, 1, (short) 0, 0, new SimpleRecord(new byte[1]));
    MemoryRecords oldFormat =
        MemoryRecords.withRecords(
            RecordBatch.MAGIC_VALUE_V1, Compression.NONE, new SimpleRecord(new byte[100]));
    try (WireClient leader = topic.connectToLeader(0)) {
      for (MemoryRecords batch :
          List.of(damaged, decompressionBomb, transactional, oldFormat, MemoryRecords.EMPTY)) {
        assertThat(topic.produceBatch(leader, 0, batch).errorCode())
            .isEqualTo(Errors.INVALID_RECORD.code());
      }
      assertThat(topic.produceBatch(leader, 0, createBatch(1, 0, 2 << 20)).errorCode())
          .isEqualTo(Errors.MESSAGE_TOO_LARGE.code());
      for (int index : List.of(-1, 1, Integer.MIN_VALUE)) {
        assertThat(topic.produceBatch(leader, index, createBatch(1, 0, 1)).errorCode())
            .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
      }
      assertThat(topic.produceBatch(leader, 0, createBatch(1, 0, 1)).baseOffset()).isZero();
    }
  }

  /** The first batches wait for the topic's id and for its first segment. */
  @Test
  void storesPipelinedBatchesInOrderRightAfterCreation() {
    WireTopic topic = createTopic(1);
    try (WireClient leader = topic.connectToLeader(0)) {
      for (int sequence = 0; sequence < 5; sequence++) {
        leader.sendRequest(topic.createProduce(0, createBatch(1, sequence, 10)), PRODUCE_VERSION);
      }
      leader.sendRequest(WireClient.createHandshake(), 3);
      for (int offset = 0; offset < 5; offset++) {
        assertThat(getProduceResult(leader.receiveResponse()).baseOffset()).isEqualTo(offset);
      }
      assertThat(leader.receiveResponse()).isInstanceOf(ApiVersionsResponseData.class);
      assertThat(topic.produceBatch(leader, 0, createBatch(2, 1, 10)).errorCode())
          .isEqualTo(Errors.NOT_ENOUGH_REPLICAS.code());
      assertThat(topic.produceBatch(leader, 0, createBatch(1, 100, 10)).errorCode())
          .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
    }
  }

  @Test
  void storesUnacknowledgedBatchesOfProducerThatClosesAtOnce() {
    WireTopic topic = createTopic(1);
    topic.produceWithRetries(0, createBatch(1, 0, 10));
    int batchCount = 500;
    try (WireClient leader = topic.connectToLeader(0)) {
      for (int offset = 1; offset < batchCount; offset++) {
        MemoryRecords batch =
            MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
        leader.sendRequest(topic.createProduce(0, batch).setAcks((short) 0), PRODUCE_VERSION);
      }
    }
    TestCluster.waitUntil("all batches are stored", () -> topic.findEndOffset(0) == batchCount);
  }

  @Test
  void servesEveryAdvertisedVersionOfProduceFetchAndMetadata() {
    WireTopic topic = createTopic(1);
    try (WireClient leader = topic.connectToLeader(0);
        var follower = WireClient.connectNamed(CLUSTER, (topic.findLeaderId(0) + 1) % 3);
        var gateway = new WireClient(CLUSTER, (topic.findLeaderId(0) + 1) % 3)) {
      for (int version = 3; version <= 13; version++) {
        ProduceRequestData request = topic.createProduce(0, createBatch(version, 0, 10));
        assertThat(getProduceResult(leader.callApi(request, version)).baseOffset())
            .isEqualTo(version - 3);
        assertThat(getProduceResult(follower.callApi(request, version)).errorCode())
            .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
        assertThat(getProduceResult(gateway.callApi(request, version)).baseOffset())
            .isEqualTo(version - 3);
      }
      for (int version = 4; version <= FETCH_VERSION; version++) {
        FetchRequestData request = topic.createFetch(List.of(0), 0);
        assertThat(countRecords(leader.callApi(request, version))).isEqualTo(Map.of(0, 11L));
        assertThat(getFetchResults(follower.callApi(request, version)).getFirst().errorCode())
            .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
      }
      for (int version = 0; version <= 13; version++) {
        var request =
            new MetadataRequestData()
                .setTopics(MetadataRequest.convertToMetadataRequestTopic(List.of(topic.name())));
        assertThat(
                ((MetadataResponseData) follower.callApi(request, version))
                    .topics()
                    .find(topic.name())
                    .partitions()
                    .getFirst()
                    .isrNodes())
            .hasSize(3);
      }
    }
  }

  @Test
  void completesLongPollWithLaterUnacknowledgedProduceOfSameConnection() {
    WireTopic topic = createTopic(1);
    try (WireClient leader = topic.connectToLeader(0)) {
      leader.sendRequest(topic.createFetch(List.of(0), 0).setMinBytes(2500), FETCH_VERSION);
      topic.produceWithRetries(0, createBatch(1, 0, 1000));
      topic.produceWithRetries(0, createBatch(1, 1, 1000));
      leader.sendRequest(
          topic.createProduce(0, createBatch(1, 2, 1000)).setAcks((short) 0), PRODUCE_VERSION);
      assertThat(countRecords(leader.receiveResponse())).isEqualTo(Map.of(0, 3L));
      for (long offset : List.of(-1L, 4L)) {
        assertThat(
                getFetchResults(
                        leader.callApi(topic.createFetch(List.of(0), offset), FETCH_VERSION))
                    .getFirst()
                    .errorCode())
            .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
      }
    }
  }

  /** The Java client does this when a failed lookup has left it without a topic's id. */
  @Test
  void refusesSwitchFromTopicIdsToNamesWithinSession() {
    WireTopic topic = createTopic(1);
    topic.produceWithRetries(0, createBatch(1, 0, 10));
    try (WireClient leader = topic.connectToLeader(0)) {
      FetchRequestData request = topic.createFetch(List.of(0), 0).setSessionEpoch(0);
      var full = (FetchResponseData) leader.callApi(request, FETCH_VERSION);

      var byName =
          (FetchResponseData)
              leader.callApi(request.setSessionId(full.sessionId()).setSessionEpoch(1), 12);

      assertThat(byName.errorCode()).isEqualTo(Errors.FETCH_SESSION_TOPIC_ID_ERROR.code());
    }
  }

  @Test
  void sendsOnlyChangedPartitionsInSession() {
    WireTopic topic = createTopic(30);
    List<Integer> indexes = fillPartitionsOfFirstLeader(topic);
    try (WireClient leader = topic.connectToLeader(0)) {
      var full =
          (FetchResponseData)
              leader.callApi(
                  topic
                      .createFetch(indexes, 0)
                      .setSessionEpoch(0)
                      .setMinBytes(indexes.size() * createBatch(1, 0, 1000).sizeInBytes()),
                  FETCH_VERSION);
      assertThat(countRecords(full)).containsOnlyKeys(indexes);

      leader.sendRequest(
          topic.createFetch(indexes, 1).setSessionId(full.sessionId()).setSessionEpoch(1),
          FETCH_VERSION);
      topic.produceWithRetries(0, createBatch(1, 1, 10));
      assertThat(getFetchResults(leader.receiveResponse()))
          .extracting(FetchResponseData.PartitionData::partitionIndex)
          .containsExactly(0);

      FetchRequestData unchanged = topic.createFetch(List.of(), 0).setSessionId(full.sessionId());
      assertThat(countRecords(leader.callApi(unchanged.setSessionEpoch(2), FETCH_VERSION)))
          .isEqualTo(Map.of(0, 1L));
      assertThat(((FetchResponseData) leader.callApi(unchanged, FETCH_VERSION)).errorCode())
          .isEqualTo(Errors.INVALID_FETCH_SESSION_EPOCH.code());

      unchanged
          .setSessionEpoch(3)
          .setMaxWaitMs(50)
          .forgottenTopicsData()
          .add(new ForgottenTopic().setTopicId(topic.id()).setPartitions(List.of(0)));
      assertThat(getFetchResults(leader.callApi(unchanged, FETCH_VERSION))).isEmpty();
      assertThat(
              ((FetchResponseData)
                      leader.callApi(unchanged.setSessionId(full.sessionId() + 1), FETCH_VERSION))
                  .errorCode())
          .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
    }
  }

  @Test
  void rotatesPartitionsWhenResponseLimitIsBelowOneBatch() {
    WireTopic topic = createTopic(30);
    List<Integer> indexes = fillPartitionsOfFirstLeader(topic);
    var servedIndexes = new HashSet<Integer>();
    try (WireClient leader = topic.connectToLeader(0)) {
      for (int count = 0; count < 2 * indexes.size(); count++) {
        Map<Integer, Long> counts =
            countRecords(
                leader.callApi(topic.createFetch(indexes, 0).setMaxBytes(1), FETCH_VERSION));
        assertThat(counts).as("at most one batch per data loop").hasSizeBetween(1, 2);
        servedIndexes.addAll(counts.keySet());
      }
    }
    assertThat(servedIndexes).containsExactlyInAnyOrderElementsOf(indexes);
  }

  @Test
  void acceptsFirstBatchOfNewConnectionAfterTopicIsRecreated() {
    // Seven incarnations on three brokers with two loops repeat at least one loop's cache.
    for (int count = 0; count < 7; count++) {
      CLUSTER.getAdmin().createTopic("recreated", 1, Map.of()).join();
      var topic = new WireTopic(CLUSTER, "recreated");
      try (WireClient leader = topic.connectToLeader(0)) {
        assertThat(topic.produceBatch(leader, 0, createBatch(1, 0, 10)).errorCode()).isZero();
      }
      CLUSTER.getAdmin().deleteTopic("recreated").join();
    }
  }

  @Test
  void createsMissingTopicOnlyIfRequestAllowsIt() {
    try (var connection = new WireClient(CLUSTER, 0)) {
      assertThat(
              describeTopics(connection, List.of("missing"), false)
                  .topics()
                  .find("missing")
                  .errorCode())
          .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
      var topics = describeTopics(connection, List.of("missing", "illegal name"), true).topics();
      assertThat(topics.find("missing").partitions()).hasSize(1);
      assertThat(topics.find("illegal name").errorCode())
          .isEqualTo(Errors.INVALID_TOPIC_EXCEPTION.code());
    }
  }

  /** Some clients request all topics by default. */
  @Test
  void listsEveryPartitionNearMemoryLimit() {
    List<WireTopic> smallTopics = Stream.generate(() -> createTopic(1)).limit(8).toList();
    List<String> names = List.of("large-1", "large-2", "large-3", "large-4");
    names.forEach(name -> CLUSTER.getAdmin().createTopic(name, 10_000, Map.of()).join());
    try (var connection = new WireClient(CLUSTER, 0)) {
      var topics =
          ((MetadataResponseData) connection.callApi(new MetadataRequestData().setTopics(null), 12))
              .topics();
      assertThat(smallTopics)
          .allSatisfy(small -> assertThat(topics.find(small.name()).partitions()).hasSize(1));
      assertThat(names)
          .extracting(name ->
              Errors.forCode(topics.find(name).errorCode())
                  + " "
                  + topics.find(name).partitions().size())
          .containsOnly("NONE 10000");
      assertThat(describeTopics(connection, names, false).topics())
          .hasSameSizeAs(names)
          .allSatisfy(topic -> assertThat(topic.partitions()).hasSize(10_000));
      assertThat(describeTopics(connection, List.of(), false).topics()).isEmpty();
    }
  }

  private static WireTopic createTopic(int partitionCount) {
    return WireTopic.createTopic(CLUSTER, partitionCount, Map.of());
  }

  private static List<Integer> fillPartitionsOfFirstLeader(WireTopic topic) {
    List<Route> routes = topic.lookUpTopic().getRoutesList();
    List<Integer> indexes =
        IntStream.range(0, routes.size())
            .filter(index -> routes.get(index).getLeaderId() == routes.getFirst().getLeaderId())
            .boxed()
            .toList();
    indexes.forEach(index -> topic.produceWithRetries(index, createBatch(1, 0, 1000)));
    return indexes;
  }

  private static MetadataResponseData describeTopics(
      WireClient connection, List<String> names, boolean allowsCreation) {
    return (MetadataResponseData)
        connection.callApi(
            new MetadataRequestData()
                .setTopics(MetadataRequest.convertToMetadataRequestTopic(names))
                .setAllowAutoTopicCreation(allowsCreation),
            12);
  }

  /** Returns the record count of each partition that has records. */
  private static Map<Integer, Long> countRecords(ApiMessage response) {
    var countsByIndex = new HashMap<Integer, Long>();
    for (FetchResponseData.PartitionData partition : getFetchResults(response)) {
      FetchResponse.recordsOrFail(partition)
          .records()
          .forEach(_ -> countsByIndex.merge(partition.partitionIndex(), 1L, Long::sum));
    }
    return countsByIndex;
  }
}
