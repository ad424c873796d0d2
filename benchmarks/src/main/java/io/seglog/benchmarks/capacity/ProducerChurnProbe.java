package io.seglog.benchmarks.capacity;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.Consumer;
import io.seglog.client.consumer.ConsumerRecord;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Appends to one range through a new producer for each record, then checks that the range holds
 * each record once, at its acknowledged offset. A failed append or check ends it with an exception.
 */
public final class ProducerChurnProbe {
  private static final String TOPIC = "producer-churn";
  private static final int PRODUCERS_PER_SECOND = 200;

  private ProducerChurnProbe() {}

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      System.err.println("usage: ProducerChurnProbe NATIVE_ADDRESS[,...] SECONDS");
      System.exit(2);
    }
    var offsets = new long[Integer.parseInt(arguments[1]) * PRODUCERS_PER_SECOND];
    var latencyNanos = new long[offsets.length];
    try (var client = SeglogClient.connect(arguments[0]);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      client.getAdmin().createTopic(TOPIC, 1, Map.of()).join();
      var appends = new CompletableFuture<?>[offsets.length];
      long startNanos = System.nanoTime();
      for (int index = 0; index < offsets.length; index++) {
        int recordId = index;
        long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(index) / PRODUCERS_PER_SECOND;
        LockSupport.parkNanos(dueNanos - System.nanoTime());
        appends[index] =
            CompletableFuture.runAsync(
                () -> {
                  offsets[recordId] = appendRecord(client, recordId);
                  latencyNanos[recordId] = System.nanoTime() - dueNanos;
                },
                executor);
      }
      CompletableFuture.allOf(appends).join();
      verifyRecords(client, offsets);
    }
    Arrays.sort(latencyNanos);
    System.out.printf(
        "%d producers, each stored once; latency p50 %d ms, p99 %d ms, max %d ms%n",
        offsets.length,
        latencyNanos[offsets.length / 2] / 1_000_000,
        latencyNanos[offsets.length / 100 * 99] / 1_000_000,
        latencyNanos[offsets.length - 1] / 1_000_000);
  }

  private static long appendRecord(SeglogClient client, int recordId) {
    byte[] value = ByteBuffer.allocate(Integer.BYTES).putInt(recordId).array();
    try (Producer producer = client.createProducer()) {
      return producer.send(ProducerRecord.of(TOPIC, value)).join().offset();
    }
  }

  /**
   * The loop ends at the first empty poll, so that it also sees a duplicate after the last record.
   */
  private static void verifyRecords(SeglogClient client, long[] offsets) {
    int readCount = 0;
    try (Consumer consumer = client.createConsumer()) {
      consumer.assign(new TopicRange(TOPIC, 0), StartPosition.EARLIEST);
      List<ConsumerRecord> records;
      do {
        records = consumer.poll(Duration.ofSeconds(10));
        for (ConsumerRecord record : records) {
          int recordId = ByteBuffer.wrap(Objects.requireNonNull(record.value())).getInt();
          if (record.offset() != offsets[recordId]) {
            throw new AssertionError(
                "recordId=%d is at offset=%d; expected %d"
                    .formatted(recordId, record.offset(), offsets[recordId]));
          }
        }
        readCount += records.size();
      } while (!records.isEmpty());
    }
    if (readCount != offsets.length) {
      throw new AssertionError("readCount=%d; expected %d".formatted(readCount, offsets.length));
    }
  }
}
