package io.seglog.simulation.compaction;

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
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.Compression;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A consumer of release 0.1 sends no client key, and takes each record's own timestamp. */
class AppendTimeForFirstReleaseTest extends CompactedTopicScenario {
  @ParameterizedTest
  @EnumSource(names = {"NONE", "ZSTD"})
  void deliversAppendTimeFromSealedAndActiveSegments(Compression compression) {
    startCluster("0s", "cleanup.policy=delete", "message.timestamp.type=LogAppendTime");
    producer =
        new ProducerCore(fixture.client, ProducerConfig.DEFAULT.withCompression(compression));
    List<Long> liveTimestamps =
        startReader(createKeylessClient(), RecordCursor::getCreateTimestamp);
    for (int index = 0; index < 30; index++) {
      sendRecord(ProducerRecord.of(TOPIC, new byte[1000]).withTimestamp(index), _ -> {});
      fixture.runSeconds(index % 3 == 2 ? 5 : 0);
    }
    List<Long> lateTimestamps =
        startReader(createKeylessClient(), RecordCursor::getCreateTimestamp);
    List<Long> expectedTimestamps = startReader(fixture.client, RecordCursor::getTimestamp);
    fixture.runSeconds(5);

    assertThat(expectedTimestamps).hasSize(30).allMatch(timestamp -> timestamp > 30);
    assertThat(liveTimestamps).isEqualTo(expectedTimestamps);
    assertThat(lateTimestamps).isEqualTo(expectedTimestamps);
  }

  /** The client key is the first random number that a client draws. */
  private ClientContext createKeylessClient() {
    Environment source = fixture.client.getEnvironment();
    var hasDrawnKey = new AtomicBoolean();
    return new ClientContext(
        new Environment(
            source.eventLoop(),
            source.clock(),
            () -> hasDrawnKey.getAndSet(true) ? source.random().nextLong() : 0,
            source.network(),
            source.allocator(),
            source.metrics(),
            source.memory()),
        fixture.client.getConfig());
  }

  private static List<Long> startReader(ClientContext client, ToLongFunction<RecordCursor> field) {
    var timestamps = new ArrayList<Long>();
    var handler =
        new RecordHandler() {
          @Override
          public void onRecord(TopicRange range, RecordCursor record) {
            timestamps.add(field.applyAsLong(record));
          }

          @Override
          public void onFailure(TopicRange range, Failure failure) {
            throw new AssertionError(failure.toString());
          }
        };
    new ConsumerCore(client, ConsumerConfig.DEFAULT, handler)
        .assign(new TopicRange(TOPIC, 0), StartPosition.EARLIEST);
    return timestamps;
  }
}
