package io.seglog.client.consumer;

import io.seglog.client.common.Arguments;

/**
 * Settings of a consumer.
 *
 * @param bufferBytes approximate limit on each of: records that wait for {@code poll}, pushed data
 *     in transit, and catch-up reads in progress
 */
public record ConsumerConfig(int bufferBytes) {
  /** A 16 MiB buffer. */
  public static final ConsumerConfig DEFAULT = new ConsumerConfig(16 << 20);

  public ConsumerConfig {
    Arguments.checkInterval("bufferBytes", bufferBytes, 1024, Integer.MAX_VALUE);
  }

  public ConsumerConfig withBufferBytes(int bufferBytes) {
    return new ConsumerConfig(bufferBytes);
  }
}
