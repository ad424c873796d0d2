package io.seglog.kafka.transaction;

import io.seglog.kafka.connection.KafkaCall;
import io.seglog.protocol.TopicNames;
import io.seglog.transactions.NumberCheck;
import io.seglog.transactions.TransactionalProducer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The numbers that registers have given to a connection. An entry exists only for an identity that
 * its register has confirmed. An eviction costs the client one retry.
 */
public final class ConnectionNumbers {
  private static final int MAX_ENTRY_COUNT = 64;
  private static final long REPETITION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Selects one number of a connection. */
  public sealed interface Key {
    /** The transaction that the producer's next version 1 request means. */
    static Key ofProducer(TransactionalProducer producer) {
      return new ProducerKey(producer.producerId(), producer.epoch());
    }

    /**
     * The first number of the producer that the connection's next InitProducerId means to fence.
     */
    static Key ofOwner(String transactionalId) {
      return new OwnerKey(TopicNames.hashName(transactionalId));
    }

    /** The connection's number among those that have sent the producer's offsets for a group. */
    static Key ofOffsets(TransactionalProducer producer, String group) {
      return new OffsetKey(producer.producerId(), TopicNames.hashName(group));
    }
  }

  private record ProducerKey(long producerId, short epoch) implements Key {}

  private record OwnerKey(int idHash) implements Key {}

  private record AdditionKey(long producerId, short epoch) implements Key {}

  private record AttemptKey(long producerId, short epoch) implements Key {}

  private record OffsetKey(long producerId, int groupHash) implements Key {}

  private record Awaited(long number, long startNanos) {}

  private final SequencedMap<Key, Long> numbersByKey = new LinkedHashMap<>(2);
  private final Map<Key, Awaited> awaitedByKey = new HashMap<>(0);

  static ConnectionNumbers getNumbers(KafkaCall<?> call) {
    return call.getConnection().getState(ConnectionNumbers.class, _ -> new ConnectionNumbers());
  }

  /**
   * Returns the transaction of the last successful AddPartitionsToTxn or AddOffsetsToTxn on the
   * connection of {@code call}, or {@link NumberCheck#NO_NUMBER}. No request that follows it is of
   * an earlier one.
   */
  public static long getAddedNumber(KafkaCall<?> call, TransactionalProducer producer) {
    return getNumbers(call).getNumber(new AdditionKey(producer.producerId(), producer.epoch()));
  }

  void setAddedNumber(TransactionalProducer producer, long number) {
    removeAttempt(producer);
    setNumber(new AdditionKey(producer.producerId(), producer.epoch()), number);
  }

  /** Records an addition from its arrival until one succeeds, or until {@link #removeAttempt}. */
  void recordAttempt(TransactionalProducer producer) {
    setNumber(new AttemptKey(producer.producerId(), producer.epoch()), 0);
  }

  boolean hasAttempt(TransactionalProducer producer) {
    return numbersByKey.containsKey(new AttemptKey(producer.producerId(), producer.epoch()));
  }

  void removeAttempt(TransactionalProducer producer) {
    numbersByKey.remove(new AttemptKey(producer.producerId(), producer.epoch()));
  }

  long getNumber(Key key) {
    Awaited awaited = awaitedByKey.get(key);
    return awaited != null
        ? awaited.number()
        : numbersByKey.getOrDefault(key, NumberCheck.NO_NUMBER);
  }

  /**
   * Gives {@code number} to the repetition of a refused request. It displaces no recent one, or a
   * client that fences many ids at once would find none of them when it repeats its requests.
   */
  void awaitRepetition(Key key, long number, long nowNanos) {
    numbersByKey.remove(key);
    awaitedByKey.remove(key);
    if (awaitedByKey.size() == MAX_ENTRY_COUNT) {
      awaitedByKey
          .values()
          .removeIf(awaited -> nowNanos - awaited.startNanos() > REPETITION_TIMEOUT_NANOS);
    }
    if (awaitedByKey.size() < MAX_ENTRY_COUNT) {
      awaitedByKey.put(key, new Awaited(number, nowNanos));
    }
  }

  void setNumber(Key key, long number) {
    awaitedByKey.remove(key);
    numbersByKey.putLast(key, number);
    if (numbersByKey.size() > MAX_ENTRY_COUNT) {
      numbersByKey.pollFirstEntry();
    }
  }
}
