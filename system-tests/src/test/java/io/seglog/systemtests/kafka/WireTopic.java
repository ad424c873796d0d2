package io.seglog.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.seglog.client.common.TopicRange;
import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.systemtests.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Builds the Kafka requests of one topic, for versions that use either its name or its id. */
record WireTopic(TestCluster cluster, String name, Uuid id) {
  static final int PRODUCE_VERSION = 12;
  static final int FETCH_VERSION = 17;

  WireTopic(TestCluster cluster, String name) {
    this(
        cluster, name, TopicUuids.toUuid(cluster.getAdmin().lookupTopic(name).join().getTopicId()));
  }

  static WireTopic createTopic(
      TestCluster cluster, int partitionCount, Map<String, String> config) {
    return new WireTopic(
        cluster,
        cluster
            .getAdmin()
            .createTopic("topic-" + UUID.randomUUID(), partitionCount, config)
            .join()
            .getName());
  }

  static MemoryRecords createBatch(long producerId, int sequence, int valueSizeBytes) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE,
        producerId,
        (short) 0,
        sequence,
        new SimpleRecord(1, new byte[valueSizeBytes]));
  }

  static PartitionProduceResponse getProduceResult(ApiMessage response) {
    return ((ProduceResponseData) response)
        .responses()
        .iterator()
        .next()
        .partitionResponses()
        .getFirst();
  }

  static List<FetchResponseData.PartitionData> getFetchResults(ApiMessage response) {
    return ((FetchResponseData) response)
        .responses().stream().flatMap(topic -> topic.partitions().stream()).toList();
  }

  TopicInfo lookUpTopic() {
    return cluster.getAdmin().lookupTopic(name).join();
  }

  int findLeaderId(int index) {
    return lookUpTopic().getRoutes(index).getLeaderId();
  }

  WireClient connectToLeader(int index) {
    return WireClient.connectNamed(cluster, findLeaderId(index));
  }

  long findEndOffset(int index) {
    return cluster
        .getAdmin()
        .findOffset(new TopicRange(name, index), ClientMethods.LATEST_TIMESTAMP)
        .join()
        .getOffset();
  }

  /** Returns all values of partition 0. */
  List<String> readValues() {
    try (var consumer = new JavaClients(cluster).createConsumer(name, "none")) {
      return JavaClients.pollValues(consumer, (int) findEndOffset(0));
    }
  }

  Set<Integer> listSegmentLeaderIds(int index) {
    JsonObject topic =
        cluster.runCommand("topic describe --json " + name).parseJson().getAsJsonObject();
    return topic
        .getAsJsonArray("ranges")
        .get(index)
        .getAsJsonObject()
        .getAsJsonArray("segments")
        .asList()
        .stream()
        .map(segment -> segment.getAsJsonObject().getAsJsonArray("replicas").get(0).getAsInt())
        .collect(Collectors.toSet());
  }

  ProduceRequestData createProduce(int index, MemoryRecords batch) {
    var request = new ProduceRequestData().setAcks((short) -1);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(name)
                .setTopicId(id)
                .setPartitionData(
                    List.of(new PartitionProduceData().setIndex(index).setRecords(batch))));
    return request;
  }

  PartitionProduceResponse produceBatch(WireClient connection, int index, MemoryRecords batch) {
    return getProduceResult(connection.callApi(createProduce(index, batch), PRODUCE_VERSION));
  }

  /**
   * Retries a batch at the current leader, requires every error to be retriable, and returns its
   * offset.
   */
  long produceWithRetries(int index, MemoryRecords batch) {
    var baseOffset = new AtomicLong();
    TestCluster.waitUntil(
        "the batch is acknowledged",
        () -> {
          try (WireClient leader = connectToLeader(index)) {
            PartitionProduceResponse result = produceBatch(leader, index, batch);
            baseOffset.set(result.baseOffset());
            return checkSuccessOrRetriable(result.errorCode());
          }
        });
    return baseOffset.get();
  }

  /** Returns whether {@code errorCode} is a success, and fails unless it is that or retriable. */
  static boolean checkSuccessOrRetriable(short errorCode) {
    if (errorCode != 0) {
      assertThat(Errors.forCode(errorCode).exception()).isInstanceOf(RetriableException.class);
    }
    return errorCode == 0;
  }

  /** Returns a fetch without a session, which waits for one byte. */
  FetchRequestData createFetch(List<Integer> indexes, long offset) {
    List<FetchPartition> partitions =
        indexes.stream()
            .map(index ->
                new FetchPartition()
                    .setPartition(index)
                    .setFetchOffset(offset)
                    .setPartitionMaxBytes(1 << 20))
            .toList();
    return new FetchRequestData()
        .setMinBytes(1)
        .setMaxWaitMs(Integer.MAX_VALUE)
        .setTopics(
            List.of(new FetchTopic().setTopic(name).setTopicId(id).setPartitions(partitions)));
  }

  /** Repeats the fetch as a consumer would, because one may be empty or meet a new leader. */
  RecordBatch fetchFirstBatch(int index) {
    var batches = new ArrayList<RecordBatch>();
    TestCluster.waitUntil(
        "a fetch returns a batch",
        () -> {
          try (WireClient leader = connectToLeader(index)) {
            ApiMessage response = leader.callApi(createFetch(List.of(index), 0), FETCH_VERSION);
            var result = getFetchResults(response).getFirst();
            assertThat(Errors.forCode(result.errorCode()))
                .isIn(Errors.NONE, Errors.NOT_LEADER_OR_FOLLOWER);
            FetchResponse.recordsOrFail(result).batches().forEach(batches::add);
            return !batches.isEmpty();
          }
        });
    return batches.getFirst();
  }

  ListOffsetsRequestData createLatestOffsetRequest() {
    var partition = new ListOffsetsPartition().setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
    return new ListOffsetsRequestData()
        .setTopics(List.of(new ListOffsetsTopic().setName(name).setPartitions(List.of(partition))));
  }
}
