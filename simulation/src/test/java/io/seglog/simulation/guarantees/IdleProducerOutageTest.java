package io.seglog.simulation.guarantees;

import static io.seglog.simulation.guarantees.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A native producer resumes an idle topic whose shard is down, but whose segment takes appends. */
class IdleProducerOutageTest implements SendCallback {
  private static final int KEY_COUNT = 100;

  private final ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(1);
  private final ProducerCore producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
  private final List<Integer> rangeIndexes = new ArrayList<>();

  @Test
  void delaysOnlyFirstTopicOfUnavailableShard() {
    int shardId = fixture.createTopic("second").getShardId();
    assertThat(shardId).isZero();
    sendKeys();
    sendKeys("second");
    ClusterFixture.setPaused(selectVoterMajority(), true);
    fixture.runSeconds(75);
    sendKeys("second");

    long startNanos = fixture.simulator.getNanoTime();
    sendKeys();

    assertThat(Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void delaysRecordsAtMostOncePerOutage() {
    sendKeys();
    ClusterFixture.setPaused(selectVoterMajority(), true);
    fixture.runSeconds(75);
    sendKeys();
    fixture.runSeconds(60);

    long startNanos = fixture.simulator.getNanoTime();
    sendKeys();

    assertThat(Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  @ExpectedToFail(
      value = "a failed lookup of the range count is not repeated until the next sweep",
      withExceptions = AssertionError.class)
  void usesAddedRangesAfterShortOutage() {
    sendKeys();
    List<SimulatedBroker> voters = selectVoterMajority();
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.alterTopic(TOPIC, 4, Map.of(), Set.of(), callback));
    fixture.runSeconds(130);
    ClusterFixture.setPaused(voters, true);
    sendKeys();
    fixture.runSeconds(2);
    ClusterFixture.setPaused(voters, false);

    for (int i = 0; i < 30; i++) {
      fixture.runSeconds(1);
      sendKeys();
    }

    assertThat(sendKeys()).containsOnly(0, 1, 2, 3);
  }

  @Test
  @ExpectedToFail(
      value = "a shard counts as unavailable until the producer's next lookup",
      withExceptions = AssertionError.class)
  void usesRangesAddedAfterOutageWhileIdle() {
    sendKeys();
    List<SimulatedBroker> voters = selectVoterMajority();
    ClusterFixture.setPaused(voters, true);
    fixture.runSeconds(75);
    sendKeys();
    fixture.runSeconds(5);
    ClusterFixture.setPaused(voters, false);
    fixture.runSeconds(10);
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.alterTopic(TOPIC, 4, Map.of(), Set.of(), callback));
    fixture.runSeconds(130);

    assertThat(sendKeys()).containsOnly(0, 1, 2, 3);
  }

  @Override
  public void onAcknowledged(RangeId rangeId, long offset) {
    rangeIndexes.add(rangeId.index());
  }

  @Override
  public void onFailed(Failure failure) {
    throw new IllegalStateException("an append failed with " + failure);
  }

  /** Returns three of the five voters that hold no replica of the active segment. */
  private List<SimulatedBroker> selectVoterMajority() {
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    return fixture.getShard(0).getVoterIdsList().stream()
        .map(id -> fixture.cluster.findBroker(id).orElseThrow())
        .filter(broker -> !replicas.contains(broker))
        .limit(3)
        .toList();
  }

  private Set<Integer> sendKeys() {
    return sendKeys(TOPIC);
  }

  /** Sends one record per key, and returns the indexes of the ranges that stored them. */
  private Set<Integer> sendKeys(String topic) {
    rangeIndexes.clear();
    for (int key = 0; key < KEY_COUNT; key++) {
      producer.send(ProducerRecord.of(topic, new byte[] {(byte) key}, new byte[1]), this);
    }
    fixture.simulator.runUntil(() -> rangeIndexes.size() == KEY_COUNT, Duration.ofMinutes(1));
    return Set.copyOf(rangeIndexes);
  }
}
