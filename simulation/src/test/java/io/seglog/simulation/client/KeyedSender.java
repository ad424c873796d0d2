package io.seglog.simulation.client;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A default native producer that reports to which ranges it maps a fixed set of keys. */
final class KeyedSender implements SendCallback {
  private static final int KEY_COUNT = 100;

  private final ClusterFixture fixture;
  private final ProducerCore producer;
  private final List<Integer> rangeIndexes = new ArrayList<>();

  KeyedSender(ClusterFixture fixture) {
    this.fixture = fixture;
    producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
  }

  void setRangeCount(int rangeCount) {
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.alterTopic(TOPIC, rangeCount, Map.of(), Set.of(), callback));
  }

  Set<Integer> sendKeys() {
    return sendKeys(TOPIC);
  }

  /** Sends one record per key, and returns the indexes of the ranges that stored them. */
  Set<Integer> sendKeys(String topic) {
    rangeIndexes.clear();
    for (int key = 0; key < KEY_COUNT; key++) {
      producer.send(ProducerRecord.of(topic, new byte[] {(byte) key}, new byte[1]), this);
    }
    fixture.simulator.runUntil(() -> rangeIndexes.size() == KEY_COUNT, Duration.ofMinutes(1));
    return Set.copyOf(rangeIndexes);
  }

  @Override
  public void onAcknowledged(RangeId rangeId, long offset) {
    rangeIndexes.add(rangeId.index());
  }

  @Override
  public void onFailed(Failure failure) {
    throw new IllegalStateException("an append failed with " + failure);
  }
}
