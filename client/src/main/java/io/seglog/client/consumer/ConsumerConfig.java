package io.seglog.client.consumer;

import static java.util.Objects.requireNonNull;

import io.seglog.client.common.Arguments;
import io.seglog.protocol.Isolation;

/**
 * Settings of a consumer.
 *
 * @param bufferBytes approximate limit on each of: records that wait for {@code poll}, pushed data
 *     in transit, and catch-up reads in progress
 * @param isolation whether the records of open and aborted transactions are delivered
 */
public record ConsumerConfig(int bufferBytes, Isolation isolation) {
  /** A 16 MiB buffer, and {@code READ_COMMITTED}. */
  public static final ConsumerConfig DEFAULT = new ConsumerConfig(16 << 20);

  public ConsumerConfig {
    Arguments.checkInterval("bufferBytes", bufferBytes, 1024, Integer.MAX_VALUE);
    requireNonNull(isolation, "isolation");
  }

  public ConsumerConfig(int bufferBytes) {
    this(bufferBytes, Isolation.READ_COMMITTED);
  }

  public ConsumerConfig withBufferBytes(int bufferBytes) {
    return new ConsumerConfig(bufferBytes, isolation);
  }

  public ConsumerConfig withIsolation(Isolation isolation) {
    return new ConsumerConfig(bufferBytes, isolation);
  }
}
