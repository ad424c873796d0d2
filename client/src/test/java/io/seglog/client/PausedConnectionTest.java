package io.seglog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker pauses a producer's connection after its only batch, as a fair share does. */
class PausedConnectionTest implements SendCallback {
  private int acknowledgedCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void sendsHeartbeatsOnlyOnceTheClientSendsAgain(long seed) throws IOException {
    var cluster = new ScriptedCluster(seed);
    List<ScriptedCluster.Append> appends = new ArrayList<>();
    cluster.appendScript =
        append -> {
          appends.add(append);
          append.commitBatch();
          append.channel.pauseReading();
        };
    var producer = new ProducerCore(cluster.client, ProducerConfig.DEFAULT);
    ProducerRecord record = ProducerRecord.of(ScriptedCluster.TOPIC, new byte[1]);
    producer.send(record, this);
    cluster.simulator.runUntil(() -> acknowledgedCount == 1, Duration.ofSeconds(1));
    long messageCount = cluster.simulator.getNetwork().getDeliveredMessageCount();
    cluster.simulator.runFor(Duration.ofSeconds(3));
    assertThat(cluster.simulator.getNetwork().getDeliveredMessageCount()).isEqualTo(messageCount);

    producer.send(record, this);
    cluster.simulator.runFor(Duration.ofSeconds(3));
    assertThat(appends).as("the pause withholds the frame").hasSize(1);

    appends.getFirst().channel.resumeReading();
    cluster.simulator.runUntil(() -> acknowledgedCount == 2, Duration.ofSeconds(1));
    assertThat(appends).hasSize(2).allMatch(append -> append.channel.isOpen());
  }

  @Override
  public void onAcknowledged(RangeId rangeId, long offset) {
    acknowledgedCount++;
  }

  @Override
  public void onFailed(Failure failure) {
    throw new AssertionError(failure.getMessage());
  }
}
