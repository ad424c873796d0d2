package io.seglog.simulation.guarantees;

import static io.seglog.simulation.guarantees.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A native producer maps keys to added ranges within about a minute. */
class AddedRangesTest implements SendCallback {
  private static final int KEY_COUNT = 100;

  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);
  private final ProducerCore producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
  private final List<Integer> rangeIndexes = new ArrayList<>();

  @BeforeEach
  void addRangesAfterFirstSend() {
    sendKeys();
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.alterTopic(TOPIC, 4, Map.of(), Set.of(), callback));
  }

  @Test
  void usesAddedRangesAfterRegularSends() {
    for (int i = 0; i < 7; i++) {
      fixture.runSeconds(10);
      sendKeys();
    }

    assertThat(sendKeys()).containsOnly(0, 1, 2, 3);
  }

  @Test
  void usesAddedRangesAfterEightIdleMinutes() {
    fixture.runSeconds(8 * 60);

    assertThat(sendKeys()).containsOnly(0, 1, 2, 3);
  }

  @Override
  public void onAcknowledged(RangeId rangeId, long offset) {
    rangeIndexes.add(rangeId.index());
  }

  @Override
  public void onFailed(Failure failure) {
    throw new IllegalStateException("an append failed with " + failure);
  }

  /** Sends one record per key, and returns the indexes of the ranges that stored them. */
  private Set<Integer> sendKeys() {
    rangeIndexes.clear();
    for (int key = 0; key < KEY_COUNT; key++) {
      producer.send(ProducerRecord.of(TOPIC, new byte[] {(byte) key}, new byte[1]), this);
    }
    fixture.simulator.runUntil(() -> rangeIndexes.size() == KEY_COUNT, Duration.ofMinutes(1));
    return Set.copyOf(rangeIndexes);
  }
}
