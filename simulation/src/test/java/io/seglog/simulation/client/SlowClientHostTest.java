package io.seglog.simulation.client;

import static org.assertj.core.api.Assertions.assertThat;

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
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.fixture.ClusterFixture;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client whose own host is slow keeps its connections, and one whose brokers fail does not. */
class SlowClientHostTest {
  private static final int BROKER_COUNT = 12;
  private static final int TOPIC_COUNT = 100;
  private static final int RANGE_COUNT = 4;
  private static final int RECORDS_PER_SECOND = 100;

  private final ClusterFixture fixture = new ClusterFixture(BROKER_COUNT, 4, settings -> settings);
  private final ClientContext client = fixture.cluster.addClient(Duration.ofMinutes(1), "dc0");
  private final SimulatedMachine clientMachine = fixture.cluster.getMachines().getLast();
  private final ProducerCore producer = new ProducerCore(client, ProducerConfig.DEFAULT);
  private int sentCount;
  private int readCount;
  private long maxAppendNanos;
  private long maxReadNanos;

  @BeforeEach
  void startClient() {
    var consumer = new ConsumerCore(client, ConsumerConfig.DEFAULT, new TimingHandler());
    for (int topicIndex = 0; topicIndex < TOPIC_COUNT; topicIndex++) {
      String name = topicIndex + "-events";
      fixture.<TopicInfo>requireSuccess(
          done -> fixture.admin.createTopic(name, RANGE_COUNT, Map.of(), done));
      for (int rangeIndex = 0; rangeIndex < RANGE_COUNT; rangeIndex++) {
        consumer.assign(new TopicRange(name, rangeIndex), StartPosition.ofOffset(0));
        sendRecord(name, rangeIndex);
      }
    }
    runLoad(15);
    maxAppendNanos = 0;
    maxReadNanos = 0;
  }

  @Test
  void keepsAppendingWhileOwnRoundTripsExceedSilenceLimit() {
    clientMachine.setNetworkDelay(Duration.ofMillis(500));
    runLoad(8);
    clientMachine.setNetworkDelay(Duration.ZERO);
    runLoad(5);

    fixture.waitUntil(() -> readCount == sentCount);
    assertThat(Duration.ofNanos(maxAppendNanos)).isLessThan(Duration.ofSeconds(4));
    assertThat(client.getEnvironment().metrics().getValue("client_silent_connections"))
        .isLessThan(BROKER_COUNT / 2);
  }

  @Test
  void leavesSilentDatacenterFromWhichItReadsAllRanges() {
    ClusterFixture.setPaused(
        fixture.cluster.getBrokers().stream()
            .filter(
                broker -> broker.getSettings().getValue(BrokerSettings.DATACENTER).equals("dc0"))
            .toList(),
        true);
    runLoad(8);

    fixture.waitUntil(() -> readCount == sentCount);
    assertThat(Duration.ofNanos(maxReadNanos)).isLessThan(Duration.ofSeconds(3));
  }

  private void runLoad(int seconds) {
    for (int index = 0; index < seconds * RECORDS_PER_SECOND; index++) {
      int topicIndex = fixture.simulator.getRandom().nextInt(TOPIC_COUNT);
      sendRecord(topicIndex + "-events", index % RANGE_COUNT);
      fixture.simulator.runFor(Duration.ofSeconds(1).dividedBy(RECORDS_PER_SECOND));
    }
  }

  private void sendRecord(String topicName, int rangeIndex) {
    long startNanos = fixture.simulator.getNanoTime();
    byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(startNanos).array();
    sentCount++;
    producer.send(
        ProducerRecord.of(topicName, value).withRangeIndex(rangeIndex),
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            maxAppendNanos = Math.max(maxAppendNanos, fixture.simulator.getNanoTime() - startNanos);
          }

          @Override
          public void onFailed(Failure failure) {
            throw new AssertionError("append to topic=" + topicName + " failed with " + failure);
          }
        });
  }

  private final class TimingHandler implements RecordHandler {
    @Override
    public void onRecord(TopicRange range, RecordCursor record) {
      long startNanos = record.getBuffer().getLong(record.getValueIndex());
      maxReadNanos = Math.max(maxReadNanos, fixture.simulator.getNanoTime() - startNanos);
      readCount++;
    }

    @Override
    public void onFailure(TopicRange range, Failure failure) {
      throw new AssertionError("reading " + range + " failed with " + failure);
    }
  }
}
