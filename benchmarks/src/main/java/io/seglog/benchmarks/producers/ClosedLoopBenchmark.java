package io.seglog.benchmarks.producers;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Times senders whose rate depends on the latency of their acknowledgements. */
public final class ClosedLoopBenchmark {
  private static final int PARTITION_COUNT = 12;
  private static final int VALUE_BYTES = 1000;
  private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(2);

  private enum Mode {
    /** Each sender has a producer, and awaits each record. */
    SYNC,
    /** All senders share one producer, and each awaits its record. */
    SHARED,
    /** Each sender has a producer with default batching, and waits only for its buffer. */
    BULK
  }

  private ClosedLoopBenchmark() {}

  public static void main(String[] arguments) throws ExecutionException, InterruptedException {
    if (arguments.length < 3
        || !arguments[1].matches("(sync|shared|bulk):[1-9]\\d*(,(sync|shared|bulk):[1-9]\\d*)*")) {
      System.err.println(
          "usage: dev/producer-benchmark HOST:PORT[,...] sync|shared|bulk:SENDER_COUNT[,...]"
              + " ROUND_COUNT [KEY=VALUE]...");
      System.exit(2);
    }
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
    Map<String, Object> properties = new HashMap<>(Map.of("bootstrap.servers", arguments[0]));
    for (String property : List.of(arguments).subList(3, arguments.length)) {
      String[] parts = property.split("=", 2);
      properties.put(parts[0], parts.length == 2 ? parts[1] : "");
    }
    try (var admin = Admin.create(properties)) {
      for (String load : arguments[1].split(",", -1)) {
        String[] parts = load.split(":", 2);
        String topic = "closed-loop-" + System.currentTimeMillis();
        admin.createTopics(List.of(new NewTopic(topic, PARTITION_COUNT, (short) 3))).all().get();
        try {
          runLoad(
              properties,
              topic,
              Mode.valueOf(parts[0].toUpperCase(Locale.ROOT)),
              Integer.parseInt(parts[1]),
              Integer.parseInt(arguments[2]));
        } finally {
          admin.deleteTopics(List.of(topic)).all().get();
        }
      }
    }
  }

  private static void runLoad(
      Map<String, Object> commonProperties,
      String topic,
      Mode mode,
      int senderCount,
      int roundCount)
      throws ExecutionException, InterruptedException {
    var properties = new HashMap<>(commonProperties);
    if (mode != Mode.BULK) {
      properties.putIfAbsent("linger.ms", "0");
    }
    List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
    try (var executor = Executors.newFixedThreadPool(senderCount)) {
      for (int index = 0; index < (mode == Mode.SHARED ? 1 : senderCount); index++) {
        producers.add(
            new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer()));
      }
      for (int round = 0; round < roundCount; round++) {
        var latencyNanos = new ConcurrentHistogram(2);
        long startNanos = System.nanoTime();
        List<Callable<Boolean>> senders = new ArrayList<>();
        for (int index = 0; index < senderCount; index++) {
          var producer = producers.get(index % producers.size());
          senders.add(() -> {
            sendRecords(producer, topic, mode, startNanos + ROUND_NANOS, latencyNanos);
            return true;
          });
        }
        for (Future<Boolean> sender : executor.invokeAll(senders)) {
          sender.get();
        }
        System.out.printf(
            "%s:%d %.0f records/s, p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms%n",
            mode,
            senderCount,
            (double) latencyNanos.getTotalCount() * 1e9 / (double) (System.nanoTime() - startNanos),
            getMillis(latencyNanos, 50),
            getMillis(latencyNanos, 99),
            getMillis(latencyNanos, 99.9));
      }
    } finally {
      producers.forEach(KafkaProducer::close);
    }
  }

  private static void sendRecords(
      KafkaProducer<byte[], byte[]> producer,
      String topic,
      Mode mode,
      long endNanos,
      Histogram latencyNanos)
      throws ExecutionException, InterruptedException {
    var random = new SplittableRandom();
    byte[] value = new byte[VALUE_BYTES];
    var failure = new AtomicReference<Exception>();
    while (System.nanoTime() - endNanos < 0) {
      random.nextBytes(value);
      long sendNanos = System.nanoTime();
      var result =
          producer.send(
              new ProducerRecord<>(topic, value),
              (_, error) -> {
                if (error == null) {
                  latencyNanos.recordValue(System.nanoTime() - sendNanos);
                } else {
                  failure.set(error);
                }
              });
      if (mode != Mode.BULK) {
        result.get();
      }
    }
    if (mode == Mode.BULK) {
      producer.flush();
    }
    if (failure.get() != null) {
      throw new ExecutionException("a record of topic=" + topic + " failed", failure.get());
    }
  }

  private static double getMillis(Histogram latencyNanos, double percentile) {
    return (double) latencyNanos.getValueAtPercentile(percentile) / 1e6;
  }
}
