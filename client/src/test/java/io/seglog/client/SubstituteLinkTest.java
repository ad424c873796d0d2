package io.seglog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Liveness;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer waits at a follower of its paused leader, as thousands of others may. */
class SubstituteLinkTest implements SendCallback {
  private final List<ScriptedCluster.Append> appends = new ArrayList<>();
  private ScriptedCluster cluster;
  private boolean followersSuspected;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void sendsNothingWhileFollowerHoldsTheAppend(long seed) throws IOException {
    appendToPausedLeader(seed);
    cluster.simulator.runUntil(() -> !appends.isEmpty(), Duration.ofSeconds(1));
    long frameCount = appends.getFirst().channel.getReceivedFrameCount();
    cluster.simulator.runFor(Duration.ofSeconds(3));

    assertThat(appends.getFirst().channel.getReceivedFrameCount()).isEqualTo(frameCount);

    cluster.simulator.runFor(Duration.ofSeconds(12));
    assertThat(appends.getFirst().channel.isOpen()).as("later pings are answered").isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void keepsQueuedConnectionWhenLeaderReturns(long seed) throws IOException {
    resumeLeaderWhileFollowersArePaused(seed);
    cluster.simulator.runFor(Duration.ofSeconds(3));
    appends.clear();
    setPaused(false, 1, 2);
    cluster.simulator.runFor(Duration.ofMillis(100));

    assertThat(appends).singleElement().matches(append -> append.channel.isOpen());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void leavesSuspectedFollowerWhenLeaderReturns(long seed) throws IOException {
    resumeLeaderWhileFollowersArePaused(seed);
    cluster.simulator.runFor(Duration.ofMillis(500));
    long silentCount = getSilentConnectionCount();
    followersSuspected = true;
    cluster.simulator.runFor(Duration.ofMillis(1500));

    assertThat(getSilentConnectionCount()).isGreaterThan(silentCount);
  }

  private void resumeLeaderWhileFollowersArePaused(long seed) throws IOException {
    appendToPausedLeader(seed);
    setPaused(true, 1, 2);
    cluster.simulator.runFor(Duration.ofSeconds(4));
    setPaused(false, 0);
  }

  private void appendToPausedLeader(long seed) throws IOException {
    cluster = new ScriptedCluster(seed);
    cluster.rpcNodes.forEach(rpc ->
        rpc.registerMethod(
            ClientMethods.DESCRIBE_CLUSTER, call -> call.sendResponse(describeFollower())));
    var producer = new ProducerCore(cluster.client, ProducerConfig.DEFAULT);
    ProducerRecord record = ProducerRecord.of(ScriptedCluster.TOPIC, new byte[1]);
    producer.send(record, this);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.appendScript = appends::add;
    setPaused(true, 0);
    producer.send(record, this);
  }

  private DescribeClusterResponse describeFollower() {
    var response = DescribeClusterResponse.newBuilder();
    response
        .addBrokersBuilder()
        .setLiveness(followersSuspected ? Liveness.SUSPECT : Liveness.ALIVE)
        .setSuspectedMillis(followersSuspected ? 4000 : 0);
    return response.build();
  }

  private long getSilentConnectionCount() {
    return cluster.client.getEnvironment().metrics().getValue("client_silent_connections");
  }

  private void setPaused(boolean paused, int... brokerIds) {
    for (int brokerId : brokerIds) {
      cluster.machines.get(brokerId).getProcess().setPaused(paused);
    }
  }

  @Override
  public void onAcknowledged(RangeId rangeId, long offset) {}

  @Override
  public void onFailed(Failure failure) {
    throw new AssertionError(failure.getMessage());
  }
}
