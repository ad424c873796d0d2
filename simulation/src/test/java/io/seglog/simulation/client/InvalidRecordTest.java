package io.seglog.simulation.client;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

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
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.simulation.fixture.ClusterFixture;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Native batches in which some records violate the topic's rules for keys and timestamps. */
class InvalidRecordTest implements RecordHandler {
  private static final int RECORD_COUNT = 20_000;

  private final ClusterFixture fixture = new ClusterFixture(3, 1, settings -> settings);
  private final Map<Long, Integer> acknowledgedIdsByOffset = new TreeMap<>();
  private final Map<Long, Integer> readIdsByOffset = new TreeMap<>();
  private final Map<Integer, Failure> failuresById = new TreeMap<>();

  /** The invalid records alternate between a missing key and an old timestamp. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7000})
  void failsOnlyInvalidRecords(int invalidInterval) {
    var config = Map.of("cleanup.policy", "compact", "message.timestamp.before.max.ms", "3600000");
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, 1, config, callback));
    var producer =
        new ProducerCore(fixture.client, ProducerConfig.DEFAULT.withBatchBytes(16 << 10));
    List<Integer> validIds = new ArrayList<>();
    for (int id = 0; id < RECORD_COUNT; id++) {
      byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(id).array();
      var record = ProducerRecord.of(TOPIC, key, key);
      if (id % invalidInterval != 0) {
        validIds.add(id);
      } else if (id / invalidInterval % 2 == 0) {
        record = ProducerRecord.of(TOPIC, key);
      } else {
        record = record.withTimestamp(1000);
      }
      producer.send(record, createCallback(id));
    }
    new ConsumerCore(fixture.client, ConsumerConfig.DEFAULT, this)
        .assign(new TopicRange(TOPIC, 0), StartPosition.ofOffset(0));
    fixture.runSeconds(3);

    assertThat(List.copyOf(failuresById.keySet()))
        .isEqualTo(
            IntStream.range(0, RECORD_COUNT)
                .filter(id -> id % invalidInterval == 0)
                .boxed()
                .toList());
    failuresById.forEach((id, failure) -> {
      assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_BATCH);
      assertThat(failure.getMessage())
          .contains(id / invalidInterval % 2 == 0 ? "key" : "timestamp");
    });
    assertThat(List.copyOf(acknowledgedIdsByOffset.values())).isEqualTo(validIds);
    assertThat(readIdsByOffset).isEqualTo(acknowledgedIdsByOffset);
  }

  @Override
  public void onRecord(TopicRange range, RecordCursor record) {
    readIdsByOffset.put(
        record.getOffset(), ByteBuffer.wrap(requireNonNull(record.copyValue())).getInt());
  }

  @Override
  public void onFailure(TopicRange range, Failure failure) {
    throw new AssertionError("reading " + range + " failed with " + failure);
  }

  private SendCallback createCallback(int id) {
    return new SendCallback() {
      @Override
      public void onAcknowledged(RangeId rangeId, long offset) {
        acknowledgedIdsByOffset.put(offset, id);
      }

      @Override
      public void onFailed(Failure failure) {
        failuresById.put(id, failure);
      }
    };
  }
}
