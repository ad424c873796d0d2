package io.seglog.client.producer;

import io.seglog.client.common.Arguments;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.record.CodecUnavailableException;
import io.seglog.protocol.record.Compression;
import java.time.Duration;

/**
 * Settings of a producer.
 *
 * @param linger how long a record waits for others before it is sent. While earlier records await
 *     their replies, it may wait up to 10 ms instead
 * @param deliveryTimeout how long a record is retried; at most 10 minutes
 * @param bufferBytes limit on the memory of unacknowledged records
 * @param batchBytes size at which a batch takes no further record; the topic's {@code
 *     max.message.bytes} applies if it is lower
 * @param compression applied to each batch that it makes smaller
 */
public record ProducerConfig(
    Duration linger,
    Duration deliveryTimeout,
    long bufferBytes,
    int batchBytes,
    Compression compression) {
  /** Brokers remember a producer for at least this long, so every retry is deduplicated. */
  private static final Duration MAX_DELIVERY_TIMEOUT = Duration.ofMinutes(10);

  /** 1 ms of linger, a 2 minute timeout, a 64 MiB buffer, 256 KiB batches and no compression. */
  public static final ProducerConfig DEFAULT =
      new ProducerConfig(
          Duration.ofMillis(1), Duration.ofMinutes(2), 64 << 20, 256 << 10, Compression.NONE);

  public ProducerConfig {
    Arguments.checkInterval(
        "deliveryTimeout", deliveryTimeout, Duration.ofMillis(1), MAX_DELIVERY_TIMEOUT);
    Arguments.checkInterval("linger", linger, Duration.ZERO, deliveryTimeout);
    Arguments.checkInterval("bufferBytes", bufferBytes, 1024L, Long.MAX_VALUE);
    Arguments.checkInterval("batchBytes", batchBytes, 1, BatchView.MAX_SIZE_BYTES);
    compression.requireAvailable();
  }

  public ProducerConfig withLinger(Duration linger) {
    return new ProducerConfig(linger, deliveryTimeout, bufferBytes, batchBytes, compression);
  }

  public ProducerConfig withDeliveryTimeout(Duration deliveryTimeout) {
    return new ProducerConfig(linger, deliveryTimeout, bufferBytes, batchBytes, compression);
  }

  public ProducerConfig withBufferBytes(long bufferBytes) {
    return new ProducerConfig(linger, deliveryTimeout, bufferBytes, batchBytes, compression);
  }

  public ProducerConfig withBatchBytes(int batchBytes) {
    return new ProducerConfig(linger, deliveryTimeout, bufferBytes, batchBytes, compression);
  }

  /** Throws {@link CodecUnavailableException} if the codec's library is not on the class path. */
  public ProducerConfig withCompression(Compression compression) {
    return new ProducerConfig(linger, deliveryTimeout, bufferBytes, batchBytes, compression);
  }
}
