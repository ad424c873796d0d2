package io.seglog.metadata.routing;

import static io.seglog.metadata.MetadataCluster.TIMEOUT_NANOS;
import static io.seglog.metadata.TestOperations.assertFailure;
import static io.seglog.metadata.TestOperations.buildDelete;
import static io.seglog.metadata.TestOperations.buildGetRange;
import static io.seglog.metadata.TestOperations.buildSeal;
import static io.seglog.metadata.TestOperations.buildSealAndOpen;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.metadata.MetadataCluster;
import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.TestBroker;
import io.seglog.metadata.admin.Listing;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.Seal;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardRouterTest {
  private final List<Result<OperationResult>> results = new ArrayList<>();

  /** The limits are in simulated time, and lie far below the timeout of a shard request. */
  @ParameterizedTest
  @CsvSource({"false,500", "true,1500"})
  void reachesNewShardLeaderWithoutWaitingForRequestTimeout(boolean isSilent, long limitMillis) {
    var cluster = new MetadataCluster(6, 1);
    cluster.createTopic("first", 1);
    List<TestBroker> survivors = cluster.listNonLeaders();
    SimulatedMachine leader = cluster.getShardLeader().machine;
    if (isSilent) {
      leader.getProcess().setPaused(true);
    } else {
      leader.killProcess();
    }

    survivors.forEach(broker ->
        broker.router.submitOperation(
            cluster.generateCreate("t" + broker.getBrokerId(), 1), TIMEOUT_NANOS, results::add));
    cluster.simulator.runFor(Duration.ofMillis(limitMillis));

    assertThat(results).hasSameSizeAs(survivors).allMatch(Result::isSuccess);
  }

  @Test
  void isolatedLeaderAnswersNoLookupAndReportsUnknownOutcomeOfWrite() {
    var cluster = new MetadataCluster(3, 1);
    TopicId topicId = cluster.createTopic("t", 1);
    TestBroker leader = cluster.getShardLeader();
    cluster.executeOperation(leader, Operations.createLookup("t"));
    cluster
        .simulator
        .getNetwork()
        .partitionHosts(
            List.of(leader.machine.getHostName()),
            cluster.listNonLeaders().stream().map(broker -> broker.machine.getHostName()).toList());

    leader.router.submitOperation(buildDelete(topicId, 1), TIMEOUT_NANOS / 2, results::add);

    assertFailure(
        cluster.executeOperation(leader, Operations.createLookup("t")),
        ErrorCode.SHARD_UNAVAILABLE);
    assertFailure(results.getFirst(), ErrorCode.TIMEOUT);
  }

  /** Guards against this: concurrent lookups of one topic saturate its metadata store. */
  @Test
  void stampedeCostsOneShardReadPerBroker() {
    var cluster = new MetadataCluster(5, 1);
    cluster.createTopic("hot", 12);

    for (int index = 0; index < 10_000; index++) {
      cluster
          .brokers
          .get(index % 5)
          .router
          .submitOperation(Operations.createLookup("hot"), TIMEOUT_NANOS, results::add);
    }
    cluster.runForSeconds(1);

    assertThat(results).hasSize(10_000).allMatch(result -> result.getValue().hasTopic());
    assertThat(cluster.sumMetric("shard_reads")).isEqualTo(5);
  }

  @Test
  void deadShardWithFullQueueDelaysNoOtherShard() {
    var cluster =
        new MetadataCluster(
            1, 12, 4, Settings.DEFAULTS.withValue(MetadataSettings.QUEUE_BYTES, "4KiB"));
    List<ShardInfo> shards = cluster.listShards();
    List<Integer> deadIds = shards.getFirst().getVoterIdsList().subList(0, 3);
    deadIds.forEach(brokerId -> cluster.brokers.get(brokerId).machine.killProcess());
    Map<Boolean, List<ShardInfo>> shardsByQuorum =
        shards.stream()
            .collect(
                Collectors.partitioningBy(shard -> !shard.getVoterIdsList().containsAll(deadIds)));
    cluster.runForSeconds(3);
    TestBroker broker = cluster.listRunningBrokers().getFirst();

    generateCreates(cluster, shards.getFirst())
        .limit(100)
        .forEach(create -> broker.router.submitOperation(create, TIMEOUT_NANOS, results::add));
    Operation healthyCreate =
        generateCreates(cluster, shardsByQuorum.getOrDefault(true, List.of()).getFirst())
            .findFirst()
            .orElseThrow();

    assertThat(cluster.executeOperation(broker, healthyCreate)).matches(Result::isSuccess);
    assertThat(results)
        .hasSizeBetween(50, 99)
        .allMatch(result -> result.getFailure().getRetryDelayMillis() > 0);
    Result<Listing<TopicSummary>> listing =
        cluster.simulator.awaitResult(
            callback -> broker.admin.listTopics("", "", 10, TIMEOUT_NANOS, callback));
    assertThat(listing.getValue().items()).hasSize(1);
    assertThat(listing.getValue().unavailableShardIds())
        .isEqualTo(
            shardsByQuorum.getOrDefault(false, List.of()).stream()
                .map(ShardInfo::getShardId)
                .toList());
    assertThat(results).hasSize(100).allMatch(result -> Failures.isRetryable(result.getFailure()));
  }

  @Test
  void retriesOperationsThatOverloadedLeaderRefuses() {
    var cluster =
        new MetadataCluster(
            1, 6, 1, Settings.DEFAULTS.withValue(MetadataSettings.QUEUE_BYTES, "4KiB"));

    for (int index = 0; index < 6 * 13; index++) {
      cluster
          .brokers
          .get(index % 6)
          .router
          .submitOperation(cluster.generateCreate("t" + index, 1), TIMEOUT_NANOS, results::add);
    }
    cluster.getShardLeader().machine.getProcess().setPaused(true);
    cluster.simulator.runFor(Duration.ofMillis(50));
    cluster.getShardLeader().machine.getProcess().setPaused(false);
    cluster.runForSeconds(2);

    assertThat(cluster.sumMetric("shard_overload_refusals")).isPositive();
    assertThat(results).hasSize(6 * 13).allMatch(Result::isSuccess);
  }

  @Test
  void splitsRequestsAndResponsesThatExceedFrameLimit() {
    var cluster =
        new MetadataCluster(
            1, 3, 1, Settings.DEFAULTS.withValue(MetadataSettings.QUEUE_BYTES, "64MiB"));
    RangeId rangeId = cluster.createTopic("t", 1).getRangeId(0);
    cluster.rollRange(rangeId, 0, null, cluster.brokers);
    Seal largeSeal =
        buildSeal(5).toBuilder()
            .setProducerState(ByteString.copyFrom(new byte[2 << 20]))
            .setProducerStateLifetimeMillis(Long.MAX_VALUE)
            .build();

    for (Operation operation :
        List.of(buildSealAndOpen(rangeId, 1, largeSeal, List.of()), buildGetRange(rangeId))) {
      for (int count = 0; count < 9; count++) {
        cluster.brokers.getFirst().router.submitOperation(operation, TIMEOUT_NANOS, results::add);
      }
      cluster.runForSeconds(10);
    }

    assertThat(results.stream().map(result -> result.getValue().getSerializedSize()))
        .hasSize(18)
        .allMatch(sizeBytes -> sizeBytes > 2 << 20);
  }

  private static Stream<Operation> generateCreates(MetadataCluster cluster, ShardInfo shard) {
    return IntStream.range(0, 10_000)
        .mapToObj(index -> cluster.generateCreate("t" + index, 1))
        .filter(create -> Operations.isOwnedBy(create, shard));
  }
}
