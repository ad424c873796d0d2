package io.seglog.simulation.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.BatchBuilder;
import io.seglog.replication.AppendListener;
import io.seglog.replication.AppendOptions;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.ReplicationSettings;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One range with default topic settings, and producers that each append three batches. */
class ProducerChurnTest {
  private static final String TOPIC = "churn";
  private static final int BATCHES_PER_PRODUCER = 3;
  private static final int PRODUCERS_PER_SECOND = 200;

  private ClusterFixture fixture;

  /** The state of the last 10 minutes takes 3.5 MB, above the size of other shard operations. */
  @Test
  void accepts200NewProducersPerSecondBeforeAndAfterPowerLoss() {
    fixture =
        new ClusterFixture(
            3,
            1,
            settings ->
                settings
                    .withValue(StorageSettings.CACHE_BYTES, "16MiB")
                    .withValue(StorageSettings.FILE_BYTES, "4MiB")
                    .withValue(StorageSettings.RESERVED_BYTES, "64MiB"));
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, 1, Map.of(), callback));
    runProducers(0, 1200);

    fixture.cluster.getBrokers().forEach(broker -> broker.getMachine().cutPower());
    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    fixture.awaitHealth();

    // The retries of the last 10 minutes, less the time of the restart, get their first offsets.
    for (int second = 620; second < 1200; second += 20) {
      appendBatchesOfSecond(second);
    }
    runProducers(1200, 1500);
  }

  @Test
  void reportsBrokerThatRefusesNewProducers() {
    fixture =
        new ClusterFixture(
            3, settings -> settings.withValue(ReplicationSettings.PRODUCER_STATE_BYTES, "1KiB"));
    var config = ProducerConfig.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(5));
    for (int i = 0; i < 9; i++) {
      fixture.sendRecord(new ProducerCore(fixture.client, config), ClusterFixture.TOPIC);
    }
    fixture.awaitAppends();

    assertThat(fixture.appendFailures)
        .singleElement()
        .matches(failure -> failure.getMessage().contains("producer.state.bytes"));
    assertThat(fixture.getHealth().getProblemsList())
        .singleElement()
        .matches(problem -> problem.getDescription().contains("refuse new producers"));
    fixture.runSeconds(60);
    assertThat(fixture.getHealth().getProblemsList()).isEmpty();
  }

  private void runProducers(int startSecond, int endSecond) {
    for (int second = startSecond; second < endSecond; second++) {
      long endNanos = fixture.simulator.getNanoTime() + Duration.ofSeconds(1).toNanos();
      appendBatchesOfSecond(second);
      fixture.simulator.runFor(
          Duration.ofNanos(Math.max(0, endNanos - fixture.simulator.getNanoTime())));
    }
  }

  /** Requires dense offsets, so a refused or duplicated batch fails. */
  private void appendBatchesOfSecond(int second) {
    TopicInfo topic =
        fixture.requireSuccess(callback -> fixture.admin.lookupTopic(TOPIC, callback));
    RangeId rangeId = TopicId.fromKey(topic.getTopicId()).getRangeId(0);
    Broker leader =
        fixture
            .cluster
            .findBroker(topic.getRoutes(0).getLeaderId())
            .flatMap(SimulatedBroker::findInstance)
            .orElseThrow();
    DataLoop loop = leader.dataLoops().get(rangeId.getLoopIndex(leader.dataLoops().size()));
    int batchCount = PRODUCERS_PER_SECOND * BATCHES_PER_PRODUCER;
    long firstOffset = (long) second * batchCount;
    List<Long> offsets = new ArrayList<>();
    var listener =
        new AppendListener() {
          @Override
          public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
            offsets.add(baseOffset);
          }

          @Override
          public void onAppendFailed(int tag, Failure failure) {
            throw new AssertionError("an append of second=" + second + " failed with " + failure);
          }
        };
    loop.getEventLoop()
        .execute(() -> {
          for (long offset = firstOffset; offset < firstOffset + batchCount; offset++) {
            loop.replication()
                .getRangeLeaders()
                .appendBatch(
                    rangeId,
                    createBatch(offset),
                    AppendOptions.ofWriter(offset, /* isClientInLocalDatacenter= */ false),
                    listener,
                    0);
          }
        });
    fixture.simulator.runUntil(() -> offsets.size() == batchCount, Duration.ofMinutes(1));
    assertThat(offsets)
        .isEqualTo(LongStream.range(firstOffset, firstOffset + batchCount).boxed().toList());
  }

  private static BatchView createBatch(long offset) {
    var builder = new BatchBuilder(1);
    builder.appendRecord(1000, null, new byte[1], List.of());
    int sequence = (int) (offset % BATCHES_PER_PRODUCER);
    var batch = new BatchView();
    batch.wrapBuffer(
        Unpooled.wrappedBuffer(
            ByteBufUtil.getBytes(
                builder.buildBatch(offset / BATCHES_PER_PRODUCER, (short) 0, sequence))),
        0);
    return batch;
  }
}
