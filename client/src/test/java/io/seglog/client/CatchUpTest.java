package io.seglog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.BatchBuilder;
import io.seglog.protocol.record.Compression;
import io.seglog.protocol.record.RecordCursor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpTest implements RecordHandler {
  private static final TopicRange RANGE = new TopicRange(ScriptedCluster.TOPIC, 0);
  private static final int BATCH_COUNT = 1500;
  private static final int BATCH_RECORD_COUNT = 3;
  private static final int RECORD_COUNT = BATCH_COUNT * BATCH_RECORD_COUNT;
  private static final int LOCAL_BROKER_ID = 1;

  private final List<Long> offsets = new ArrayList<>();
  private final List<Failure> failures = new ArrayList<>();
  private Runnable recordAction = () -> {};
  private ScriptedCluster cluster;
  private ConsumerCore consumer;

  /** Record sizes are very uneven, so that reads both exceed and miss their intervals. */
  @BeforeEach
  void fillRange() throws IOException {
    cluster = new ScriptedCluster(1);
    var random = new Random(1);
    for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
      var builder = new BatchBuilder(0);
      for (int i = 0; i < BATCH_RECORD_COUNT; i++) {
        byte[] value = new byte[random.nextInt(10) == 0 ? 8000 : 10];
        builder.appendRecord((long) batchIndex * BATCH_RECORD_COUNT + i, null, value, List.of());
      }
      builder.compressRecords(batchIndex % 7 == 0 ? Compression.GZIP : Compression.NONE);
      cluster.addBatch(builder.buildBatch(1, (short) 0, 0));
    }
    consumer = new ConsumerCore(cluster.client, new ConsumerConfig(32 << 10), this);
  }

  @Override
  public void onRecord(TopicRange range, RecordCursor record) {
    assertThat(record.getTimestamp()).isEqualTo(record.getOffset());
    offsets.add(record.getOffset());
    recordAction.run();
  }

  @Override
  public void onFailure(TopicRange range, Failure failure) {
    failures.add(failure);
  }

  @Test
  void readsFromInsideABatchInTheLocalDatacenter() {
    consumer.assign(RANGE, StartPosition.ofOffset(100));

    assertDeliveredFrom(100);
    assertThat(cluster.readBrokerIds).containsOnly(LOCAL_BROKER_ID);
  }

  @Test
  void doesNotReadDeliveredRecordsAgainWithTinyBuffer() {
    var readCount = new AtomicInteger();
    cluster.readScript = (_, _) -> readCount.incrementAndGet();
    new ConsumerCore(cluster.client, new ConsumerConfig(1 << 10), this)
        .assign(RANGE, StartPosition.ofOffset(0));

    assertDeliveredFrom(0);
    assertThat(readCount).hasValueLessThanOrEqualTo(BATCH_COUNT);
  }

  /** The indexes are in the base offset, the length, the record count and the records. */
  @ParameterizedTest
  @ValueSource(ints = {0, 7, 11, 60, 70})
  void deliversNothingThatIsDamaged(int damagedIndex) {
    cluster.readScript =
        (brokerId, batches) -> {
          if (brokerId == LOCAL_BROKER_ID) {
            batches.setByte(damagedIndex, batches.getByte(damagedIndex) ^ 1);
          }
        };
    consumer.assign(RANGE, StartPosition.ofOffset(0));

    assertDeliveredFrom(0);
  }

  @Test
  void movesToAnotherReplicaWhenOneIsSilent() {
    consumer.assign(RANGE, StartPosition.ofOffset(0));
    cluster.simulator.runUntil(() -> offsets.size() > 500, Duration.ofSeconds(10));
    cluster.simulator.getNetwork().isolateHost("broker" + LOCAL_BROKER_ID);

    assertDeliveredFrom(0);
  }

  @Test
  void stopsReadingWhilePaused() {
    recordAction = consumer::pause;
    consumer.assign(RANGE, StartPosition.ofOffset(0));
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(offsets).hasSizeBetween(1, 200);

    recordAction = () -> {};
    consumer.resume();
    assertDeliveredFrom(0);
  }

  @Test
  void unassignInsideHandlerStopsDeliveryAtOnce() {
    recordAction = () -> consumer.unassign(RANGE);
    consumer.assign(RANGE, StartPosition.ofOffset(0));
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(offsets).containsExactly(0L);
  }

  @Test
  void handlerExceptionEndsTheAssignment() {
    recordAction =
        () -> {
          throw new IllegalStateException("application defect");
        };
    consumer.assign(RANGE, StartPosition.ofOffset(5));
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(offsets).containsExactly(5L);
    assertThat(failures)
        .map(Failure::getMessage)
        .singleElement()
        .asString()
        .contains("application defect", "offset=5");
  }

  private void assertDeliveredFrom(long startOffset) {
    cluster.simulator.runFor(Duration.ofSeconds(30));
    assertThat(failures).isEmpty();
    assertThat(offsets).isEqualTo(LongStream.range(startOffset, RECORD_COUNT).boxed().toList());
  }
}
