package io.seglog.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class ClassicPayloadsTest {
  private static final byte[] MALFORMED = {0, 1, 0x7f};

  @Test
  void removesOnlyUnassignableTopicsFromAssignment() {
    byte[] payload =
        Utils.toArray(
            ConsumerProtocol.serializeAssignment(
                new Assignment(List.of(new TopicPartition("a", 0), new TopicPartition("b", 1)))));

    assertThat(ClassicPayloads.listTopics("consumer", MALFORMED, payload))
        .containsExactly("a", "b");
    assertThat(ClassicPayloads.listTopics("connect", MALFORMED, payload)).isEmpty();
    assertThat(
            ClassicPayloads.listTopics(
                "consumer", MALFORMED, ClassicPayloads.removeTopics(payload, Set.of("a"), false)))
        .containsExactly("b");
  }

  @Test
  void removesEveryEntryOfRepeatedTopic() {
    var assignment = new ConsumerProtocolAssignment();
    for (String topic : List.of("a", "b", "a", "b")) {
      assignment
          .assignedPartitions()
          .add(new ConsumerProtocolAssignment.TopicPartition().setTopic(topic));
    }
    byte[] payload = Utils.toArray(ConsumerProtocol.serializeAssignment(assignment, (short) 0));

    assertThat(
            ClassicPayloads.listTopics(
                "consumer", MALFORMED, ClassicPayloads.removeTopics(payload, Set.of("a"), false)))
        .containsExactly("b", "b");
  }

  @Test
  void removesEveryPartitionOfStreamsTaskWithUnassignableInput() {
    byte[] payload = encodeStreamsAssignment(List.of("c", "a", "b"), 0, 1, 0);

    assertThat(ClassicPayloads.removeTopics(payload, Set.of("a"), true))
        .isEqualTo(encodeStreamsAssignment(List.of("b"), 1));
  }

  @Test
  void keepsStreamsAssignmentWhoseTasksDoNotMatchPartitions() {
    byte[] payload = encodeStreamsAssignment(List.of("a", "b"), 0);

    assertThat(ClassicPayloads.removeTopics(payload, Set.of("a"), true)).isEqualTo(payload);
  }

  @Test
  void keepsMalformedPayloadUnchanged() {
    assertThat(ClassicPayloads.removeTopics(MALFORMED, Set.of("a"), false)).isEqualTo(MALFORMED);
  }

  /** {@code subtopologies} is in the order of the sorted topics. */
  private static byte[] encodeStreamsAssignment(List<String> topics, int... subtopologies) {
    ByteBuffer userData =
        ByteBuffer.allocate(100).putInt(11).putInt(11).putInt(subtopologies.length);
    Arrays.stream(subtopologies).forEach(id -> userData.putInt(id).putInt(0).putInt(0));
    userData.putLong(Long.MAX_VALUE);
    var partitions = topics.stream().map(topic -> new TopicPartition(topic, 0)).toList();
    return Utils.toArray(
        ConsumerProtocol.serializeAssignment(new Assignment(partitions, userData.flip())));
  }
}
