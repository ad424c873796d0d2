package io.seglog.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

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
import io.seglog.metadata.MetadataSettings;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
  private static final int RANGES_PER_TOPIC = 13;
  private static final int PRODUCERS_PER_TEAM = 8;
  private static final int READER_COUNT = 3;
  private static final int CONSUMERS_PER_READER = 4;
  private static final int RANGE_COUNT = TEAM_COUNT * TOPICS_PER_TEAM * RANGES_PER_TOPIC;
  private static final Duration MAX_DURATION = Duration.ofSeconds(30);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private ClusterFixture fixture;
  private int acknowledgedCount;
  private int readCount;

  @Test
  void backlogCausesNoRepeatedWork() {
    fixture =
        new ClusterFixture(
            BROKER_COUNT,
            SHARD_COUNT,
            settings ->
                settings
                    .withValue(BrokerSettings.DATA_LOOP_COUNT, 1)
                    .withValue(MetadataSettings.RELAY_MIN_BROKERS, 1)
                    .withValue(StorageSettings.CACHE_BYTES, "2MiB")
                    .withValue(StorageSettings.FILE_BYTES, "4MiB"));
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
    var admin = new AdminCore(addClient(teamIndex));
    var names = new ArrayList<String>();
    for (int index = 0; index < TOPICS_PER_TEAM; index++) {
      admin.createTopic(
          "team" + teamIndex + "-" + index,
          RANGES_PER_TOPIC,
          Map.of(),
          result -> names.add(result.getValue().getName()));
    }
    fixture.waitUntil(() -> names.size() == TOPICS_PER_TEAM);
    return names;
  }

  private void startClients(int teamIndex, List<String> topicNames) {
    for (int clientIndex = 0; clientIndex < READER_COUNT * CONSUMERS_PER_READER; clientIndex++) {
      var consumer = new ConsumerCore(addClient(teamIndex), ConsumerConfig.DEFAULT, this);
      for (String name : topicNames) {
        for (int index = clientIndex % CONSUMERS_PER_READER;
            index < RANGES_PER_TOPIC;
            index += CONSUMERS_PER_READER) {
          consumer.assign(new TopicRange(name, index), StartPosition.ofOffset(0));
        }
      }
    }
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
