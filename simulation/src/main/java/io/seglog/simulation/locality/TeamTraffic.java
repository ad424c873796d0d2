package io.seglog.simulation.locality;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The topics, producers and consumers of a {@link TeamProfile}. A failed operation throws. */
final class TeamTraffic {
  private static final int PRODUCERS_PER_TEAM = 8;
  private static final int CONSUMERS_PER_READER = 4;
  private static final int RANGES_PER_TOPIC = 12;
  private static final String SHARED_TOPIC = "shared";
  private static final int SHARED_RANGE_COUNT = 48;
  private static final int SHIFT_SECONDS = 5;
  private static final byte[] VALUE = new byte[530];
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private record Team(List<String> topicNames, List<ProducerCore> producers) {}

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final RandomGenerator random;
  private final TeamProfile profile;
  private final List<Team> teams = new ArrayList<>();
  private final Map<TopicId, Integer> teamIndexesByTopic = new HashMap<>();
  private final List<Long> latencyNanos = new ArrayList<>();
  private boolean skewed;
  private int pendingCount;

  TeamTraffic(SimulatedCluster cluster, TeamProfile profile) {
    this.cluster = cluster;
    this.profile = profile;
    simulator = cluster.getSimulator();
    random = simulator.getRandom();
    skewed = profile.variant() == TeamProfile.Variant.SKEWED;
  }

  static String getDatacenter(int teamIndex) {
    return "dc" + teamIndex % 3;
  }

  /** Has each team create topics with random names, and gives each range one record. */
  void createTeams() {
    var admin = new AdminCore(cluster.addClient(TIMEOUT));
    admin.createTopic(SHARED_TOPIC, SHARED_RANGE_COUNT, Map.of(), Result::getValue);
    for (int teamIndex = 0; teamIndex < profile.teamCount(); teamIndex++) {
      createTeam(teamIndex);
    }
    for (Team team : teams) {
      for (int rank = 0; rank < profile.topicsPerTeam(); rank++) {
        for (int rangeIndex = 0; rangeIndex < RANGES_PER_TOPIC; rangeIndex++) {
          sendRecord(
              team.producers().get(rank % PRODUCERS_PER_TEAM),
              team.topicNames().get(rank),
              rangeIndex);
        }
      }
      waitForOperations();
    }
    latencyNanos.clear();
  }

  /** Sends each team's records of one millisecond. */
  void sendRecords() {
    for (int teamIndex = 0; teamIndex < teams.size(); teamIndex++) {
      int factor = !skewed ? 1 : teamIndex == 0 ? 10 : teamIndex % 4 == 1 ? 2 : 1;
      int count = (factor * profile.recordsPerSecond() + random.nextInt(1000)) / 1000;
      for (int i = 0; i < count; i++) {
        sendRandomRecord(teams.get(teamIndex));
      }
    }
  }

  void endSkew() {
    skewed = false;
  }

  /** Returns null for the shared topic. */
  @Nullable Integer findTeamIndex(RangeId rangeId) {
    return teamIndexesByTopic.get(rangeId.getTopicId());
  }

  /** Returns the sorted acknowledgement times since the previous call. */
  List<Long> removeLatencyNanos() {
    List<Long> sorted = latencyNanos.stream().sorted().toList();
    latencyNanos.clear();
    return sorted;
  }

  private void createTeam(int teamIndex) {
    var admin = new AdminCore(addClient(teamIndex));
    List<String> names = random.longs(profile.topicsPerTeam()).mapToObj(Long::toHexString).toList();
    for (String name : names) {
      pendingCount++;
      AdminCore creator =
          profile.variant() == TeamProfile.Variant.SCATTERED
              ? new AdminCore(cluster.addClient(TIMEOUT))
              : admin;
      creator.createTopic(
          name,
          RANGES_PER_TOPIC,
          Map.of(),
          result -> {
            pendingCount--;
            teamIndexesByTopic.put(TopicId.fromKey(result.getValue().getTopicId()), teamIndex);
          });
    }
    waitForOperations();
    for (int readerIndex = 0; readerIndex < profile.readerCount(); readerIndex++) {
      startReader(names, teamIndex);
    }
    teams.add(
        new Team(
            names,
            Stream.generate(() -> new ProducerCore(addClient(teamIndex), ProducerConfig.DEFAULT))
                .limit(PRODUCERS_PER_TEAM)
                .toList()));
  }

  private void startReader(List<String> topicNames, int teamIndex) {
    var handler =
        new RecordHandler() {
          @Override
          public void onRecord(TopicRange range, RecordCursor record) {}

          @Override
          public void onFailure(TopicRange range, Failure failure) {
            throw new AssertionError("range=" + range + ": " + Failures.formatFailure(failure));
          }
        };
    for (int consumerIndex = 0; consumerIndex < CONSUMERS_PER_READER; consumerIndex++) {
      var consumer = new ConsumerCore(addClient(teamIndex), ConsumerConfig.DEFAULT, handler);
      for (String name : topicNames) {
        for (int index = consumerIndex; index < RANGES_PER_TOPIC; index += CONSUMERS_PER_READER) {
          consumer.assign(new TopicRange(name, index), StartPosition.EARLIEST);
        }
      }
    }
  }

  private ClientContext addClient(int teamIndex) {
    return cluster.addClient(TIMEOUT, getDatacenter(teamIndex));
  }

  private void sendRandomRecord(Team team) {
    ProducerCore producer = team.producers().get(random.nextInt(PRODUCERS_PER_TEAM));
    if (profile.variant() == TeamProfile.Variant.SHARED_TOPIC && random.nextInt(5) == 0) {
      sendRecord(producer, SHARED_TOPIC, random.nextInt(SHARED_RANGE_COUNT));
      return;
    }
    long rank = (long) Math.pow(profile.topicsPerTeam() + 1, random.nextDouble()) - 1;
    if (profile.variant() == TeamProfile.Variant.SHIFTING) {
      rank += 7 * (TimeUnit.NANOSECONDS.toSeconds(simulator.getNanoTime()) / SHIFT_SECONDS);
    }
    sendRecord(
        producer,
        team.topicNames().get(Math.floorMod(rank, profile.topicsPerTeam())),
        random.nextInt(RANGES_PER_TOPIC));
  }

  private void sendRecord(ProducerCore producer, String topicName, int rangeIndex) {
    long startNanos = simulator.getNanoTime();
    pendingCount++;
    producer.send(
        ProducerRecord.of(topicName, VALUE).withRangeIndex(rangeIndex),
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            pendingCount--;
            latencyNanos.add(simulator.getNanoTime() - startNanos);
          }

          @Override
          public void onFailed(Failure failure) {
            throw new AssertionError("topic=" + topicName + ": " + Failures.formatFailure(failure));
          }
        });
  }

  private void waitForOperations() {
    simulator.runUntil(() -> pendingCount == 0, TIMEOUT);
  }
}
