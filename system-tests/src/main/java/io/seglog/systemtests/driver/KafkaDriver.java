package io.seglog.systemtests.driver;

import io.seglog.client.common.TopicRange;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.membership.Member;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.record.Compression;
import java.io.Reader;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Drives Kafka's Java client. */
public final class KafkaDriver implements Driver {
  public static final String NAME = "kafka";

  private static final int DEFAULT_REQUEST_TIMEOUT_MILLIS = 30_000;

  /** The kinds of client, which can have different properties. */
  public enum Role {
    ADMIN,
    WRITER,
    READER,
    CLASSIC_MEMBER,
    CONSUMER_MEMBER
  }

  private final String bootstrap;
  private final Function<Role, Map<String, Object>> propertiesByRole;

  /** The admin clients that have been used, by whether they retry. */
  private final Map<Boolean, Admin> admins = new ConcurrentHashMap<>();

  public KafkaDriver(String bootstrap, Function<Role, Map<String, Object>> propertiesByRole) {
    this.bootstrap = bootstrap;
    this.propertiesByRole = propertiesByRole;
  }

  public static <T> T awaitResult(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }

  public Admin getAdmin() {
    return admins.computeIfAbsent(true, _ -> Admin.create(createConfig(Role.ADMIN, Map.of())));
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Writer createWriter(Duration deliveryTimeout, Compression compression) {
    int timeoutMillis = (int) deliveryTimeout.toMillis();
    Map<String, Object> config =
        createConfig(
            Role.WRITER,
            Map.of(
                "compression.type",
                compression.name().toLowerCase(Locale.ROOT),
                "delivery.timeout.ms",
                timeoutMillis));
    int requestTimeoutMillis =
        (int) config.getOrDefault("request.timeout.ms", DEFAULT_REQUEST_TIMEOUT_MILLIS);
    config.put("request.timeout.ms", Math.min(timeoutMillis / 2, requestTimeoutMillis));
    var producer =
        new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    return new Writer() {
      @Override
      public CompletableFuture<Long> sendRecord(
          TopicRange range, long timestamp, byte @Nullable [] key, byte @Nullable [] value) {
        var offset = new CompletableFuture<Long>();
        var _ =
            producer.send(
                new ProducerRecord<>(range.topic(), range.index(), timestamp, key, value),
                (metadata, failure) -> {
                  if (failure == null) {
                    offset.complete(metadata.hasOffset() ? metadata.offset() : UNKNOWN_OFFSET);
                  } else {
                    offset.completeExceptionally(failure);
                  }
                });
        return offset;
      }

      @Override
      public void flushRecords() {
        producer.flush();
      }

      @Override
      public void abortRecords() {
        producer.close(Duration.ZERO);
      }

      @Override
      public void close() {
        producer.close();
      }
    };
  }

  @Override
  public Reader createReader() {
    return new ConsumerAdapter(createConfig(Role.READER, Map.of("auto.offset.reset", "none")));
  }

  @Override
  public Member joinGroup(
      GroupConsumerConfig config, GroupProtocol protocol, @Nullable Runnable rebalanceListener) {
    var adapter =
        new ConsumerAdapter(
            createConfig(
                protocol == GroupProtocol.CLASSIC ? Role.CLASSIC_MEMBER : Role.CONSUMER_MEMBER,
                Map.of(
                    "group.id",
                    config.group(),
                    "group.protocol",
                    protocol.name(),
                    "auto.offset.reset",
                    "earliest",
                    "enable.auto.commit",
                    config.autoCommit())));
    if (rebalanceListener == null) {
      adapter.consumer.subscribe(config.topics());
    } else {
      adapter.consumer.subscribe(config.topics(), new AssignmentListener(rebalanceListener));
    }
    return adapter;
  }

  @Override
  public String createTopic(String topic) {
    return formatId(
        awaitResult(
            getNonRetryingAdmin()
                .createTopics(List.of(new NewTopic(topic, 1, (short) 3)))
                .topicId(topic)));
  }

  @Override
  public void deleteTopic(String topic) {
    awaitResult(getNonRetryingAdmin().deleteTopics(List.of(topic)).all());
  }

  @Override
  public String lookupTopicId(String topic) {
    return formatId(
        Objects.requireNonNull(
                awaitResult(getAdmin().describeTopics(List.of(topic)).allTopicNames()).get(topic))
            .topicId());
  }

  @Override
  public Optional<String> findListedTopicId(String topic) {
    var listings = awaitResult(getAdmin().listTopics().namesToListings());
    if (listings.keySet().stream().anyMatch(name -> name.startsWith("<unavailable-shard-"))) {
      throw new LeaderNotAvailableException("the listing is incomplete");
    }
    return Optional.ofNullable(listings.get(topic))
        .map(
            listing -> listing.topicId().equals(Uuid.ZERO_UUID) ? "" : formatId(listing.topicId()));
  }

  @Override
  public void trimRange(TopicRange range, long offset) {
    awaitResult(
        getAdmin()
            .deleteRecords(Map.of(toPartition(range), RecordsToDelete.beforeOffset(offset)))
            .all());
  }

  @Override
  public long fetchStartOffset(TopicRange range) {
    return listOffset(range, OffsetSpec.earliest());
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
    return awaitResult(
            getAdmin().listOffsets(Map.of(partition, offsetSpec)).partitionResult(partition))
        .offset();
  }

  @Override
  public long fetchCommittedOffset(TopicRange range) {
    OffsetAndMetadata committed =
        awaitResult(
                getAdmin().listConsumerGroupOffsets(range.topic()).partitionsToOffsetAndMetadata())
            .get(toPartition(range));
    return committed == null ? 0 : committed.offset();
  }

  @Override
  public void close() {
    admins.values().forEach(admin -> admin.close(Duration.ZERO));
  }

  /** Kafka's creates and deletes have no request id, so a retry would be a second operation. */
  private Admin getNonRetryingAdmin() {
    return admins.computeIfAbsent(
        false, _ -> Admin.create(createConfig(Role.ADMIN, Map.of("retries", 0))));
  }

  private Map<String, Object> createConfig(Role role, Map<String, Object> overrides) {
    var config = new HashMap<>(propertiesByRole.apply(role));
    config.put("bootstrap.servers", bootstrap);
    config.putAll(overrides);
    return config;
  }

  private static String formatId(Uuid id) {
    return new TopicId(id.getMostSignificantBits(), id.getLeastSignificantBits()).toString();
  }

  private static TopicPartition toPartition(TopicRange range) {
    return new TopicPartition(range.topic(), range.index());
  }

  private static final class ConsumerAdapter implements Reader, Member {
    private final KafkaConsumer<byte[], byte[]> consumer;

    ConsumerAdapter(Map<String, Object> config) {
      consumer =
          new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    @Override
    public void assignRanges(Map<TopicRange, Long> positions) {
      var partitions = new HashSet<>(consumer.assignment());
      positions.keySet().forEach(range -> partitions.add(toPartition(range)));
      consumer.assign(partitions);
      positions.forEach((range, offset) -> consumer.seek(toPartition(range), offset));
    }

    @Override
    public List<Delivery> pollRecords(Duration timeout) {
      var deliveries = new ArrayList<Delivery>();
      consumer
          .poll(timeout)
          .forEach(record ->
              deliveries.add(
                  new Delivery(
                      new TopicRange(record.topic(), record.partition()),
                      record.offset(),
                      record.timestamp(),
                      record.value())));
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

  private record AssignmentListener(Runnable listener) implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      listener.run();
    }
  }
}
