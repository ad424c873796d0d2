package io.seglog.simulation.coordinator;

import static io.seglog.simulation.coordinator.WireProducer.startProducer;
import static java.util.Objects.requireNonNull;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.register.RegisterClient;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TransactionalIdRecord;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import io.seglog.transactions.NumberCheck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Transactions under late requests, moved coordinators, crashes, outages and full shards. */
class TransactionFaultTest {
  private static final List<String> TOPICS = List.of("first", "second", "third");

  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("simulation.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seeds", 6));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void keepsEachOutcomeUnderLateRequestsAndCrashes(long seed) {
    var cluster = new TransactionCluster(seed, 4, Settings.DEFAULTS, TOPICS.toArray(String[]::new));
    var random = new SplittableRandom(seed);
    WireProducer producer =
        startProducer(cluster, "id", seed % 2 == 0 ? Protocol.VERSION_2 : Protocol.VERSION_1);
    producer.coordinatorSelector = cluster::drawBroker;
    producer.delaysRequest = () -> random.nextInt(4) == 0;
    Runnable injectFaults =
        () -> {
          while (!producer.delayedRequests.isEmpty() && random.nextInt(4) == 0) {
            producer
                .delayedRequests
                .remove(random.nextInt(producer.delayedRequests.size()))
                .deliverRequest();
            cluster.simulator.runFor(Duration.ofMillis(random.nextInt(10)));
          }
          if (random.nextInt(40) == 0) {
            cluster.shards.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
            cluster.shards.awaitHealth();
            cluster.drawBroker().getMachine().killProcess();
          }
        };
    var expectedValues = new LinkedHashMap<String, List<String>>();
    TOPICS.forEach(topic -> expectedValues.put(topic, new ArrayList<>()));
    long expectedOffset = -1;
    for (int index = 0; index < 40; index++) {
      boolean commits = random.nextBoolean();
      for (String topic : TOPICS.subList(random.nextInt(TOPICS.size()), TOPICS.size())) {
        assertThat(producer.sendValue(topic, "v" + index)).isEqualTo(NONE);
        if (commits) {
          requireNonNull(expectedValues.get(topic)).add("v" + index);
        }
        injectFaults.run();
      }
      assertThat(producer.sendOffset("first", index)).isEqualTo(NONE);
      injectFaults.run();
      assertThat(producer.endTransaction(commits)).isEqualTo(NONE);
      expectedOffset = commits ? index : expectedOffset;
      injectFaults.run();
      assertThat(cluster.retryUntilPresent(() -> cluster.fetchOffset("first", true)))
          .isEqualTo(expectedOffset);
    }
    producer.delayedRequests.forEach(WireProducer.DelayedRequest::deliverRequest);
    cluster.shards.runSeconds(1);

    expectedValues.forEach((topic, values) ->
        assertThat(cluster.readCommittedValues(topic)).as(topic).isEqualTo(values));
  }

  @Test
  void commitsThroughOutageAndRecoveryOfEachOtherShard() {
    var cluster = new TransactionCluster(1, 12, Settings.DEFAULTS);
    for (int shardId = 0; shardId < 3; shardId++) {
      List<SimulatedBroker> majority = cluster.shards.findExclusiveMajority(shardId);
      assertThat(majority).isNotEmpty();
      int downShardId = shardId;
      String topic =
          IntStream.range(0, 100)
              .mapToObj(index -> "topic-" + downShardId + "-" + index)
              .filter(name ->
                  cluster.shards.cluster.getShardMap().getShardId(TopicNames.hashName(name))
                      != downShardId)
              .findFirst()
              .orElseThrow();
      majority.forEach(broker -> broker.getMachine().killProcess());
      cluster.shards.runSeconds(15);
      cluster.createTopic(topic);

      WireProducer aborted = startProducer(cluster, "aborted", Protocol.VERSION_1);
      WireProducer committed = startProducer(cluster, "id-" + shardId, Protocol.VERSION_2);
      WireProducer open = startProducer(cluster, "open", Protocol.VERSION_2);
      assertThat(aborted.sendValue(topic, "aborted")).isEqualTo(NONE);
      assertThat(committed.sendValue(topic, "committed")).isEqualTo(NONE);
      assertThat(committed.sendOffset(topic, 7)).isEqualTo(NONE);
      assertThat(aborted.endTransaction(false)).isEqualTo(NONE);
      assertThat(committed.endTransaction(true)).isEqualTo(NONE);
      assertThat(cluster.readCommittedValues(topic)).containsExactly("committed");
      assertThat(cluster.fetchOffset(topic, true)).contains(7L);

      assertThat(open.sendValue(topic, "open")).isEqualTo(NONE);
      cluster.shards.recoverShard(shardId);
      majority.forEach(SimulatedBroker::startIfStopped);
      cluster.shards.awaitHealth();
      assertThat(open.endTransaction(true)).isEqualTo(NONE);
      assertThat(cluster.readCommittedValues(topic)).containsExactly("committed", "open");
      cluster.shards.runSeconds(5);
    }
  }

  @Test
  void refusesNewIdsAtQuotaOfPrincipalAndAtLimitOfShards() {
    var cluster =
        new TransactionCluster(
            1,
            3,
            Settings.DEFAULTS.withValue(MetadataSettings.SHARD_MAX_REGISTER_BYTES, "64KiB"),
            "output");
    WireProducer existing = startProducer(cluster, "existing", Protocol.VERSION_2);

    assertThat(createIdsUntilRefusal(cluster, "alice")).isBetween(30, 40);
    assertThat(createIdsUntilRefusal(cluster, "bob")).isBetween(30, 40);
    assertThat(initializeId(cluster, "alice-0", "alice").getValue().isApplied()).isTrue();
    assertThat(createIdsUntilRefusal(cluster, RegisterClient.NO_ACCOUNT)).isBetween(40, 60);

    assertThat(new WireProducer(cluster, "new", Protocol.VERSION_2).initialize(1000))
        .isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(existing.sendValue("output", "value")).isEqualTo(NONE);
    assertThat(existing.endTransaction(true)).isEqualTo(NONE);
  }

  private static int createIdsUntilRefusal(TransactionCluster cluster, String account) {
    for (int count = 0; ; count++) {
      Result<NumberCheck> result = initializeId(cluster, account + "-" + count, account);
      if (result.isFailure()) {
        assertThat(result.getFailure().getCode()).isEqualTo(ErrorCode.STORAGE_QUOTA_EXCEEDED);
        return count;
      }
    }
  }

  private static Result<NumberCheck> initializeId(
      TransactionCluster cluster, String id, String account) {
    long ownerNumber =
        cluster
            .readRecord(id)
            .map(TransactionalIdRecord::getOwnerNumber)
            .orElse(NumberCheck.NO_NUMBER);
    return cluster.simulator.awaitResult(done ->
        cluster
            .drawControlLoop()
            .transactions()
            .initializeProducer(id, 1000, null, ownerNumber, account, done));
  }
}
