package io.seglog.simulation.overload;

import static io.seglog.simulation.fixture.TeamSetup.PRODUCERS_PER_TEAM;
import static io.seglog.simulation.fixture.TeamSetup.RANGES_PER_TOPIC;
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
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.TeamSetup;
import io.seglog.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Teams offer open-loop load to brokers that have little CPU time. */
class GoodputTest implements RecordHandler {
  private static final int BROKER_COUNT = 3;
  private static final int TOPICS_PER_TEAM = 40;
  private static final double CORE_COUNT = 0.2;
  private static final int VALUE_BYTES = 20;
  private static final int NORMAL_RATE = 2000;
  private static final int SATURATION_RATE = 9000;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** A sender blocks at the backlog limit, which is about one second of its acknowledgements. */
  private static final int MAX_PENDING_COUNT = 400;

  private final ClusterFixture fixture =
      new ClusterFixture(
          BROKER_COUNT,
          2 * BROKER_COUNT,
          settings ->
              settings
                  .withValue(BrokerSettings.DATA_LOOP_COUNT, 1)
                  .withValue(StorageSettings.CACHE_BYTES, "8MiB")
                  .withValue(StorageSettings.FILE_BYTES, "4MiB"));
  private final RandomGenerator random = new SplittableRandom(1);
  private final List<Sender> senders = new ArrayList<>();
  private final List<Long> latenciesNanos = new ArrayList<>();
  private final List<Failure> failures = new ArrayList<>();

  @Test
  void overloadCapsGoodput() {
    for (int teamIndex = 0; teamIndex < BROKER_COUNT; teamIndex++) {
      startTeam(teamIndex);
    }
    offerLoad(NORMAL_RATE, 4);
    fixture
        .cluster
        .getBrokers()
        .forEach(broker -> broker.getMachine().getCpu().setCoreCount(CORE_COUNT));
    long electionCount = fixture.sumCounter("raft_elections");
    offerLoad(NORMAL_RATE, 3);
    long normalP99Nanos = getP99Nanos();

    offerLoad(3 * SATURATION_RATE, 8);
    long goodput = latenciesNanos.size() / 8;
    offerLoad(NORMAL_RATE, 5);
    offerLoad(NORMAL_RATE, 2);

    assertThat(goodput).isGreaterThan(SATURATION_RATE * 9L / 10);
    assertThat(failures).isEmpty();
    assertThat(getP99Nanos()).isLessThan(2 * normalP99Nanos + TimeUnit.MILLISECONDS.toNanos(100));
    assertThat(fixture.sumCounter("client_silent_connections")).isLessThan(100);
    assertThat(fixture.sumCounter("replication_recoveries")).isZero();
    assertThat(fixture.sumCounter("raft_elections")).isEqualTo(electionCount);
  }

  @Override
  public void onRecord(TopicRange range, RecordCursor record) {}

  @Override
  public void onFailure(TopicRange range, Failure failure) {
    failures.add(failure);
  }

  private void startTeam(int teamIndex) {
    List<String> topicNames =
        TeamSetup.createTopics(fixture, addClient(), teamIndex, TOPICS_PER_TEAM);
    TeamSetup.startReaders(this::addClient, topicNames, this);
    for (int index = 0; index < PRODUCERS_PER_TEAM; index++) {
      senders.add(new Sender(topicNames));
    }
  }

  private ClientContext addClient() {
    return fixture.cluster.addClient(TIMEOUT);
  }

  /** Replaces {@code latenciesNanos} by those of the records that are acknowledged meanwhile. */
  private void offerLoad(int recordsPerSecond, int durationSeconds) {
    latenciesNanos.clear();
    for (int step = 0; step < 1000 * durationSeconds; step++) {
      for (int count = recordsPerSecond / 1000; count > 0; count--) {
        senders.get(random.nextInt(senders.size())).sendRecord();
      }
      fixture.simulator.runFor(Duration.ofMillis(1));
    }
  }

  private long getP99Nanos() {
    return latenciesNanos.stream()
        .sorted()
        .skip(latenciesNanos.size() * 99L / 100)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private final class Sender {
    private final List<String> topicNames;
    private final ProducerCore producer =
        new ProducerCore(addClient(), ProducerConfig.DEFAULT.withDeliveryTimeout(TIMEOUT));
    private int pendingCount;

    Sender(List<String> topicNames) {
      this.topicNames = topicNames;
    }

    void sendRecord() {
      if (pendingCount == MAX_PENDING_COUNT) {
        return;
      }
      pendingCount++;
      // A log-uniform rank has about Zipf's distribution.
      int rank = (int) StrictMath.pow(TOPICS_PER_TEAM + 1, random.nextDouble()) - 1;
      long startNanos = fixture.simulator.getNanoTime();
      producer.send(
          ProducerRecord.of(topicNames.get(rank), new byte[VALUE_BYTES])
              .withRangeIndex(random.nextInt(RANGES_PER_TOPIC)),
          new SendCallback() {
            @Override
            public void onAcknowledged(RangeId rangeId, long offset) {
              pendingCount--;
              latenciesNanos.add(fixture.simulator.getNanoTime() - startNanos);
            }

            @Override
            public void onFailed(Failure failure) {
              pendingCount--;
              failures.add(failure);
            }
          });
    }
  }
}
