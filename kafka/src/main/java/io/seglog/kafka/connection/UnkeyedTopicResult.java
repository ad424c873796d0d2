package io.seglog.kafka.connection;

import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;

/**
 * Kafka's collection of results hashes the name, which is the same for all topics that are deleted
 * by id, and takes cubic time for equal hashes.
 */
public final class UnkeyedTopicResult extends DeletableTopicResult {
  private static final AtomicInteger NEXT_HASH = new AtomicInteger();

  /** Affects no response, because the collection iterates in insertion order. */
  private final int hash = NEXT_HASH.getAndIncrement();

  @Override
  public int hashCode() {
    return hash;
  }
}
