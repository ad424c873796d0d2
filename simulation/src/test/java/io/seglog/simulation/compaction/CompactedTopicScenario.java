package io.seglog.simulation.compaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.RangeDescription;
import io.seglog.client.admin.TopicDescription;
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
import io.seglog.protocol.Result;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.replication.compaction.CompactionSettings;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A simulated cluster with one compacted range, and a native client of it. */
abstract class CompactedTopicScenario {
  static final String TOPIC = "changes";
  static final int MARGIN_SECONDS = (int) (Segments.TOMBSTONE_MARGIN_MILLIS / 1000);

  /** No two of these records fit in a segment of 64 KiB. */
  static final String FILLER = "filler=" + "x".repeat(40_000);

  ClusterFixture fixture;
  ProducerCore producer;
  long nextOffset;

  void startCluster(String producerDelay, String... configEntries) {
    startCluster(
        4,
        settings ->
            settings
                .withValue(CompactionSettings.PRODUCER_DELAY, producerDelay)
                .withValue(CompactionSettings.INDEX_BYTES, "2KiB"),
        configEntries);
  }

  void startCluster(int brokerCount, UnaryOperator<Settings> overrides, String... configEntries) {
    fixture = new ClusterFixture(brokerCount, 1, overrides);
    producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
    var config =
        new TreeMap<>(
            Map.of(
                "cleanup.policy",
                "compact",
                "segment.ms",
                "1000",
                "min.cleanable.dirty.ratio",
                "0"));
    Stream.of(configEntries)
        .map(entry -> entry.split("=", 2))
        .forEach(entry -> config.put(entry[0], entry[1]));
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, 1, config, callback));
  }

  void alterTopic(String key, String value) {
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.alterTopic(TOPIC, 0, Map.of(key, value), Set.of(), callback));
  }

  RangeDescription describeRange() {
    return fixture
        .<TopicDescription>requireSuccess(callback -> fixture.admin.describeTopic(TOPIC, callback))
        .ranges()
        .getFirst();
  }

  /** Each record is KEY=VALUE, or only KEY for a tombstone. */
  void appendRecords(String... records) {
    for (String record : records) {
      String[] fields = record.split("=", 2);
      assertThat(
              sendRecord(
                  ProducerRecord.of(
                      TOPIC,
                      fields[0].getBytes(UTF_8),
                      fields.length == 1 ? null : fields[1].getBytes(UTF_8))))
          .matches(Result::isSuccess);
    }
  }

  Result<Empty> sendRecord(ProducerRecord record) {
    return fixture.simulator.awaitResult(callback -> sendRecord(record, callback));
  }

  void sendRecord(ProducerRecord record, Consumer<Result<Empty>> callback) {
    producer.send(
        record,
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            nextOffset = offset + 1;
            callback.accept(Result.DONE);
          }

          @Override
          public void onFailed(Failure failure) {
            callback.accept(Result.ofFailure(failure));
          }
        });
  }

  void awaitRecords(String... expectedRecords) {
    fixture.waitUntil(() -> readRecords().size() <= expectedRecords.length);
    assertThat(readRecords()).containsExactly(expectedRecords);
  }

  /** Returns each record as OFFSET:KEY=VALUE. */
  List<String> readRecords() {
    var records = new TreeMap<Long, String>();
    var consumer = new ConsumerCore(fixture.client, ConsumerConfig.DEFAULT, createHandler(records));
    consumer.assign(new TopicRange(TOPIC, 0), StartPosition.EARLIEST);
    fixture.simulator.runUntil(() -> records.containsKey(nextOffset - 1), Duration.ofMinutes(1));
    consumer.close();
    return List.copyOf(records.values());
  }

  static RecordHandler createHandler(Map<Long, String> records) {
    return new RecordHandler() {
      @Override
      public void onRecord(TopicRange range, RecordCursor record) {
        String value = record.getValueSizeBytes() < 0 ? "" : "=" + decodeText(record.copyValue());
        records.put(
            record.getOffset(), record.getOffset() + ":" + decodeText(record.copyKey()) + value);
      }

      @Override
      public void onFailure(TopicRange range, Failure failure) {
        throw new AssertionError("reading " + range + " failed with " + failure);
      }
    };
  }

  static String decodeText(byte @Nullable [] bytes) {
    return bytes == null ? "null" : new String(bytes, UTF_8);
  }
}
