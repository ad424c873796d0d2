package io.seglog.simulation.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.ArrayList;
import java.util.List;

/** Writes topics that have many ranges. */
final class RangeAppender {
  private RangeAppender() {}

  /** Appends one record to each range, and requires that all are acknowledged. */
  static void appendToEachRange(
      ClusterFixture fixture, String topic, int rangeCount, int recordBytes) {
    assertThat(tryAppendToEachRange(fixture, topic, rangeCount, recordBytes)).isEmpty();
  }

  /** Returns the failures. */
  static List<Failure> tryAppendToEachRange(
      ClusterFixture fixture, String topic, int rangeCount, int recordBytes) {
    var producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
    var offsets = new ArrayList<Long>();
    var failures = new ArrayList<Failure>();
    for (int index = 0; index < rangeCount; index++) {
      producer.send(
          ProducerRecord.of(topic, new byte[recordBytes]).withRangeIndex(index),
          new SendCallback() {
            @Override
            public void onAcknowledged(RangeId rangeId, long offset) {
              offsets.add(offset);
            }

            @Override
            public void onFailed(Failure failure) {
              failures.add(failure);
            }
          });
    }
    fixture.waitUntil(() -> offsets.size() + failures.size() == rangeCount);
    return failures;
  }
}
