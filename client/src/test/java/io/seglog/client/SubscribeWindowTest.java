package io.seglog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.RecordCursor;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A consumer's first window of subscriptions has reached the broker, and the others wait. */
class SubscribeWindowTest implements RecordHandler {
  private static final int RANGE_COUNT = 500;
  private static final List<Integer> RANGE_INDEXES =
      IntStream.range(0, RANGE_COUNT).boxed().toList();

  private final ScriptedCluster cluster;
  private final ConsumerCore consumer;

  SubscribeWindowTest() throws IOException {
    cluster = new ScriptedCluster(1);
    consumer = new ConsumerCore(cluster.client, ConsumerConfig.DEFAULT, this);
  }

  @BeforeEach
  void sendFirstWindow() {
    cluster.routeCount = RANGE_COUNT;
    RANGE_INDEXES.forEach(index -> consumer.assign(createRange(index), StartPosition.ofOffset(0)));
    cluster.simulator.runUntil(
        () -> !cluster.subscribedRangeIndexes.isEmpty(), Duration.ofSeconds(1));
    assertThat(cluster.subscribedRangeIndexes).hasSizeLessThan(RANGE_COUNT / 2);
  }

  @Test
  void sendsNoSubscriptionThatWasCancelledWhileWaiting() {
    consumer.unassign(createRange(RANGE_COUNT - 1));
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(cluster.subscribedRangeIndexes)
        .containsExactlyInAnyOrderElementsOf(RANGE_INDEXES.subList(0, RANGE_COUNT - 1));
  }

  @Test
  void sendsEachSubscriptionAfterLossOfConnection() {
    cluster.machines.forEach(
        machine -> cluster.simulator.getNetwork().resetConnections(machine.getHostName(), 1));
    cluster.subscribedRangeIndexes.clear();
    cluster.simulator.runFor(Duration.ofSeconds(2));

    // A range may subscribe twice, because it returns to the replica in the client's data center.
    assertThat(cluster.subscribedRangeIndexes).hasSameElementsAs(RANGE_INDEXES);
  }

  @Override
  public void onRecord(TopicRange range, RecordCursor record) {
    throw new AssertionError("range=" + range + " has no records");
  }

  @Override
  public void onFailure(TopicRange range, Failure failure) {
    throw new AssertionError("read of range=" + range + " failed with " + failure);
  }

  private static TopicRange createRange(int index) {
    return new TopicRange(ScriptedCluster.TOPIC, index);
  }
}
