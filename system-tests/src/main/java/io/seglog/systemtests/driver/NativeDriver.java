package io.seglog.systemtests.driver;

import io.seglog.client.SeglogClient;
import io.seglog.client.admin.TopicListing;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.Consumer;
import io.seglog.client.consumer.ConsumerRecord;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.group.GroupConsumer;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.RecordPosition;
import io.seglog.membership.Member;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.record.Compression;
import java.io.Reader;
import java.io.Writer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Drives the public Java client. */
public final class NativeDriver implements Driver {
  private final SeglogClient client;

  public NativeDriver(ClientConfig config) {
    client = SeglogClient.connect(config);
  }

  @Override
  public String getName() {
    return "native";
  }

  @Override
  public Writer createWriter(Duration deliveryTimeout, Compression compression) {
    Producer producer =
        client.createProducer(
            ProducerConfig.DEFAULT
                .withDeliveryTimeout(deliveryTimeout)
                .withCompression(compression));
    return new Writer() {
      @Override
      public CompletableFuture<Long> sendRecord(
          TopicRange range, long timestamp, byte @Nullable [] key, byte @Nullable [] value) {
        return producer
            .send(
                ProducerRecord.of(range.topic(), key, value)
                    .withRangeIndex(range.index())
                    .withTimestamp(timestamp))
            .thenApply(RecordPosition::offset);
      }

      @Override
      public void flushRecords() {
        producer.flush();
      }

      @Override
      public void abortRecords() {
        producer.abort();
      }

      @Override
      public void close() {
        producer.close();
      }
    };
  }

  @Override
  public Reader createReader() {
    Consumer consumer = client.createConsumer();
    return new Reader() {
      @Override
      public void assignRanges(Map<TopicRange, Long> positions) {
        positions.forEach(
            (range, offset) -> consumer.assign(range, StartPosition.ofOffset(offset)));
      }

      @Override
      public List<Delivery> pollRecords(Duration timeout) {
        return convertRecords(consumer.poll(timeout));
      }

      @Override
      public void close() {
        consumer.close();
      }
    };
  }

  @Override
  public Member joinGroup(
      GroupConsumerConfig config, GroupProtocol protocol, @Nullable Runnable rebalanceListener) {
    GroupConsumer consumer = client.createGroupConsumer(config);
    return new Member() {
      private Set<TopicRange> reportedAssignment = Set.of();

      @Override
      public Set<TopicRange> getAssignment() {
        return consumer.getAssignment();
      }

      @Override
      public void commitOffsets(Map<TopicRange, Long> offsets) {
        consumer.commit(offsets);
      }

      @Override
      public List<Delivery> pollRecords(Duration timeout) {
        List<Delivery> deliveries = convertRecords(consumer.poll(timeout));
        if (rebalanceListener != null && !reportedAssignment.equals(getAssignment())) {
          reportedAssignment = getAssignment();
          rebalanceListener.run();
        }
        return deliveries;
      }

      @Override
      public void close() {
        consumer.close();
      }
    };
  }

  @Override
  public String createTopic(String topic) {
    return TopicId.fromKey(client.getAdmin().createTopic(topic, 1, Map.of()).join().getTopicId())
        .toString();
  }

  @Override
  public void deleteTopic(String topic) {
    client.getAdmin().deleteTopic(topic).join();
  }

  @Override
  public String lookupTopicId(String topic) {
    return TopicId.fromKey(client.getAdmin().lookupTopic(topic).join().getTopicId()).toString();
  }

  @Override
  public Optional<String> findListedTopicId(String topic) {
    TopicListing listing = client.getAdmin().listTopics(topic).join();
    if (!listing.unavailableShardIds().isEmpty()) {
      throw new SeglogException(
          Failures.create(
              ErrorCode.SHARD_UNAVAILABLE, "unavailableShardIds=" + listing.unavailableShardIds()));
    }
    return listing.topics().stream()
        .filter(summary -> summary.getName().equals(topic))
        .map(summary -> TopicId.fromKey(summary.getTopicId()).toString())
        .findAny();
  }

  @Override
  public void trimRange(TopicRange range, long offset) {
    client.getAdmin().trimRange(range, offset).join();
  }

  @Override
  public long fetchStartOffset(TopicRange range) {
    return findOffset(range, ClientMethods.EARLIEST_TIMESTAMP);
  }

  @Override
  public long fetchEndOffset(TopicRange range) {
    return findOffset(range, ClientMethods.LATEST_TIMESTAMP);
  }

  @Override
  public long findOffset(TopicRange range, long timestamp) {
    return client.getAdmin().findOffset(range, timestamp).join().getOffset();
  }

  @Override
  public long fetchCommittedOffset(TopicRange range) {
    return client
        .getGroupAdmin()
        .fetchOffsets(range.topic(), range.topic())
        .join()
        .getOrDefault(range, 0L);
  }

  @Override
  public void close() {
    client.close();
  }

  private static List<Delivery> convertRecords(List<ConsumerRecord> records) {
    return records.stream()
        .map(record ->
            new Delivery(record.range(), record.offset(), record.timestamp(), record.value()))
        .toList();
  }
}
