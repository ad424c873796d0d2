package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.simulation.groups.GroupCluster.TestMember;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Assignors and request versions that supported libraries use in classic groups. */
class ClassicCompatibilityTest {
  private static final String TOPIC = "clicks";

  private final GroupCluster cluster =
      new GroupCluster(Long.getLong("simulation.seed", 1), 3, "64MiB");

  /** librdkafka's cooperative-sticky assignor puts user data in each assignment. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admitsNativeMemberToCooperativeStickyGroup(boolean joinsDuringRebalance) {
    cluster.createTopic(TOPIC, 2);
    var classicMember = new ClassicMember(cluster, "librdkafka", TOPIC);
    classicMember.protocolName = "cooperative-sticky";
    classicMember.joinGroup();
    var assignment =
        new ConsumerPartitionAssignor.Assignment(
            List.of(new TopicPartition(TOPIC, 0), new TopicPartition(TOPIC, 1)),
            ByteBuffer.allocate(8));
    byte[] payload = Utils.toArray(ConsumerProtocol.serializeAssignment(assignment));
    classicMember.syncGroup(payload);
    assertThat(classicMember.sendHeartbeat()).isEqualTo(Errors.NONE);
    if (joinsDuringRebalance) {
      classicMember.joinGroup();
    }

    TestMember nativeMember = cluster.addMember(TOPIC);
    if (joinsDuringRebalance) {
      cluster.simulator.runFor(Duration.ofSeconds(2));
      assertThat(classicMember.syncGroup(payload).assignment()).isEqualTo(payload);
    }
    cluster.simulator.runFor(Duration.ofSeconds(3));

    assertThat(nativeMember.refusal).isNull();
    assertThat(nativeMember.getRanges()).as("ranges before their revocation").isEmpty();
    assertThat(classicMember.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    classicMember.joinGroup();
    classicMember.syncGroup(new byte[0]);
    nativeMember.awaitRangeCount(1);
  }

  /** librdkafka starts a new entry whenever the topic changes in its list of partitions. */
  @ParameterizedTest
  @ValueSource(strings = {"cooperative-sticky", "roundrobin"})
  void keepsOwnerOfRepeatedTopicEntriesAtConversion(String protocolName) {
    cluster.createTopic(TOPIC, 4);
    var classicMember = new ClassicMember(cluster, "librdkafka", TOPIC);
    classicMember.protocolName = protocolName;
    classicMember.joinGroup();
    var assignment = new ConsumerProtocolAssignment();
    for (List<Integer> indexes : List.of(List.of(0, 2, 3), List.of(1))) {
      assignment
          .assignedPartitions()
          .add(
              new ConsumerProtocolAssignment.TopicPartition()
                  .setTopic(TOPIC)
                  .setPartitions(indexes));
    }
    classicMember.syncGroup(
        Utils.toArray(ConsumerProtocol.serializeAssignment(assignment, (short) 0)));

    TestMember nativeMember = cluster.addMember(TOPIC);
    cluster.simulator.runFor(Duration.ofSeconds(3));

    assertThat(nativeMember.refusal).isNull();
    assertThat(nativeMember.getRanges()).as("ranges before their revocation").isEmpty();
    assertThat(classicMember.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    classicMember.joinGroup();
    classicMember.syncGroup(new byte[0]);
    nativeMember.awaitRangeCount(2);
  }

  /** sarama 1.22 commits with version 1 unless {@code Consumer.Offsets.Retention} is set. */
  @Test
  void supportsDefaultCommitVersionOfOldSarama() {
    var response =
        (ApiVersionsResponseData)
            cluster.connectKafkaClient("unnamed").callApi(new ApiVersionsRequestData(), 0);
    int minVersion = response.apiKeys().find(ApiKeys.OFFSET_COMMIT.id).minVersion();

    assertAll(() -> assertThat(minVersion).isLessThanOrEqualTo(1));
  }

  @Test
  void storesCommitOfVersion1() throws IOException {
    cluster.createTopic(TOPIC, 2);
    var body = new ByteArrayOutputStream();
    var output = new DataOutputStream(body);
    output.writeUTF(GroupCluster.GROUP);
    output.writeInt(-1); // generation
    output.writeUTF(""); // member id
    output.writeInt(1); // topic count
    output.writeUTF(TOPIC);
    output.writeInt(2); // partition count
    for (int index = 0; index < 2; index++) {
      output.writeInt(index);
      output.writeLong(40L + index); // offset
      output.writeLong(-1); // timestamp
      output.writeUTF("metadata");
    }
    var client = cluster.connectKafkaClient("unnamed");
    client.disableDecoding();

    client.sendBody(ApiKeys.OFFSET_COMMIT, (short) 1, ByteBuffer.wrap(body.toByteArray()));

    assertThat(client.awaitResponse()).isPresent();
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(40L, 41L);
  }
}
