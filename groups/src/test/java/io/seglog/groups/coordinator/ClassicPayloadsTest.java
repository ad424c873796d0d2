package io.seglog.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class ClassicPayloadsTest {
  private static final byte[] MALFORMED = {0, 1, 0x7f};

  @Test
  void removesOnlyWithheldTopicsFromAssignment() {
    byte[] payload =
        Utils.toArray(
            ConsumerProtocol.serializeAssignment(
                new Assignment(List.of(new TopicPartition("a", 0), new TopicPartition("b", 1)))));

    assertThat(ClassicPayloads.listTopics("consumer", MALFORMED, payload))
        .containsExactly("a", "b");
    assertThat(ClassicPayloads.listTopics("connect", MALFORMED, payload)).isEmpty();
    assertThat(
            ClassicPayloads.listTopics(
                "consumer", MALFORMED, ClassicPayloads.removeTopics(payload, Set.of("a"))))
        .containsExactly("b");
  }

  @Test
  void keepsMalformedPayloadUnchanged() {
    assertThat(ClassicPayloads.removeTopics(MALFORMED, Set.of("a"))).isEqualTo(MALFORMED);
  }
}
