package io.seglog.benchmarks.comparison;

import io.seglog.cli.launcher.Polling;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Appends to another topic at a fixed rate, and measures from each record's intended send time. */
final class AppendProbe implements AutoCloseable {
  static final String TOPIC = "probe";
  static final int PARTITION_COUNT = 12;

  private static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final int VALUE_BYTES = 500;

  private final KafkaProducer<byte[], byte[]> producer;
  private final Recorder latencyNanos = new Recorder(2);
  private final Thread thread = new Thread(this::sendRecords, "append-probe");
  private volatile boolean closed;
  private volatile @Nullable Exception failure;

  AppendProbe(String bootstrap) {
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", bootstrap, "linger.ms", 1),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    thread.start();
  }

  /** Returns the p99 since the previous call. */
  double takeP99Millis() {
    if (failure != null) {
      throw new IllegalStateException("an append of the probe failed", failure);
    }
    return (double) latencyNanos.getIntervalHistogram().getValueAtPercentile(99) / 1e6;
  }

  @Override
  public void close() {
    closed = true;
    Polling.waitUntil(Duration.ofMinutes(1), () -> !thread.isAlive());
    producer.close();
  }

  private void sendRecords() {
    long startNanos = System.nanoTime();
    for (int index = 0; !closed; index++) {
      long intendedNanos = startNanos + index * INTERVAL_NANOS;
      while (intendedNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(intendedNanos - System.nanoTime());
      }
      var _ =
          producer.send(
              new ProducerRecord<>(TOPIC, index % PARTITION_COUNT, null, new byte[VALUE_BYTES]),
              (_, exception) -> {
                latencyNanos.recordValue(System.nanoTime() - intendedNanos);
                if (exception != null) {
                  failure = exception;
                }
              });
    }
  }
}
