package io.seglog.simulation.coordinator;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.admin.TopicListing;
import io.seglog.client.common.ClientContext;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Failure;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Creates new state of each {@link Kind} without end, and tolerates every refusal. */
final class LimitLoad {
  enum Kind {
    TOPIC,
    /** A new producer, whose records fill segments. */
    PRODUCER,
    GROUP,
    TRANSACTIONAL_ID
  }

  private static final String NAME_PREFIX = "load-";
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_RANGE_COUNT = 8;

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final ClientContext client;
  private final AdminCore admin;
  private final KafkaRoute groupRoute;
  private final KafkaRoute idRoute;
  private final List<String> topicNames = new ArrayList<>();
  private int nameCount;
  private int runningLoopCount;
  private boolean isRunning;

  LimitLoad(SimulatedCluster cluster) {
    this.cluster = cluster;
    sampler = cluster.getSampler();
    client = cluster.addClient(TIMEOUT);
    admin = new AdminCore(client);
    // Every broker is the coordinator of this library.
    groupRoute = new KafkaRoute(cluster, client.getEnvironment(), "kafka-python", 0);
    idRoute = new KafkaRoute(cluster, client.getEnvironment(), SimulatedKafkaClient.JAVA, 0);
  }

  void startLoad() {
    isRunning = true;
    for (Kind kind : Kind.values()) {
      for (int index = 0; index < (kind == Kind.PRODUCER ? 4 : 1); index++) {
        runningLoopCount++;
        scheduleRequest(kind);
      }
    }
  }

  /** Stops the load and deletes its topics. Describes what remains. */
  Optional<String> removeLoad() {
    isRunning = false;
    if (runningLoopCount > 0) {
      return Optional.of(runningLoopCount + " requests of the load have no response");
    }
    topicNames.clear();
    Result<TopicListing> listing =
        cluster.getSimulator().awaitResult(done -> admin.listTopics(NAME_PREFIX, done));
    if (listing.isFailure()) {
      return Optional.of("the topics cannot be listed: " + listing);
    }
    listing.getValue().topics().forEach(topic -> admin.deleteTopic(topic.getName(), _ -> {}));
    return listing.getValue().topics().stream()
        .findFirst()
        .map(topic -> "topic=" + topic.getName() + " cannot be deleted");
  }

  /** Sends one request, and describes its refusal. */
  Optional<String> findRefusal(Kind kind) {
    return cluster
        .getSimulator()
        .<Optional<String>>awaitResult(done -> sendRequest(kind, done))
        .map(refusal -> "a new " + kind + " is refused after the load: " + refusal);
  }

  private void scheduleRequest(Kind kind) {
    cluster.scheduleTask(
        sampler.drawDuration(10, kind == Kind.TOPIC ? 1000 : 200),
        () -> {
          if (!isRunning) {
            runningLoopCount--;
            return;
          }
          sendRequest(
              kind,
              refusal -> {
                cluster.countEvent(
                    "load_" + kind + (refusal.isPresent() ? "_refusals" : "_admissions"));
                scheduleRequest(kind);
              });
        });
  }

  private void sendRequest(Kind kind, Consumer<Optional<String>> callback) {
    String name = NAME_PREFIX + nameCount++;
    switch (kind != Kind.TRANSACTIONAL_ID && topicNames.isEmpty() ? Kind.TOPIC : kind) {
      case TOPIC -> createTopic(name, callback);
      case PRODUCER -> appendRecord(callback);
      case GROUP -> commitOffset(name, callback);
      case TRANSACTIONAL_ID ->
          idRoute.callApi(
              new TransactionRequests(name, name, /* usesVersion2= */ true).createInitRequest(1000),
              4,
              _ -> Errors.NONE,
              response -> reportError(TransactionRequests.readError(response), callback));
    }
  }

  private void createTopic(String name, Consumer<Optional<String>> callback) {
    admin.createTopic(
        name,
        sampler.drawInteger(1, MAX_RANGE_COUNT),
        Map.of("segment.bytes", "100"),
        result -> {
          if (result.isSuccess()) {
            topicNames.add(name);
          }
          callback.accept(Optional.of(result).filter(Result::isFailure).map(Result::toString));
        });
  }

  private void appendRecord(Consumer<Optional<String>> callback) {
    var producer = new ProducerCore(client, ProducerConfig.DEFAULT.withDeliveryTimeout(TIMEOUT));
    Consumer<Optional<String>> completion =
        refusal ->
            cluster.scheduleTask(
                Duration.ZERO,
                () -> {
                  producer.close();
                  callback.accept(refusal);
                });
    producer.send(
        ProducerRecord.of(
            sampler.drawElement(topicNames),
            new byte[] {(byte) nameCount},
            new byte[(int) sampler.drawLogUniform(10, 10_000)]),
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            completion.accept(Optional.empty());
          }

          @Override
          public void onFailed(Failure failure) {
            completion.accept(Optional.of(failure.getCode() + " " + failure.getMessage()));
          }
        });
  }

  private void commitOffset(String groupId, Consumer<Optional<String>> callback) {
    var topic =
        new OffsetCommitRequestData.OffsetCommitRequestTopic()
            .setName(sampler.drawElement(topicNames))
            .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()));
    groupRoute.callApi(
        new OffsetCommitRequestData().setGroupId(groupId).setTopics(List.of(topic)),
        8,
        _ -> Errors.NONE,
        response -> reportError(readCommitError(response), callback));
  }

  private static void reportError(Errors error, Consumer<Optional<String>> callback) {

    callback.accept(Optional.of(error.name()).filter(_ -> error != Errors.NONE));
  }

  private static Errors readCommitError(ApiMessage response) {
    return Errors.forCode(
        ((OffsetCommitResponseData) response)
            .topics()
            .getFirst()
            .partitions()
            .getFirst()
            .errorCode());
  }
}
