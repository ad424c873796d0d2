package io.seglog.simulation.coordinator;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.metadata.register.RegisterFunction;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.TransactionalIdRecord;
import io.seglog.runtime.Environment;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.server.ControlLoop;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.register.RegisterCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.jspecify.annotations.Nullable;

/** A simulated cluster with topics of one range, and a Kafka client's view of their contents. */
final class TransactionCluster {
  static final String GROUP = TransactionRequests.DEFAULT_GROUP;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  final RegisterCluster shards;
  final Simulator simulator;
  private final Environment clientEnvironment;

  TransactionCluster(long seed, int brokerCount, Settings settings, String... topicNames) {
    shards = new RegisterCluster(seed, brokerCount, 3, settings);
    simulator = shards.simulator;
    clientEnvironment = shards.cluster.addClient(TIMEOUT).getEnvironment();
    Arrays.stream(topicNames).forEach(this::createTopic);
  }

  /** Returns two ids with the same hash. */
  static List<String> findCollidingIds() {
    var idsByHash = new HashMap<Integer, String>();
    for (long index = 0; ; index++) {
      String id = Long.toHexString(Hashes.mixBits(index));
      String earlierId = idsByHash.put(TopicNames.hashName(id), id);
      if (earlierId != null) {
        return List.of(earlierId, id);
      }
    }
  }

  void createTopic(String name) {
    Result<TopicInfo> topic =
        simulator.awaitResult(done -> shards.admin.createTopic(name, 1, Map.of(), done));
    assertThat(topic.isSuccess()).isTrue();
  }

  SimulatedBroker drawBroker() {
    List<SimulatedBroker> readyBrokers =
        shards.cluster.getBrokers().stream().filter(SimulatedBroker::isReady).toList();
    return shards.cluster.getSampler().drawElements(readyBrokers, 1).getFirst();
  }

  ControlLoop drawControlLoop() {
    return RegisterCluster.getInstance(drawBroker()).controlLoop();
  }

  SimulatedKafkaClient connect(SimulatedBroker broker, String softwareName) {
    if (softwareName.equals("kafkajs")) {
      return new SimulatedKafkaClient(shards.cluster, clientEnvironment, broker);
    }
    return new SimulatedKafkaClient(shards.cluster, clientEnvironment, broker, softwareName);
  }

