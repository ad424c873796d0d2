package io.seglog.systemtests.fault;

import static java.util.Objects.requireNonNull;

import io.seglog.client.common.TopicRange;
import io.seglog.history.TransactionHistory;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/** Kafka's Java producer, which uses version 2 of the transaction protocol. */
final class JavaTransactionalWriter implements TransactionalWriter {
  private final TransactionHistory history;
  private final String transactionalId;
  private final Map<String, Object> config;
  private @Nullable KafkaProducer<String, String> producer;

  JavaTransactionalWriter(
      TransactionHistory history, KafkaEndpoint endpoint, String transactionalId) {
    this.history = history;
    this.transactionalId = transactionalId;
    // The short request timeout makes the requests to a paused broker late and repeated.
    config =
        endpoint.createConfig(
            Map.of(
                "transactional.id",
                transactionalId,
                "transaction.timeout.ms",
                (int) TRANSACTION_TIMEOUT.toMillis(),
                "request.timeout.ms",
                2000,
                "delivery.timeout.ms",
                8000,
                "max.block.ms",
                20_000));
  }

  @Override
  public void initializeProducer() {
    close();
    producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    producer.initTransactions();
  }

  @Override
  public void beginTransaction() {
    requireNonNull(producer).beginTransaction();
  }

  @Override
  public void sendRecord(TopicRange range, long key, long recordId) {
    var record =
        new ProducerRecord<>(
            range.topic(), range.index(), Long.toString(key), Long.toString(recordId));
    var _ =
        requireNonNull(producer)
            .send(
                record,
                (metadata, exception) -> {
                  if (exception == null && metadata.hasOffset()) {
                    history.recordOffset(recordId, metadata.offset());
                  }
                });
  }

  @Override
  public void flushRecords() {
    requireNonNull(producer).flush();
  }

  @Override
  @SuppressWarnings("removal") // Only a consumer creates group metadata in another way.
  public void sendOffset(String topic, long offset) {
    requireNonNull(producer)
        .sendOffsetsToTransaction(
            Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset)),
            new ConsumerGroupMetadata(transactionalId));
  }

  @Override
  public void endTransaction(boolean commits) {
    if (commits) {
      requireNonNull(producer).commitTransaction();
    } else {
      requireNonNull(producer).abortTransaction();
    }
  }

  @Override
  public void close() {
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
  }
}
