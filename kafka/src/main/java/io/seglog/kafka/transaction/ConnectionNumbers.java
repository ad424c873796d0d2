package io.seglog.kafka.transaction;

import io.seglog.kafka.connection.KafkaCall;
import io.seglog.transactions.NumberCheck;
import io.seglog.transactions.TransactionalProducer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The transaction that a connection's next version 1 request means, per producer. An entry exists
 * only for an identity that its register has confirmed. An eviction costs the client one retry.
 */
final class ConnectionNumbers {
  private static final int MAX_PRODUCER_COUNT = 32;

  private record Entry(short epoch, long number) {}

  private final SequencedMap<Long, Entry> entriesByProducerId = new LinkedHashMap<>(2);

  static ConnectionNumbers getNumbers(KafkaCall<?> call) {
    return call.getConnection().getState(ConnectionNumbers.class, _ -> new ConnectionNumbers());
  }

  long getNumber(TransactionalProducer producer) {
    Entry entry = entriesByProducerId.get(producer.producerId());
    return entry == null || entry.epoch() != producer.epoch()
        ? NumberCheck.NO_NUMBER
        : entry.number();
  }

  void setNumber(TransactionalProducer producer, long number) {
    entriesByProducerId.putLast(producer.producerId(), new Entry(producer.epoch(), number));
    if (entriesByProducerId.size() > MAX_PRODUCER_COUNT) {
      entriesByProducerId.pollFirstEntry();
    }
  }
}
