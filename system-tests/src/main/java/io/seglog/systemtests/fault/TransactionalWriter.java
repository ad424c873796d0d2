package io.seglog.systemtests.fault;

import io.seglog.client.common.TopicRange;
import java.time.Duration;

/**
 * A transactional producer whose group has the name of its id. Each method throws a {@link
 * org.apache.kafka.common.KafkaException} if the library reports an error.
 */
interface TransactionalWriter extends AutoCloseable {
  Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(10);

  /** Replaces the producer, which fences the previous one. */
  void initializeProducer();

  void beginTransaction();

  /** Sends {@code recordId} as the decimal value. */
  void sendRecord(TopicRange range, long key, long recordId);

  /** Waits for the sent records, and reports their offsets to the history. */
  void flushRecords();

  /** Sends the group's offset for the first range of {@code topic}. */
  void sendOffset(String topic, long offset);

  void endTransaction(boolean commits);

  @Override
  void close();
}
