package io.seglog.simulation.failover;

import static io.seglog.simulation.fixture.TeamSetup.PRODUCERS_PER_TEAM;
import static io.seglog.simulation.fixture.TeamSetup.RANGES_PER_TOPIC;
import static io.seglog.simulation.fixture.TeamSetup.READER_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.TeamSetup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A data center is cut off together with its teams' clients, and returns. Those clients then read
 * and look up all of their ranges at once. The system properties {@code return.*} scale it up.
 */
class DatacenterReturnTest implements RecordHandler {
  private static final int BROKER_COUNT = Integer.getInteger("return.brokers", 24);
  private static final int SHARD_COUNT = Integer.getInteger("return.shards", 2);
  private static final int TOPICS_PER_TEAM = Integer.getInteger("return.topics", 800);
  private static final int TEAM_COUNT = 3;
  private static final int ISOLATED_TEAM_INDEX = 2;
  private static final double CORE_COUNT = Integer.getInteger("return.core.percent", 10) / 100.0;
  private static final Duration SEND_INTERVAL = Duration.ofMillis(10);

  private final ClusterFixture fixture = TeamSetup.createCluster(BROKER_COUNT, SHARD_COUNT);
  private final Random random = new Random(1);
  private final List<String> isolatedHosts = new ArrayList<>();
  private boolean sending = true;
  private long sentCount;
  private long acknowledgedCount;
  private long readCount;
  private long longestMajorityStallNanos;

  @Test
  void returnedClientsDoNotStallAppendsOfMajority() {
    IntStream.range(0, TEAM_COUNT).forEach(this::startTeam);
    fixture.runSeconds(8);
    fixture
        .cluster
        .getBrokers()
        .forEach(broker -> broker.getMachine().getCpu().setCoreCount(CORE_COUNT));
    fixture.runSeconds(2);
    isolateDatacenter();
    fixture.runSeconds(15);

    longestMajorityStallNanos = 0;
    fixture.simulator.getNetwork().healPartitions();
    fixture.runSeconds(15);
    sending = false;
    fixture.waitUntil(
        () -> acknowledgedCount == sentCount && readCount == READER_COUNT * sentCount);

    assertThat(Duration.ofNanos(longestMajorityStallNanos)).isLessThan(Duration.ofSeconds(2));
  }

  @Override
  public void onRecord(TopicRange range, RecordCursor record) {
    readCount++;
  }

  @Override
  public void onFailure(TopicRange range, Failure failure) {
    throw new AssertionError("read of range=" + range + " failed with " + failure);
  }

  private void isolateDatacenter() {
    fixture.cluster.getBrokers().stream()
        .filter(broker -> broker.getId() % TEAM_COUNT == ISOLATED_TEAM_INDEX)
        .forEach(broker -> isolatedHosts.add(broker.getMachine().getHostName()));
    List<String> otherHosts =
        fixture.cluster.getMachines().stream()
            .map(SimulatedMachine::getHostName)
            .filter(hostName -> !isolatedHosts.contains(hostName))
            .toList();
    fixture.simulator.getNetwork().partitionHosts(isolatedHosts, otherHosts);
  }

  private void startTeam(int teamIndex) {
    List<String> names =
        TeamSetup.createTopics(fixture, addClient(teamIndex), teamIndex, TOPICS_PER_TEAM);
    TeamSetup.startReaders(() -> addClient(teamIndex), names, this);
    List<ProducerCore> producers =
        IntStream.range(0, PRODUCERS_PER_TEAM)
            .mapToObj(_ -> new ProducerCore(addClient(teamIndex), ProducerConfig.DEFAULT))
            .toList();
    for (int rank = 0; rank < TOPICS_PER_TEAM; rank++) {
      for (int index = 0; index < RANGES_PER_TOPIC; index++) {
        sendRecord(teamIndex, producers.get(rank % PRODUCERS_PER_TEAM), names.get(rank), index);
      }
    }
    sendSkewedRecords(teamIndex, producers, names);
  }

  private void sendSkewedRecords(int teamIndex, List<ProducerCore> producers, List<String> names) {
    if (sending) {
      int rank = (int) Math.pow(TOPICS_PER_TEAM + 1, random.nextDouble()) - 1;
      ProducerCore producer = producers.get(random.nextInt(PRODUCERS_PER_TEAM));
      sendRecord(teamIndex, producer, names.get(rank), random.nextInt(RANGES_PER_TOPIC));
      fixture.simulator.schedule(
          SEND_INTERVAL, () -> sendSkewedRecords(teamIndex, producers, names));
    }
  }

  private void sendRecord(int teamIndex, ProducerCore producer, String name, int rangeIndex) {
    sentCount++;
    long startNanos = fixture.simulator.getNanoTime();
    producer.send(
        ProducerRecord.of(name, new byte[16]).withRangeIndex(rangeIndex),
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            acknowledgedCount++;
            if (teamIndex != ISOLATED_TEAM_INDEX) {
              longestMajorityStallNanos =
                  Math.max(longestMajorityStallNanos, fixture.simulator.getNanoTime() - startNanos);
            }
          }

          @Override
          public void onFailed(Failure failure) {
            throw new AssertionError("append to topic=" + name + " failed with " + failure);
          }
        });
  }

  private ClientContext addClient(int teamIndex) {
    ClientContext client = fixture.cluster.addClient(Duration.ofMinutes(2), "dc" + teamIndex);
    if (teamIndex == ISOLATED_TEAM_INDEX) {
      isolatedHosts.add(List.copyOf(fixture.cluster.getMachines()).getLast().getHostName());
    }
    return client;
  }
}
