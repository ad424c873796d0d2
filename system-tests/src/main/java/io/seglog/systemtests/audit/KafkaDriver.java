package io.seglog.systemtests.audit;

import io.seglog.client.common.TopicRange;
import io.seglog.membership.Member;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.record.Compression;
import io.seglog.systemtests.audit.Driver.Delivery;
import io.seglog.systemtests.audit.Driver.FailureType;
import io.seglog.systemtests.audit.Event.Outcome;
import java.io.Reader;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Drives Kafka's Java client. */
final class KafkaDriver implements Driver {
  static final String NAME = "kafka";

  private final String bootstrap;
  private final @Nullable String securityDirectory;
  private final Compression compression;
  private final Admin admin;

  /** Kafka's creates and deletes have no request id, so a retry would be a second operation. */
  private final Admin nonRetryingAdmin;

  /** With a {@code securityDirectory}, the clients present its admin certificate. */
  KafkaDriver(String bootstrap, @Nullable String securityDirectory, Compression compression) {
    this.bootstrap = bootstrap;
    this.securityDirectory = securityDirectory;
    this.compression = compression;
    admin = Admin.create(createConfig(Map.of()));
    nonRetryingAdmin = Admin.create(createConfig(Map.of("retries", 0)));
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Writer createWriter(Duration deliveryTimeout) {
    int timeoutMillis = (int) deliveryTimeout.toMillis();
    Map<String, Object> config =
        createConfig(
            Map.of(
                "compression.type",
                compression.name().toLowerCase(Locale.ROOT),
                "delivery.timeout.ms",
                timeoutMillis,
                "request.timeout.ms",
                Math.min(timeoutMillis / 2, (int) REQUEST_TIMEOUT.toMillis())));

    var producer =
        new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    return new Writer() {
      @Override
      public CompletableFuture<Long> sendRecord(TopicRange range, long recordId) {
        var offset = new CompletableFuture<Long>();
        var _ =
            producer.send(
                new ProducerRecord<>(
                    range.topic(),
                    range.index(),
                    Payloads.getTimestamp(range, recordId),
                    null,
                    Payloads.encodeId(recordId)),
                (metadata, failure) -> {
                  if (failure == null) {
                    offset.complete(metadata.offset());
                  } else {
                    offset.completeExceptionally(failure);
                  }
                });
        return offset;
      }

      @Override
      public void close() {
        producer.close();
      }
    };
  }

  @Override
  public Reader createReader() {
    return new ConsumerAdapter(
        createConfig(
            Map.of("auto.offset.reset", "none", "client.rack", "dc1", "max.poll.records", 20_000)));
  }

  @Override
  public Member createMember(String topic, boolean classic) {
    Map<String, Object> config =
        createConfig(
            Map.of(
                "group.id",
                topic,
                "auto.offset.reset",
                "earliest",
                "enable.auto.commit",
                false,
                "max.poll.records",
                20_000));
    config.putAll(
        classic
            ? Map.of("session.timeout.ms", 10_000)
            : Map.of("group.protocol", "consumer", "client.rack", "dc2"));
    var adapter = new ConsumerAdapter(config);
    // With a listener, the consumer rejoins only inside poll, never between a poll and its commit.
    adapter.consumer.subscribe(List.of(topic), adapter);
    return adapter;
  }

  @Override
  public String createTopic(String topic) {
    return formatId(
        awaitResult(
            nonRetryingAdmin
                .createTopics(List.of(new NewTopic(topic, 1, (short) 3)))
                .topicId(topic)));
  }

  @Override
  public void deleteTopic(String topic) {
    awaitResult(nonRetryingAdmin.deleteTopics(List.of(topic)).all());
  }

  @Override
  public String lookupTopicId(String topic) {
    return formatId(
        Objects.requireNonNull(
                awaitResult(admin.describeTopics(List.of(topic)).allTopicNames()).get(topic))
            .topicId());
  }

  @Override
  public Optional<String> findListedTopicId(String topic) {
    var listings = awaitResult(admin.listTopics().namesToListings());
    if (listings.keySet().stream().anyMatch(name -> name.startsWith("<unavailable-shard-"))) {
      throw new LeaderNotAvailableException("the listing is incomplete");
    }
    return Optional.ofNullable(listings.get(topic))
        .map(
            listing -> listing.topicId().equals(Uuid.ZERO_UUID) ? "" : formatId(listing.topicId()));
  }

  @Override
  public long fetchEndOffset(TopicRange range) {
    return listOffset(range, OffsetSpec.latest());
  }

  @Override
  public long findOffset(TopicRange range, long timestamp) {
    return listOffset(range, OffsetSpec.forTimestamp(timestamp));
  }

  private long listOffset(TopicRange range, OffsetSpec offsetSpec) {
    TopicPartition partition = toPartition(range);
    return awaitResult(admin.listOffsets(Map.of(partition, offsetSpec)).partitionResult(partition))
        .offset();
  }

  @Override
  public long fetchCommittedOffset(TopicRange range) {
    OffsetAndMetadata committed =
        awaitResult(admin.listConsumerGroupOffsets(range.topic()).partitionsToOffsetAndMetadata())
            .get(toPartition(range));
    return committed == null ? 0 : committed.offset();
  }

  @Override
  public FailureType classifyFailure(Throwable failure) {
    return switch (failure) {
      case TopicExistsException _ -> FailureType.TOPIC_EXISTS;
      case UnknownTopicOrPartitionException _ -> FailureType.UNKNOWN_TOPIC;
      case RetriableException _, CommitFailedException _, RebalanceInProgressException _ ->
          FailureType.RETRYABLE;
      default -> isSequenceFailure(failure) ? FailureType.RETRYABLE : FailureType.PERMANENT;
    };
  }

  /** The library reports only the last attempt, so no failure excludes an effect. */
  @Override
  public Outcome getOutcome(Throwable failure) {
    return isSequenceFailure(failure) ? Outcome.SEQUENCE_GAP : Outcome.UNKNOWN;
  }

  @Override
  public void close() {
    admin.close();
    nonRetryingAdmin.close();
  }

  private Map<String, Object> createConfig(Map<String, Object> overrides) {
    var config = new HashMap<String, Object>();
    config.put("bootstrap.servers", bootstrap);
    config.put("request.timeout.ms", (int) REQUEST_TIMEOUT.toMillis());
    config.put("default.api.timeout.ms", 2 * (int) REQUEST_TIMEOUT.toMillis());
    if (securityDirectory != null) {
      config.put("security.protocol", "SSL");
      config.put("ssl.truststore.type", "PEM");
      config.put("ssl.truststore.location", securityDirectory + "/ca.pem");
      config.put("ssl.keystore.type", "PEM");
      config.put("ssl.keystore.location", securityDirectory + "/admin.pem");
    }
    config.putAll(overrides);
    return config;
  }

  private static <T> T awaitResult(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }

  private static String formatId(Uuid id) {
    return new TopicId(id.getMostSignificantBits(), id.getLeastSignificantBits()).toString();
  }

  private static TopicPartition toPartition(TopicRange range) {
    return new TopicPartition(range.topic(), range.index());
  }

  private static final class ConsumerAdapter implements Reader, Member, ConsumerRebalanceListener {
    private final KafkaConsumer<byte[], byte[]> consumer;

    ConsumerAdapter(Map<String, Object> config) {
      consumer =
          new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    @Override
    public void assignRanges(Map<TopicRange, Long> positions) {
      consumer.assign(positions.keySet().stream().map(KafkaDriver::toPartition).toList());
      positions.forEach((range, offset) -> consumer.seek(toPartition(range), offset));
    }

    @Override
    public List<Delivery> pollRecords() {
      var deliveries = new ArrayList<Delivery>();
      consumer
          .poll(POLL_TIMEOUT)
          .forEach(record ->
              deliveries.add(
                  new Delivery(
                      new TopicRange(record.topic(), record.partition()),
                      record.offset(),
                      Payloads.decodeId(record.value()))));
      return deliveries;
    }

    @Override
    public void commitOffsets(Map<TopicRange, Long> offsets) {
      var request = new HashMap<TopicPartition, OffsetAndMetadata>();
      offsets.forEach(
          (range, offset) -> request.put(toPartition(range), new OffsetAndMetadata(offset)));
      consumer.commitSync(request);
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}

    @Override
    public void close() {
      consumer.close();
    }
  }

  private static boolean isSequenceFailure(Throwable failure) {
    return failure instanceof OutOfOrderSequenceException
        || (failure instanceof UnknownServerException
            && String.valueOf(failure.getMessage()).startsWith("the outcome is unknown"));
  }
}
