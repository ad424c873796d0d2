package io.seglog.metadata;

import static io.seglog.metadata.TestOperations.assertFailure;
import static io.seglog.metadata.TestOperations.buildDelete;
import static io.seglog.metadata.TestOperations.buildSealAndOpen;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.config.Settings;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks G3 while brokers restart, pause and are cut off, which delays and duplicates requests. */
class TopicChurnTest {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(400);

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void everyLookupReflectsLastAcknowledgedCreateOrDelete(long seed) {
    var cluster =
        new MetadataCluster(
            seed,
            6,
            2,
            Settings.DEFAULTS
                .withValue(HostingSettings.MIN_COMPACTION_BYTES, "1KiB")
                .withValue(MetadataSettings.RELAY_MIN_BROKERS, seed % 2 == 0 ? 64 : 1));
    List<Requester> requesters =
        IntStream.range(0, 4).mapToObj(index -> new Requester(cluster, "t" + index)).toList();
    requesters.forEach(Requester::createTopic);

    for (int faultCount = 0; faultCount < 8; faultCount++) {
      injectFault(cluster);
    }

    requesters.forEach(requester -> requester.cycleCount = 0);
    cluster.runForSeconds(10);
    assertThat(requesters).allMatch(requester -> requester.cycleCount > 1);
  }

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("seglog.churn.seeds", 4));
  }

  private static void injectFault(MetadataCluster cluster) {
    RandomGenerator random = cluster.simulator.getRandom();
    TestBroker victim =
        random.nextBoolean()
            ? cluster.getShardLeader()
            : cluster.brokers.get(random.nextInt(cluster.brokers.size()));
    switch (random.nextInt(3)) {
      case 0 -> cluster.restartBroker(victim);
      case 1 -> victim.machine.getProcess().setPaused(true);
      default -> cluster.simulator.getNetwork().isolateHost(victim.machine.getHostName());
    }
    cluster.simulator.runFor(Duration.ofMillis(random.nextInt(4000)));
    victim.machine.getProcess().setPaused(false);
    cluster.simulator.getNetwork().healPartitions();
    cluster.simulator.runFor(Duration.ofMillis(random.nextInt(1000)));
  }

  /** The only writer of one topic name, so it knows the expected result of each lookup. */
  private static final class Requester {
    private final MetadataCluster cluster;
    private final String name;
    private final Operation lookup;
    private int lastEpoch = -1;
    private long attemptCount;
    int cycleCount;

    Requester(MetadataCluster cluster, String name) {
      this.cluster = cluster;
      this.name = name;
      lookup = Operations.createLookup(name);
    }

    void createTopic() {
      Operation create = cluster.generateCreate(name, 2);
      executeAndLookUp(
          create,
          found -> {
            TopicInfo topic = found.getValue().getTopic();
            assertThat(topic.getTopicId()).isEqualTo(create.getCreateTopic().getTopicId());
            assertThat(topic.getRoutes(0).getEpoch()).isGreaterThan(lastEpoch);
            openSegment(TopicId.fromKey(topic.getTopicId()), topic.getRoutes(0).getEpoch());
          });
    }

    private void openSegment(TopicId topicId, int epoch) {
      List<BrokerIdentity> replicas =
          cluster.brokers.stream().limit(3).map(broker -> broker.identity).toList();
      executeUntilDefinite(
          buildSealAndOpen(topicId.getRangeId(0), epoch, null, replicas),
          opened -> {
            lastEpoch = opened.getValue().getRange().getEpoch();
            deleteTopic(topicId);
          });
    }

    private void deleteTopic(TopicId topicId) {
      executeAndLookUp(
          buildDelete(topicId, 1),
          found -> {
            assertFailure(found, ErrorCode.UNKNOWN_TOPIC);
            cycleCount++;
            cluster.simulator.schedule(Duration.ofMillis(100), this::createTopic);
          });
    }

    private void executeAndLookUp(
        Operation change, Consumer<Result<OperationResult>> lookupChecker) {
      // Concurrent lookups fill the caches, and are in flight when the checked lookup arrives.
      cluster.brokers.forEach(broker ->
          broker.dataLoopService.submitOperation(lookup, MetadataCluster.TIMEOUT_NANOS, _ -> {}));
      executeUntilDefinite(
          change,
          result -> {
            assertThat(result).matches(Result::isSuccess);
            executeUntilDefinite(lookup, lookupChecker);
          });
    }

    /** Abandons each attempt long before its broker does, so old attempts stay in the cluster. */
    private void executeUntilDefinite(
        Operation operation, Consumer<Result<OperationResult>> callback) {
      long attempt = ++attemptCount;
      Cancellable retry =
          cluster.simulator.schedule(
              ATTEMPT_TIMEOUT, () -> executeUntilDefinite(operation, callback));
      TestBroker broker =
          cluster.brokers.get(cluster.simulator.getRandom().nextInt(cluster.brokers.size()));
      broker.dataLoopService.submitOperation(
          operation,
          MetadataCluster.TIMEOUT_NANOS,
          result -> {
            if (attempt == attemptCount
                && (result.isSuccess() || !Failures.isRetryable(result.getFailure()))) {
              retry.cancel();
              callback.accept(result);
            }
          });
    }
  }
}
