package io.seglog.systemtests.audit;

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
import io.seglog.systemtests.audit.Driver.Delivery;
import io.seglog.systemtests.audit.Driver.FailureType;
import io.seglog.systemtests.audit.Event.Outcome;
import java.io.Reader;
import java.io.Writer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Drives the public Java client. */
final class NativeDriver implements Driver {
  private final SeglogClient client;
  private final Compression compression;

  NativeDriver(ClientConfig config, Compression compression) {
    this.compression = compression;
    client = SeglogClient.connect(config.withTimeout(REQUEST_TIMEOUT).withDatacenter("dc0"));
  }

  @Override
  public String getName() {
    return "native";
  }

  @Override
  public Writer createWriter(Duration deliveryTimeout) {
    Producer producer =
        client.createProducer(
            ProducerConfig.DEFAULT
                .withDeliveryTimeout(deliveryTimeout)
                .withCompression(compression));
    return new Writer() {
      @Override
      public CompletableFuture<Long> sendRecord(TopicRange range, long recordId) {
        return producer
            .send(
                ProducerRecord.of(range.topic(), Payloads.encodeId(recordId))
                    .withRangeIndex(range.index())
                    .withTimestamp(Payloads.getTimestamp(range, recordId)))
            .thenApply(RecordPosition::offset);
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
      public List<Delivery> pollRecords() {
        return convertRecords(consumer.poll(POLL_TIMEOUT));
      }

      @Override
      public void close() {
        consumer.close();
      }
    };
  }

  @Override
  public Member createMember(String topic, boolean classic) {
    GroupConsumer consumer =
        client.createGroupConsumer(
            GroupConsumerConfig.of(topic, List.of(topic)).withAutoCommit(false));
    return new Member() {
      @Override
      public void commitOffsets(Map<TopicRange, Long> offsets) {
        consumer.commit(offsets);
      }

      @Override
      public List<Delivery> pollRecords() {
        return convertRecords(consumer.poll(POLL_TIMEOUT));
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
  public FailureType classifyFailure(Throwable failure) {
    if (!(failure instanceof SeglogException exception)) {
      return FailureType.PERMANENT;
    }
    return switch (exception.getCode()) {
      case TOPIC_EXISTS -> FailureType.TOPIC_EXISTS;
      case UNKNOWN_TOPIC -> FailureType.UNKNOWN_TOPIC;
      case UNKNOWN_MEMBER -> FailureType.RETRYABLE;
      default -> exception.isRetryable() ? FailureType.RETRYABLE : FailureType.PERMANENT;
    };
  }

  @Override
  public Outcome getOutcome(Throwable failure) {
    return failure instanceof SeglogException exception && !exception.isOutcomeUnknown()
        ? Outcome.REFUSED
        : Outcome.UNKNOWN;
  }

  @Override
  public void close() {
    client.close();
  }

  private static List<Delivery> convertRecords(List<ConsumerRecord> records) {
    return records.stream()
        .map(record ->
            new Delivery(record.range(), record.offset(), Payloads.decodeId(record.value())))
        .toList();
  }
}
