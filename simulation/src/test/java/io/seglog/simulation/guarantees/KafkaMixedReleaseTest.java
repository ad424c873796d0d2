package io.seglog.simulation.guarantees;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Member;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.lang.reflect.Field;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** A leader of release 0.2 reports no offset for a forwarded batch. */
class KafkaMixedReleaseTest {
  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);
  private final KafkaTopicProbe topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);

  @Test
  void forwardsOnlyBatchesWithoutAcknowledgementsToLeaderOfPreviousRelease()
      throws ReflectiveOperationException {
    topic.startReading();
    SimulatedBroker leader = topic.findLeader();
    SimulatedBroker follower =
        fixture.cluster.getBrokers().stream()
            .filter(broker -> !broker.equals(leader))
            .findFirst()
            .orElseThrow();
    SimulatedKafkaClient connection = topic.connectTo(follower, "unnamed");
    // Simulated brokers all run this release, so only the follower's view of the leader changes.
    Member member =
        requireNonNull(follower.findMembership().orElseThrow().findMember(leader.getId()));
    Field version = BrokerInfo.class.getDeclaredField("peerProtocolVersion_");
    version.setAccessible(true);
    version.setInt(member.info(), Member.PEER_PROTOCOL_VERSION - 1);

    sendValue(connection, -1, "redirected");
    assertThat(Errors.forCode(KafkaTopicProbe.awaitResult(connection).errorCode()))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    sendValue(connection, 0, "forwarded");
    fixture.runSeconds(1);
    assertThat(topic.storedValues).containsExactly("forwarded");
  }

  private void sendValue(SimulatedKafkaClient connection, int acks, String value) {
    var record = new SimpleRecord(1, value.getBytes(UTF_8));
    connection.sendRequest(
        topic.createRequest(acks, MemoryRecords.withRecords(Compression.NONE, record)), 7);
  }
}
