package io.seglog.simulation.client;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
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
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The broker in a consumer's data center is cut off from its peers, but not from clients. */
class IsolatedLocalReplicaTest implements RecordHandler, SendCallback {
  private static final int RANGE_COUNT = 12;

  private final ClusterFixture fixture = new ClusterFixture(3, 4, settings -> settings);
  private final ProducerCore producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
  private int acknowledgedCount;
  private int readCount;

  @Test
  @ExpectedToFail("the consumer ends its working subscription before the local one is confirmed")
  void keepsNativeConsumerOnLeaders() {
    SimulatedBroker local = fixture.cluster.getBrokers().getLast();
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, RANGE_COUNT, Map.of(), callback));
    var consumer =
        new ConsumerCore(
            fixture.cluster.addClient(Duration.ofSeconds(30), getDatacenter(local)),
            ConsumerConfig.DEFAULT,
            this);
    for (int index = 0; index < RANGE_COUNT; index++) {
      consumer.assign(new TopicRange(TOPIC, index), StartPosition.ofOffset(0));
    }
    sendRecords(5);
    isolateFromPeers(local);
    sendRecords(15);

    for (int round = 0; round < 10; round++) {
      sendRecords(1);
      fixture.runSeconds(2);
      assertThat(readCount).isEqualTo(acknowledgedCount);
    }
  }

  /** librdkafka stays on its preferred replica after an error, unless the leader has changed. */
  @Test
  @ExpectedToFail("the follower names no leader that its gossip declares dead")
  void sendsLibrdkafkaBackToLeader() {
    fixture.createTopic(TOPIC);
    fixture.appendRecords(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    SimulatedBroker follower = replicas.get(1);
    assertThat(
            connectClient(follower).fetchPartition(TOPIC, getDatacenter(follower), 0).errorCode())
        .isZero();
    isolateFromPeers(follower);
    fixture.runSeconds(20);

    var preferredIds = new ArrayList<Integer>();
    for (int attempt = 0; attempt < 10; attempt++) {
      preferredIds.add(
          connectClient(follower)
              .fetchPartition(TOPIC, getDatacenter(follower), 1)
              .preferredReadReplica());
      fixture.runSeconds(1);
    }

    assertThat(preferredIds).contains(replicas.getFirst().getId());
  }

  @Override
  public void onRecord(TopicRange range, RecordCursor record) {
    readCount++;
  }

  @Override
  public void onFailure(TopicRange range, Failure failure) {
    throw new AssertionError("reading " + range + " failed with " + failure);
  }

  @Override
  public void onAcknowledged(RangeId rangeId, long offset) {
    acknowledgedCount++;
  }

  @Override
  public void onFailed(Failure failure) {
    throw new AssertionError("an append failed with " + failure);
  }

  private void sendRecords(int seconds) {
    for (int second = 0; second < seconds; second++) {
      for (int index = 0; index < RANGE_COUNT; index++) {
        producer.send(ProducerRecord.of(TOPIC, new byte[100]).withRangeIndex(index), this);
      }
      fixture.runSeconds(1);
    }
  }

  private void isolateFromPeers(SimulatedBroker isolated) {
    for (SimulatedBroker peer : fixture.cluster.getBrokers()) {
      if (!peer.equals(isolated)) {
        fixture.blockLink(peer, isolated);
        fixture.blockLink(isolated, peer);
      }
    }
  }

  private SimulatedKafkaClient connectClient(SimulatedBroker broker) {
    return new SimulatedKafkaClient(
        fixture.cluster, fixture.client.getEnvironment(), broker, "librdkafka");
  }

  private static String getDatacenter(SimulatedBroker broker) {
    return broker.getSettings().getValue(BrokerSettings.DATACENTER);
  }
}
