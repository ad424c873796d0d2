package io.seglog.systemtests.groups;

import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.client.group.GroupConsumer;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.systemtests.TestCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A group member of any protocol. */
interface MemberDriver extends AutoCloseable {
  Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** The last two are values of Kafka's {@code group.protocol}. */
  enum Protocol {
    NATIVE,
    CLASSIC,
    CONSUMER
  }

  static MemberDriver joinGroup(
      TestCluster cluster, Protocol protocol, GroupConsumerConfig config) {
    if (protocol == Protocol.NATIVE) {
      return new NativeMember(cluster.getClient().createGroupConsumer(config));
    }
    KafkaConsumer<String, String> consumer =
        createKafkaConsumer(cluster, protocol, config.group(), config.autoCommit());
    consumer.subscribe(config.topics());
    return new KafkaMember(consumer);
  }

  static KafkaConsumer<String, String> createKafkaConsumer(
      TestCluster cluster, Protocol protocol, String group, boolean autoCommit) {
    return new KafkaConsumer<>(
        Map.<String, Object>of(
            "bootstrap.servers",
            cluster.readState().kafkaBootstrap(),
            "group.id",
            group,
            "group.protocol",
            protocol.name(),
            "enable.auto.commit",
            autoCommit,
            "auto.offset.reset",
            "earliest"),
        new StringDeserializer(),
        new StringDeserializer());
  }

  void pollRecords(BiConsumer<TopicRange, Long> offsetHandler);

  /** Returns whether the commit was acknowledged. */
  boolean commitOffsets(Map<TopicRange, Long> offsets);

  Set<TopicRange> getAssignment();

  @Override
  void close();

  record NativeMember(GroupConsumer consumer) implements MemberDriver {
    @Override
    public void pollRecords(BiConsumer<TopicRange, Long> offsetHandler) {
      consumer
          .poll(POLL_TIMEOUT)
          .forEach(record -> offsetHandler.accept(record.range(), record.offset()));
    }

    @Override
    public boolean commitOffsets(Map<TopicRange, Long> offsets) {
      try {
        consumer.commit(offsets);
        return true;
      } catch (SeglogException e) {
        if (e.getCode() != ErrorCode.UNKNOWN_MEMBER && !e.isRetryable()) {
          throw e;
        }
        return false;
      }
    }

    @Override
    public Set<TopicRange> getAssignment() {
      return consumer.getAssignment();
    }

    @Override
    public void close() {
      consumer.close();
    }
  }

  record KafkaMember(KafkaConsumer<String, String> consumer) implements MemberDriver {
    @Override
    public void pollRecords(BiConsumer<TopicRange, Long> offsetHandler) {
      consumer
          .poll(POLL_TIMEOUT)
          .forEach(record ->
              offsetHandler.accept(
                  new TopicRange(record.topic(), record.partition()), record.offset()));
    }

    @Override
    public boolean commitOffsets(Map<TopicRange, Long> offsets) {
      var kafkaOffsets = new HashMap<TopicPartition, OffsetAndMetadata>();
      offsets.forEach((range, offset) ->
          kafkaOffsets.put(
              new TopicPartition(range.topic(), range.index()), new OffsetAndMetadata(offset)));
      try {
        consumer.commitSync(kafkaOffsets);
        return true;
      } catch (CommitFailedException | RebalanceInProgressException e) {
        return false;
      }
    }

    @Override
    public Set<TopicRange> getAssignment() {
      return consumer.assignment().stream()
          .map(partition -> new TopicRange(partition.topic(), partition.partition()))
          .collect(Collectors.toSet());
    }

    @Override
    public void close() {
      consumer.close();
    }
  }
}
