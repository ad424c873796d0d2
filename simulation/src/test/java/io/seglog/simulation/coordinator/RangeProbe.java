package io.seglog.simulation.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.seglog.client.admin.AdminCore;
import io.seglog.client.admin.RangeDescription;
import io.seglog.client.admin.TopicDescription;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.replication.RollTarget;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.server.Broker;
import io.seglog.server.BrokerSettings;
import io.seglog.server.DataLoop;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.register.RegisterCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Reads and disturbs the one range of a topic. */
final class RangeProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  final String topic;
  final RangeId rangeId;
  private final TransactionCluster cluster;
  private final ClientContext client;
  private final TopicRange range;

  RangeProbe(TransactionCluster cluster, String topic, Map<String, String> config) {
    this.cluster = cluster;
    this.topic = topic;
    client = cluster.shards.cluster.addClient(TIMEOUT);
    range = new TopicRange(topic, 0);
    TopicInfo info =
        this.<TopicInfo>callAdmin((admin, done) -> admin.createTopic(topic, 1, config, done));
    rangeId = TopicId.fromKey(info.getTopicId()).getRangeId(0);
  }

  <T> T callAdmin(BiConsumer<AdminCore, Consumer<Result<T>>> call) {
    Result<T> result =
        cluster.simulator.awaitResult(done -> call.accept(new AdminCore(client), done));
    assertThat(result.isSuccess()).as("result=%s", result).isTrue();
    return result.getValue();
  }

  RangeDescription describeRange() {
    return this.<TopicDescription>callAdmin((admin, done) -> admin.describeTopic(topic, done))
        .ranges()
        .getFirst();
  }

  long findOffset(long timestamp, Isolation isolation) {
    return this.<FindOffsetResponse>callAdmin(
            (admin, done) -> admin.findOffset(range, timestamp, isolation, done))
        .getOffset();
  }

  long findEndOffset(Isolation isolation) {
    return findOffset(ClientMethods.LATEST_TIMESTAMP, isolation);
  }

  void trimRange(long startOffset) {
    this.<Long>callAdmin((admin, done) -> admin.trimRange(range, startOffset, done));
  }

  SimulatedBroker getLeader() {
    return getBroker(describeRange().route().getLeaderId());
  }

  SimulatedBroker getBroker(int brokerId) {
    return cluster.shards.cluster.findBroker(brokerId).orElseThrow();
  }

  /**
   * Seals the active segment, if there is one, and hands the range to a follower if it {@code
   * moves}.
   */
  void sealSegment(boolean moves) {
    Route route = describeRange().route();
    if (route.getFollowerIdsCount() > 0) {
      var target = new RollTarget(moves ? route.getFollowerIds(0) : route.getLeaderId(), List.of());
      cluster.retryUntilPresent(() -> {
        DataLoop loop = getLoop(getBroker(route.getLeaderId()));
        loop.getEventLoop().execute(() -> loop.replication().rollRange(rangeId, target));
        cluster.simulator.runFor(Duration.ofMillis(30));
        return Optional.of(describeRange().route())
            .filter(next -> next.getEpoch() > route.getEpoch());
      });
    }
  }

  /** Calls the range's leader as a coordinator does. */
  <Q extends MessageLite, R extends MessageLite> Result<R> callLeader(
      RpcMethod<Q, R> method, Q request) {
    return callBroker(getLeader(), method, request);
  }

  <Q extends MessageLite, R extends MessageLite> Result<R> callBroker(
      SimulatedBroker broker, RpcMethod<Q, R> method, Q request) {
    Broker instance = RegisterCluster.getInstance(broker);
    Endpoint endpoint = Endpoint.ofRange(instance.context().info(), rangeId);
    return cluster.simulator.awaitResult(done ->
        instance
            .getEventLoop()
            .execute(() ->
                instance
                    .controlLoop()
                    .rpc()
                    .call(endpoint, method, request, TIMEOUT.toNanos(), done)));
  }

  DataLoop getLoop(SimulatedBroker broker) {
    List<DataLoop> loops = RegisterCluster.getInstance(broker).dataLoops();
    return loops.get(rangeId.getLoopIndex(loops.size()));
  }

  /** Requires that every kind of {@code read_committed} reader gets exactly {@code expected}. */
  void verifyCommittedValues(List<String> expected) {
    long startOffset = findOffset(ClientMethods.EARLIEST_TIMESTAMP, Isolation.READ_COMMITTED);
    long endOffset = findEndOffset(Isolation.READ_COMMITTED);
    assertThat(
            fetchValues(this::getLeader, SimulatedKafkaClient.JAVA, false, startOffset, endOffset))
        .as("leader of %s", topic)
        .isEqualTo(expected);
    assertThat(
            fetchValues(
                this::getFollowerOrLeader, SimulatedKafkaClient.JAVA, true, startOffset, endOffset))
        .as("follower of %s", topic)
        .isEqualTo(expected);
    assertThat(fetchValues(cluster::drawBroker, "kafkajs", false, startOffset, endOffset))
        .as("gateway of %s", topic)
        .isEqualTo(expected);
    assertThat(consumeValues(Isolation.READ_COMMITTED, expected.size()))
        .as("native consumer of %s", topic)
        .isEqualTo(expected);
  }

  /**
   * Returns what a native consumer gets from the start, until shortly after {@code minCount}
   * records.
   */
  List<String> consumeValues(Isolation isolation, int minCount) {
    var values = new ArrayList<String>();
    var handler =
        new RecordHandler() {
          @Override
          public void onRecord(TopicRange source, RecordCursor record) {
            values.add(new String(requireNonNull(record.copyValue()), StandardCharsets.UTF_8));
          }

          @Override
          public void onFailure(TopicRange source, Failure failure) {
            values.add(failure.toString());
          }
        };
    try (var consumer =
        new ConsumerCore(client, ConsumerConfig.DEFAULT.withIsolation(isolation), handler)) {
      consumer.assign(range, StartPosition.EARLIEST);
      var _ = cluster.simulator.tryRunUntil(() -> values.size() >= minCount, TIMEOUT);
      cluster.simulator.runFor(Duration.ofMillis(100));
    }
    return values;
  }

  private SimulatedBroker getFollowerOrLeader() {
    Route route = describeRange().route();
    return route.getFollowerIdsList().stream()
        .map(this::getBroker)
        .filter(SimulatedBroker::isReady)
        .findFirst()
        .orElseGet(() -> getBroker(route.getLeaderId()));
  }

  /** Applies no list of aborts, and fetches once more at {@code endOffset}. */
  private List<String> fetchValues(
      Supplier<SimulatedBroker> brokers,
      String softwareName,
      boolean namesRack,
      long startOffset,
      long endOffset) {
    var values = new ArrayList<String>();
    long offset = startOffset;
    for (boolean isLast = false; !isLast; ) {
      long fetchOffset = offset;
      isLast = offset >= endOffset;
      FetchResponseData.PartitionData partition =
          cluster.retryUntilPresent(() -> {
            SimulatedBroker broker = brokers.get();
            String rack = namesRack ? broker.getSettings().getValue(BrokerSettings.DATACENTER) : "";
            SimulatedKafkaClient connection = cluster.connect(broker, softwareName);
            var request =
                SimulatedKafkaClient.createFetchRequest(topic, rack, fetchOffset)
                    .setIsolationLevel((byte) 1)
                    .setMaxWaitMs(20);
            var response = (FetchResponseData) connection.callApi(request, 11);
            connection.close();
            return Optional.of(response.responses().getFirst().partitions().getFirst())
                .filter(data ->
                    data.errorCode() == 0
                        && data.lastStableOffset() >= endOffset
                        && (fetchOffset >= endOffset || data.records().sizeInBytes() > 0));
          });
      for (RecordBatch batch : ((MemoryRecords) partition.records()).batches()) {
        assertThat(batch.nextOffset()).isLessThanOrEqualTo(partition.lastStableOffset());
        if (!batch.isControlBatch()) {
          batch.forEach(record -> {
            if (record.offset() >= fetchOffset) {
              values.add(StandardCharsets.UTF_8.decode(record.value()).toString());
            }
          });
        }
        offset = batch.nextOffset();
      }
    }
    return values;
  }
}
