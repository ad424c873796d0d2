package io.seglog.server.listener;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerRecord;
import io.seglog.client.group.GroupConsumer;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.protocol.message.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks a native group member whose topic is deleted and created again. */
class GroupRecreationTest extends ClientFixture {
  private static final Duration POLL_STEP = Duration.ofMillis(100);

  private final List<ConsumerRecord> polledRecords = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"10, 2", "2, 10", "5, 5"})
  void refusesOffsetOfDeletedTopic(int oldCount, long newCount) {
    try (GroupConsumer consumer = readAcrossRecreation(oldCount, (int) newCount)) {
      for (TopicRange oldRange : List.of(polledRecords.getFirst().range(), range)) {
        assertThatThrownBy(() -> consumer.commit(Map.of(oldRange, (long) oldCount)))
            .isInstanceOfSatisfying(
                SeglogException.class,
                e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNKNOWN_TOPIC));
      }
      assertThat(client.getGroupAdmin().fetchOffsets(topic, topic).join()).isEmpty();

      consumer.commit(Map.of(polledRecords.getLast().range(), newCount));
    }

    assertThat(client.getGroupAdmin().fetchOffsets(topic, topic).join())
        .isEqualTo(Map.of(range, newCount));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsOnlyNewOffsetOfMapThatHasBoth(boolean isOldOffsetLast) {
    try (GroupConsumer consumer = readAcrossRecreation(/* oldCount= */ 10, /* newCount= */ 2)) {
      var offsets = new HashMap<TopicRange, Long>();
      (isOldOffsetLast ? polledRecords.reversed() : polledRecords)
          .forEach(record -> offsets.merge(record.range(), record.offset() + 1, Math::max));

      consumer.commit(offsets);
    }

    assertThat(client.getGroupAdmin().fetchOffsets(topic, topic).join())
        .isEqualTo(Map.of(range, 2L));
  }

  @Test
  void keepsRangesOfDeletedTopicAndSuccessorApart() {
    try (GroupConsumer consumer = readAcrossRecreation(/* oldCount= */ 1, /* newCount= */ 1)) {
      assertThat(polledRecords)
          .map(ConsumerRecord::range)
          .containsExactly(range, range.withRecreationCount(1));
      assertThat(consumer.getAssignment()).containsExactly(polledRecords.getLast().range());
    }
  }

  @Test
  void acceptsConstructedRangeForOffsetThatOnlySuccessorHasReturned() {
    try (GroupConsumer consumer = readAcrossRecreation(/* oldCount= */ 2, /* newCount= */ 10)) {
      assertThatThrownBy(() -> consumer.commit(Map.of(range, 11L)))
          .isInstanceOf(SeglogException.class);

      consumer.commit(Map.of(range, 3L));
    }

    assertThat(client.getGroupAdmin().fetchOffsets(topic, topic).join())
        .isEqualTo(Map.of(range, 3L));
  }

  @Test
  void pollsTopicThatWasRecreatedWithFewerRangesBeforeTheirStart() {
    client.getAdmin().alterTopic(topic, 4, Map.of(), Set.of()).join();
    try (GroupConsumer consumer = createManualConsumer()) {
      while (consumer.getAssignment().size() < 4) {
        consumer.poll(Duration.ZERO);
      }
      recreateTopic();
      appendRecords(1);

      // The poll that applies the new assignment may already return the record.
      List<ConsumerRecord> records = List.of();
      while (consumer.getAssignment().size() != 1) {
        records = consumer.poll(POLL_STEP);
      }
      assertThat(records.isEmpty() ? consumer.poll(POLL_TIMEOUT) : records)
          .map(ConsumerRecord::offset)
          .containsExactly(0L);
    }
  }

  @Test
  void acceptsReturnedOffsetsOfRegainedRange() {
    try (GroupConsumer consumer = readAcrossRecreation(/* oldCount= */ 1, /* newCount= */ 0)) {
      client.getAdmin().alterTopic(topic, 2, Map.of(), Set.of()).join();
      while (consumer.getAssignment().size() != 2) {
        consumer.poll(POLL_STEP);
      }
      try (Producer producer = client.createProducer()) {
        producer.send(ProducerRecord.of(topic, new byte[10]).withRangeIndex(0)).join();
        producer.send(ProducerRecord.of(topic, new byte[10]).withRangeIndex(1)).join();
      }
      pollRecords(consumer, 2);
      try (GroupConsumer other = createManualConsumer()) {
        while (consumer.getAssignment().size() != 1) {
          consumer.poll(POLL_STEP);
          other.poll(Duration.ZERO);
        }
      }
      while (consumer.getAssignment().size() != 2) {
        consumer.poll(Duration.ZERO);
      }
      Map<TopicRange, Long> offsets =
          polledRecords.subList(1, 3).stream()
              .collect(Collectors.toMap(ConsumerRecord::range, _ -> 1L));

      consumer.commit(offsets);

      assertThat(client.getGroupAdmin().fetchOffsets(topic, topic).join())
          .isEqualTo(Map.of(range, 1L, new TopicRange(topic, 1), 1L));
    }
  }

  /** Returns a member that has polled all records of the topic and of its successor. */
  private GroupConsumer readAcrossRecreation(int oldCount, int newCount) {
    appendRecords(oldCount);
    GroupConsumer consumer = createManualConsumer();
    pollRecords(consumer, oldCount);
    recreateTopic();
    appendRecords(newCount);
    pollRecords(consumer, newCount);
    return consumer;
  }

  private void pollRecords(GroupConsumer consumer, int recordCount) {
    int endCount = polledRecords.size() + recordCount;
    while (polledRecords.size() < endCount) {
      polledRecords.addAll(consumer.poll(POLL_STEP));
    }
  }

  private void recreateTopic() {
    client.getAdmin().deleteTopic(topic).join();
    client.getAdmin().createTopic(topic, 1, Map.of()).join();
  }

  private GroupConsumer createManualConsumer() {
    return client.createGroupConsumer(
        GroupConsumerConfig.of(topic, List.of(topic)).withAutoCommit(false));
  }
}
