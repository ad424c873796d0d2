package io.seglog.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.server.ControlLoop;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Splits in a cluster whose brokers reach the shards through relays. */
class RelayedSplitTest {
  private static final int SHARD_COUNT = 2;
  private static final int TOPIC_COUNT = 8;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ClusterFixture fixture =
      new ClusterFixture(
          12, SHARD_COUNT, settings -> settings.withValue(MetadataSettings.RELAY_MIN_BROKERS, 1));
  private final LongSummaryStatistics durationNanos = new LongSummaryStatistics();
  private boolean isRunning = true;
  private int pendingCount;

  /** The parent's relay passes a moved lookup to the child's relay, which may be its origin. */
  @Test
  void lookupsOfMovedTopicsDoNotWaitForEachOther() {
    for (int index = 0; index < TOPIC_COUNT; index++) {
      fixture.createTopic("topic-" + index);
    }
    fixture.awaitHealth();
    for (int index = 0; index < TOPIC_COUNT; index++) {
      String name = "topic-" + index;
      fixture.cluster.getBrokers().stream()
          .flatMap(broker -> broker.findInstance().stream())
          .forEach(broker -> repeatLookup(broker.controlLoop(), name));
    }

    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      ShardInfo shard = fixture.getShard(shardId);
      fixture.<ShardInfo>requireSuccess(callback -> fixture.admin.splitShard(shard, callback));
    }
    isRunning = false;
    fixture.simulator.runUntil(() -> pendingCount == 0, Duration.ofMinutes(1));

    assertThat(fixture.sumCounter("router_relayed_operations")).isPositive();
    assertThat(Duration.ofNanos(durationNanos.getMax())).isLessThan(Duration.ofMillis(250));
  }

  private void repeatLookup(ControlLoop loop, String topicName) {
    long startNanos = fixture.simulator.getNanoTime();
    pendingCount++;
    loop.router()
        .submitOperation(
            Operations.createLookup(topicName).toBuilder().setWaitsForBacklog(true).build(),
            TIMEOUT_NANOS,
            _ -> {
              pendingCount--;
              durationNanos.accept(fixture.simulator.getNanoTime() - startNanos);
              if (isRunning) {
                repeatLookup(loop, topicName);
              }
            });
  }
}