  /** Returns the leader that Metadata names, or any broker if that one is not running. */
  SimulatedBroker findLeader(String topic) {
    var request =
        new MetadataRequestData()
            .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(topic)));
    var response = (MetadataResponseData) callOnce(drawBroker(), request, 12);
    return response.topics().find(topic).partitions().stream()
        .findFirst()
        .map(partition -> findReadyBroker(partition.leaderId()))
        .orElseGet(this::drawBroker);
  }

  SimulatedBroker findCoordinator(FindCoordinatorRequest.CoordinatorType type, String key) {
    var request = new FindCoordinatorRequestData().setKeyType(type.id()).setKey(key);
    return findReadyBroker(
        ((FindCoordinatorResponseData) callOnce(drawBroker(), request, 3)).nodeId());
  }

  ApiMessage callOnce(SimulatedBroker broker, ApiMessage request, int version) {
    SimulatedKafkaClient client = connect(broker, SimulatedKafkaClient.JAVA);
    ApiMessage response = client.callApi(request, version);
    client.close();
    return response;
  }

  /** Repeats {@code attempt} every 100 ms until it has a result. */
  <T> T retryUntilPresent(Supplier<Optional<T>> attempt) {
    long deadlineNanos = simulator.getNanoTime() + TIMEOUT.toNanos();
    Optional<T> result = attempt.get();
    while (result.isEmpty()) {
      assertThat(simulator.getNanoTime()).as("time of the next retry").isLessThan(deadlineNanos);
      simulator.runFor(Duration.ofMillis(100));
      result = attempt.get();
    }
    return result.get();
  }

  /** Waits until the last stable offset is the end, and returns the committed values. */
  List<String> readCommittedValues(String topic) {
    return readCommittedValues(topic, 0);
  }

  List<String> readCommittedValues(String topic, long startOffset) {
    var values = new ArrayList<String>();
    long offset = startOffset;
    while (true) {
      long fetchOffset = offset;
      FetchResponseData.PartitionData partition =
          retryUntilPresent(() ->
              Optional.of(fetchCommitted(topic, fetchOffset))
                  .filter(data ->
                      data.errorCode() == 0 && data.lastStableOffset() == data.highWatermark()));
      if (offset >= partition.highWatermark()) {
        return values;
      }
      var aborts = new ArrayDeque<>(requireNonNullElse(partition.abortedTransactions(), List.of()));
      var abortedProducerIds = new HashSet<Long>();
      for (RecordBatch batch : ((MemoryRecords) partition.records()).batches()) {
        while (!aborts.isEmpty() && aborts.getFirst().firstOffset() <= batch.lastOffset()) {
          abortedProducerIds.add(aborts.remove().producerId());
        }
        if (batch.isControlBatch()) {
          if (ControlRecordType.parse(batch.iterator().next().key()) == ControlRecordType.ABORT) {
            abortedProducerIds.remove(batch.producerId());
          }
        } else if (!abortedProducerIds.contains(batch.producerId())) {
          batch.forEach(
              record -> values.add(StandardCharsets.UTF_8.decode(record.value()).toString()));
        }
        offset = batch.nextOffset();
      }
    }
  }

  FetchResponseData.PartitionData fetchCommitted(String topic, long offset) {
    FetchRequestData request =
        SimulatedKafkaClient.createFetchRequest(topic, "", offset)
            .setIsolationLevel((byte) 1)
            .setMaxWaitMs(0);
    return ((FetchResponseData) callOnce(findLeader(topic), request, 12))
        .responses()
        .getFirst()
        .partitions()
        .getFirst();
  }

  /** Returns the group's offset, or nothing if it is unstable. */
  Optional<Long> fetchOffset(String topic, boolean requiresStable) {
    OffsetFetchRequestData request =
        TransactionRequests.createOffsetFetch(GROUP, topic, requiresStable);
    var partition =
        retryUntilPresent(() ->
                Optional.of((OffsetFetchResponseData) callOnce(drawBroker(), request, 7))
                    .filter(response -> response.errorCode() == 0))
            .topics()
            .getFirst()
            .partitions()
            .getFirst();
    assertThat(Errors.forCode(partition.errorCode()))
        .isIn(Errors.NONE, Errors.UNSTABLE_OFFSET_COMMIT);
    return Optional.of(partition.committedOffset()).filter(_ -> partition.errorCode() == 0);
  }

  Optional<TransactionalIdRecord> readRecord(String id) {
    Result<Optional<ByteString>> value =
        simulator.awaitResult(done ->
            drawControlLoop().registers().readValue(createKey(id), TIMEOUT.toNanos(), done));
    return value.getValue().map(TransactionCluster::parseRecord);
  }

  /** Changes the id's register directly. A null result of {@code change} deletes it. */
  void changeRecord(
      String id,
      Function<TransactionalIdRecord.Builder, TransactionalIdRecord.@Nullable Builder> change) {
    Optional<ByteString> value =
        readRecord(id)
            .map(TransactionalIdRecord::toBuilder)
            .map(change)
            .map(record -> record.build().toByteString());
    Result<Boolean> result =
        simulator.awaitResult(done ->
            drawControlLoop()
                .registers()
                .updateValue(
                    createKey(id),
                    _ -> new RegisterFunction.Change<>(value, true),
                    TIMEOUT.toNanos(),
                    done));
    assertThat(result.isSuccess()).isTrue();
  }

  /** Asks a broker for an outcome, as a participant does. */
  TransactionOutcome resolveOutcome(TransactionKey transaction) {
    ControlLoop control = drawControlLoop();
    Result<TransactionOutcome> outcome =
        simulator.awaitResult(done ->
            control
                .transactions()
                .createLoopResolver(control.rpc(), 0)
                .resolveOutcome(transaction, 0, done));
    return outcome.getValue();
  }

  /** Restarts every broker, which empties all caches. */
  void restartBrokers() {
    shards.cluster.getBrokers().forEach(broker -> broker.getMachine().killProcess());
    shards.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    shards.awaitHealth();
  }

  private SimulatedBroker findReadyBroker(int brokerId) {
    return shards
        .cluster
        .findBroker(brokerId)
        .filter(SimulatedBroker::isReady)
        .orElseGet(this::drawBroker);
  }

  private static RegisterKey createKey(String id) {
    return RegisterKey.newBuilder()
        .setNamespace(1)
        .setHash(TopicNames.hashName(id))
        .setName(id)
        .build();
  }

  private static TransactionalIdRecord parseRecord(ByteString value) {
    try {
      return TransactionalIdRecord.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }
}
