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
import io.seglog.protocol.message.GroupDescription;
import java.time.Duration;
import java.util.HashMap;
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsUncommittedRangeAtStartOfLatestGroup(boolean autoCommit) {
    GroupConsumerConfig config = createConfig(StartPosition.LATEST).withAutoCommit(autoCommit);
    growTopicAndAppendToEachRange(2);
    // The idle member gets one range, and never polls.
    GroupConsumer previousOwner = startIdleMember(config, 1);
    try (GroupConsumer _ = startIdleMember(config, 2);
        GroupConsumer first = startIdleMember(config, 3)) {
      previousOwner.close();
      awaitStartCommit(first);
      assertThat(first.getAssignment()).hasSize(1);
      // A later commit must preserve the group's start.
      first.commit(Map.of(first.getAssignment().iterator().next(), 1L));
    }
    growTopicAndAppendToEachRange(3);

    assertThat(readFirstOffsets(config)).isEqualTo(Map.of(0, 1L, 1, 1L, 2, 0L));
  }

  /** Only the stored range count tells the other member's uncommitted range from an added one. */
  @Test
  void startsUncommittedRangeOfDepartedEarliestMemberAtStartOfLatestGroup() {
    GroupConsumerConfig config = createConfig(StartPosition.LATEST);
    GroupConsumerConfig earliestConfig = createConfig(StartPosition.EARLIEST);
    growTopicAndAppendToEachRange(2);
    GroupConsumer previousOwner = startIdleMember(earliestConfig, 1);
    try (GroupConsumer _ = startIdleMember(earliestConfig, 2);
        GroupConsumer first = startIdleMember(config, 3)) {
      previousOwner.close();
      awaitStartCommit(first);
    }
    growTopicAndAppendToEachRange(3);

    assertThat(readFirstOffsets(config)).isEqualTo(Map.of(0, 1L, 1, 1L, 2, 0L));
  }

  /** Returns the offset of a new member's first record in each of three ranges. */
  private Map<Integer, Long> readFirstOffsets(GroupConsumerConfig config) {
    var firstOffsetsByIndex = new HashMap<Integer, Long>();
    try (GroupConsumer consumer = client.createGroupConsumer(config)) {
      while (firstOffsetsByIndex.size() < 3) {
        List<ConsumerRecord> records = consumer.poll(POLL_TIMEOUT);
        assertThat(records).isNotEmpty();
        records.forEach(
            record -> firstOffsetsByIndex.putIfAbsent(record.range().index(), record.offset()));
      }
    }
    return firstOffsetsByIndex;
  }

  @Test
  void storesNoLatestStartForRangeOfEarliestMember() {
    GroupConsumerConfig config = createConfig(StartPosition.EARLIEST);
    growTopicAndAppendToEachRange(2);
    GroupConsumer previousOwner = startIdleMember(config, 1);
    try (GroupConsumer earliest = startIdleMember(config, 2);
        GroupConsumer latest = startIdleMember(createConfig(StartPosition.LATEST), 3)) {
      previousOwner.close();
      awaitStartCommit(latest);

      assertThat(earliest.poll(POLL_TIMEOUT)).map(ConsumerRecord::offset).containsExactly(0L);
    }
  }

  @Test
  void readsTopicRecreatedBetweenStartsOfLatestMembers() {
    GroupConsumerConfig config = createConfig(StartPosition.LATEST);
    GroupConsumer first = client.createGroupConsumer(config);
    awaitStartCommit(first);
    client.getAdmin().deleteTopic(topic).join();
    client.getAdmin().createTopic(topic, 1, Map.of()).join();
    appendRecords(1);

    try (GroupConsumer second = startIdleMember(config, 2)) {
      first.close();

      assertThat(second.poll(POLL_TIMEOUT)).map(ConsumerRecord::offset).containsExactly(0L);
    }
  }

  /** Returns a member that has not polled, once the group has {@code memberCount} members. */
  private GroupConsumer startIdleMember(GroupConsumerConfig config, int memberCount) {
    GroupConsumer member = client.createGroupConsumer(config);
    int joinedCount = 0;
    while (joinedCount < memberCount) {
      joinedCount =
          client
              .getGroupAdmin()
              .describeGroup(topic)
              .thenApply(GroupDescription::getMembersCount)
              .exceptionally(_ -> 0)
              .join();
    }
    return member;
  }

  /** The added range's record has a timestamp before any start of the group. */
  private void growTopicAndAppendToEachRange(int rangeCount) {
    client.getAdmin().alterTopic(topic, rangeCount, Map.of(), Set.of()).join();
    try (Producer producer = client.createProducer()) {
      for (int index = 0; index < rangeCount; index++) {
        ProducerRecord record = ProducerRecord.of(topic, new byte[1]).withRangeIndex(index);
        producer.send(index == rangeCount - 1 ? record.withTimestamp(1) : record).join();
      }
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
