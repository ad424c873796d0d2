package io.seglog.simulation.overload;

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
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.TeamSetup;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * All clients start at once on brokers with little CPU time, so the shards have work for many times
 * the timeout of an operation. The system properties {@code cold.*} scale it up.
 */
class ColdStartTest implements RecordHandler, SendCallback {
  private static final int BROKER_COUNT = Integer.getInteger("cold.brokers", 48);
  private static final int SHARD_COUNT = Integer.getInteger("cold.shards", 2);
  private static final int TEAM_COUNT = Integer.getInteger("cold.teams", 3);
  private static final int TOPICS_PER_TEAM = Integer.getInteger("cold.topics", 700);
  private static final double CORE_COUNT = Integer.getInteger("cold.core.percent", 10) / 100.0;
  private static final int RANGE_COUNT = TEAM_COUNT * TOPICS_PER_TEAM * RANGES_PER_TOPIC;
  private static final Duration MAX_DURATION = Duration.ofSeconds(30);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private ClusterFixture fixture;
  private int acknowledgedCount;
  private int readCount;

  @Test
  void backlogCausesNoRepeatedWork() {
    fixture = TeamSetup.createCluster(BROKER_COUNT, SHARD_COUNT);
    List<List<String>> topicsByTeam =
        IntStream.range(0, TEAM_COUNT).mapToObj(this::createTopics).toList();
    fixture
        .cluster
        .getBrokers()
        .forEach(broker -> broker.getMachine().getCpu().setCoreCount(CORE_COUNT));
    long initialCommandCount = fixture.sumCounter("shard_commands");

    IntStream.range(0, TEAM_COUNT).forEach(index -> startClients(index, topicsByTeam.get(index)));
    fixture.simulator.runUntil(
        () -> readCount == READER_COUNT * RANGE_COUNT && acknowledgedCount == RANGE_COUNT,
        MAX_DURATION);

    // The least is one command and one read per range, and a lookup per topic and client.
    assertThat(fixture.sumCounter("shard_commands") - initialCommandCount)
        .isLessThan(RANGE_COUNT * 3L / 2);
    assertThat(fixture.sumCounter("shard_reads")).isLessThan(RANGE_COUNT * 3L);
    assertThat(fixture.sumCounter("shard_overload_refusals")).isZero();
  }

  @Override
  public void onRecord(TopicRange range, RecordCursor record) {
    assertThat(record.getOffset()).isZero();
    readCount++;
  }

  @Override
  public void onFailure(TopicRange range, Failure failure) {
    throw new AssertionError("read of range=" + range + " failed with " + failure);
  }

  @Override
  public void onAcknowledged(RangeId rangeId, long offset) {
    acknowledgedCount++;
  }

  @Override
  public void onFailed(Failure failure) {
    throw new AssertionError("append failed with " + failure);
  }

  private List<String> createTopics(int teamIndex) {
    return TeamSetup.createTopics(fixture, addClient(teamIndex), teamIndex, TOPICS_PER_TEAM);
  }

  private void startClients(int teamIndex, List<String> topicNames) {
    TeamSetup.startReaders(() -> addClient(teamIndex), topicNames, this);
    for (int clientIndex = 0; clientIndex < PRODUCERS_PER_TEAM; clientIndex++) {
      var producer = new ProducerCore(addClient(teamIndex), ProducerConfig.DEFAULT);
      for (int rank = clientIndex; rank < TOPICS_PER_TEAM; rank += PRODUCERS_PER_TEAM) {
        for (int index = 0; index < RANGES_PER_TOPIC; index++) {
          producer.send(
              ProducerRecord.of(topicNames.get(rank), new byte[16]).withRangeIndex(index), this);
        }
      }
    }
  }

  private ClientContext addClient(int teamIndex) {
    return fixture.cluster.addClient(TIMEOUT, "dc" + teamIndex % 3);
  }
}
