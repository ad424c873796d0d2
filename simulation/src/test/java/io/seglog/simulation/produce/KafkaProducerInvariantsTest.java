package io.seglog.simulation.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.ManageBrokerRequest.Action;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.compaction.CompactionSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The invariants of idempotent Kafka producers, under random epochs, slow commits, moves, trims,
 * compaction and quotas. The first two win a conflict with the third.
 *
 * <ol>
 *   <li>A batch is stored at most once.
 *   <li>A definite error is given only for a batch of which no copy is stored.
 *   <li>A new record on a healthy partition is not refused because of another partition.
 * </ol>
 */
class KafkaProducerInvariantsTest {
  private static final List<String> TOPIC_NAMES = List.of("limited", "busy", "quiet", "compacted");
  private static final int STEP_COUNT = 3000;
  private static final Duration STEP_DURATION = Duration.ofMillis(5);

  private final ClusterFixture fixture =
      new ClusterFixture(
          4, 1, settings -> settings.withValue(CompactionSettings.PRODUCER_DELAY, "0s"));
  private final List<KafkaTopicProbe> topics = TOPIC_NAMES.stream().map(this::createTopic).toList();
  private @Nullable SimulatedBroker drainedBroker;
  private boolean hasQuota;
  private boolean paused;

  static Stream<Arguments> listCases() {
    return IntStream.range(0, Integer.getInteger("producer.seed.count", 3))
        .boxed()
        .flatMap(seed ->
            Stream.of(SimulatedKafkaClient.JAVA, "librdkafka")
                .map(name -> Arguments.of(name, seed)));
  }

  /** Two of three seeds use event times, which tell a copy from no new record. */
  @ParameterizedTest
  @MethodSource("listCases")
  void storesOnceAndRefusesOnlyUnstoredRecords(String softwareName, int seed) {
    Map<String, Errors> results = runProducer(softwareName, seed, true, seed % 3 != 0);
    assertThat(results.values()).contains(Errors.UNKNOWN_SERVER_ERROR);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void refusesNothingOnHealthyPartitions(String softwareName, int seed) {
    Map<String, Errors> results = runProducer(softwareName, seed, false, false);
    assertThat(results.values()).contains(Errors.POLICY_VIOLATION);
    results.forEach((value, result) -> {
      if (!value.startsWith("limited")) {
        assertThat(result).as(value).isEqualTo(Errors.NONE);
      }
    });
  }

  private Map<String, Errors> runProducer(
      String softwareName, int seed, boolean losesResponses, boolean usesEventTimes) {
    var random = new SplittableRandom(seed);
    var producer = new KafkaProducerModel(softwareName, topics);
    for (int step = 0; step < STEP_COUNT || !producer.isIdle(); step++) {
      assertThat(step).as("steps until all records have a result").isLessThan(10 * STEP_COUNT);
      if (step < STEP_COUNT) {
        addRecords(producer, random, step, usesEventTimes);
        changeCluster(random);
      }
      producer.sendBatches();
      fixture.simulator.runFor(STEP_DURATION);
      if (losesResponses && step < STEP_COUNT && random.nextInt(paused ? 150 : 50) == 0) {
        producer.loseResponses();
        producer.expireOldestBatch(random.nextInt(topics.size()));
      }
      producer.readResponses();
    }
    fixture.runSeconds(3);
    checkStoredValues(producer.resultsByValue);
    return producer.resultsByValue;
  }

  private static void addRecords(
      KafkaProducerModel producer, SplittableRandom random, int step, boolean usesEventTimes) {
    for (int index = 0; index < TOPIC_NAMES.size(); index++) {
      String name = TOPIC_NAMES.get(index);
      if (random.nextInt(name.equals("quiet") ? 150 : 3) == 0) {
        boolean oversized = name.equals("limited") && random.nextInt(30) == 0;
        producer.addRecord(
            index,
            usesEventTimes ? random.nextInt(10) : step,
            name + "-" + step + (oversized ? "x".repeat(3000) : ""));
      }
    }
  }

  private void changeCluster(SplittableRandom random) {
    int choice = random.nextInt(300);
    if (paused) {
      return;
    }
    if (choice < 6) {
      topics.get(random.nextInt(topics.size() - 1)).trimReadRecords();
    } else if (choice < 8) {
      slowDownCommits(topics.get(random.nextInt(topics.size())).findLeader());
    } else if (choice == 8) {
      moveLeaders(topics.get(random.nextInt(topics.size())).findLeader());
    } else if (choice == 9) {
      hasQuota = !hasQuota;
      fixture.<Map<String, String>>requireSuccess(callback ->
          fixture.admin.changeClusterSettings(
              ClusterSetting.Kind.STORAGE_QUOTA,
              Map.of("limited", hasQuota ? "1" : "1000000000"),
              Set.of(),
              callback));
    }
  }

  private void slowDownCommits(SimulatedBroker leader) {
    List<SimulatedBroker> others =
        fixture.cluster.getBrokers().stream().filter(broker -> !broker.equals(leader)).toList();
    paused = true;
    ClusterFixture.setPaused(others, true);
    fixture.simulator.schedule(
        Duration.ofMillis(300),
        () -> {
          paused = false;
          ClusterFixture.setPaused(others, false);
        });
  }

  private void moveLeaders(SimulatedBroker leader) {
    SimulatedBroker target = drainedBroker == null ? leader : drainedBroker;
    Action action = drainedBroker == null ? Action.DRAIN : Action.ACTIVATE;
    drainedBroker = drainedBroker == null ? leader : null;
    fixture.<ManageBrokerResponse>requireSuccess(
        callback -> fixture.admin.manageBroker(target.getId(), action, callback));
  }

  private void checkStoredValues(Map<String, Errors> resultsByValue) {
    Set<String> storedValues = new HashSet<>();
    for (KafkaTopicProbe topic : topics) {
      topic.storedValues.forEach(
          value -> assertThat(storedValues.add(value)).as("%s is stored once", value).isTrue());
    }
    resultsByValue.forEach((value, result) -> {
      if (result != Errors.UNKNOWN_SERVER_ERROR && result != Errors.REQUEST_TIMED_OUT) {
        assertThat(storedValues.contains(value))
            .as("%s with result=%s is stored", value, result)
            .isEqualTo(result == Errors.NONE);
      }
    });
  }

  private KafkaTopicProbe createTopic(String name) {
    Map<String, String> config =
        name.equals("compacted")
            ? Map.of("cleanup.policy", "compact", "segment.ms", "1000")
            : Map.of("max.message.bytes", "2048");
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(name, 1, config, callback));
    var topic = new KafkaTopicProbe(fixture, name);
    topic.startReading();
    return topic;
  }
}
