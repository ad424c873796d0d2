package io.seglog.server.listener;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.AssignmentException;
import io.seglog.client.consumer.ConsumerRecord;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.group.GroupConsumer;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what a native group commits for a range that has no committed offset. */
class GroupStartOffsetTest extends ClientFixture {
  @Test
  void commitsNoStartOffsetBeyondTheEnd() {
    appendRecords(10);
    try (GroupConsumer consumer =
        client.createGroupConsumer(createConfig(StartPosition.ofOffset(50)))) {
      assertThatThrownBy(() -> consumer.poll(POLL_TIMEOUT)).isInstanceOf(AssignmentException.class);
      consumer.commit();
    }

    assertThat(client.getGroupAdmin().fetchOffsets(topic, topic).join()).isEmpty();
  }

  @Test
  void commitsValidStartOffset() {
    appendRecords(10);
    try (GroupConsumer consumer =
        client.createGroupConsumer(createConfig(StartPosition.ofOffset(10)))) {
      awaitStartCommit(consumer);
    }

    assertThat(client.getGroupAdmin().fetchOffsets(topic, topic).join())
        .isEqualTo(Map.of(range, 10L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesLatestStartBeforeDeliveringRecords(boolean autoCommit) {
    appendRecords(10);
    GroupConsumerConfig config = createConfig(StartPosition.LATEST).withAutoCommit(autoCommit);
    long unprocessedOffset;
    try (GroupConsumer consumer = client.createGroupConsumer(config)) {
      List<ConsumerRecord> records = List.of();
      while (records.isEmpty()) {
        appendRecords(1);
        records = consumer.poll(Duration.ofMillis(20));
      }
      unprocessedOffset = records.getFirst().offset();
      // A crash of the member now must not skip the records either.
      assertThat(client.getGroupAdmin().fetchOffsets(topic, topic).join())
          .isEqualTo(Map.of(range, unprocessedOffset));
    }

    try (GroupConsumer consumer = client.createGroupConsumer(config)) {
      assertThat(consumer.poll(POLL_TIMEOUT).getFirst().offset()).isEqualTo(unprocessedOffset);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsRangeAddedWhileLatestMemberWasStopped(boolean autoCommit) {
    GroupConsumerConfig config = createConfig(StartPosition.LATEST).withAutoCommit(autoCommit);
    try (GroupConsumer consumer = client.createGroupConsumer(config)) {
      awaitStartCommit(consumer);
    }
    client.getAdmin().alterTopic(topic, 2, Map.of(), Set.of()).join();
    try (Producer producer = client.createProducer()) {
      producer.send(ProducerRecord.of(topic, new byte[1]).withRangeIndex(1)).join();
    }

    try (GroupConsumer consumer = client.createGroupConsumer(config)) {
      assertThat(consumer.poll(POLL_TIMEOUT))
          .map(ConsumerRecord::range)
          .containsExactly(new TopicRange(topic, 1));
    }
  }

  private void awaitStartCommit(GroupConsumer consumer) {
    while (client.getGroupAdmin().fetchOffsets(topic, topic).join().isEmpty()) {
      assertThat(consumer.poll(Duration.ofMillis(100))).isEmpty();
    }
  }

  private GroupConsumerConfig createConfig(StartPosition position) {
    return GroupConsumerConfig.of(topic, List.of(topic)).withInitialPosition(position);
  }
}
