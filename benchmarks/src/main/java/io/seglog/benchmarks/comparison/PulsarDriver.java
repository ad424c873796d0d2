package io.seglog.benchmarks.comparison;

import io.seglog.loadgen.driver.Driver;
import io.seglog.loadgen.workload.Workload;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.pulsar.client.api.CompressionType;
import org.apache.pulsar.client.api.Message;
import org.apache.pulsar.client.api.MessageId;
import org.apache.pulsar.client.api.Producer;
import org.apache.pulsar.client.api.PulsarClient;
import org.apache.pulsar.client.api.PulsarClientException;

/**
 * Drives Pulsar with one topic per range, which is how Pulsar stores a partition. Topics are
 * created by their first producer. Pulsar has no dense offsets, so a record's offset is its count
 * in the range. The clients end with the process, because closing one takes seconds.
 */
record PulsarDriver(String serviceUrl) implements Driver {
  /** The options with which Pulsar's own scripts give Netty and the checksums their fast paths. */
  static final List<String> JVM_OPTIONS =
      List.of(
          "-Dio.netty.tryReflectionSetAccessible=true",
          "-Dorg.apache.pulsar.shade.io.netty.tryReflectionSetAccessible=true",
          "-Dio.netty.leakDetection.level=disabled",
          "-Dorg.apache.pulsar.shade.io.netty.leakDetection.level=disabled",
          "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
          "--add-opens=java.base/java.io=ALL-UNNAMED",
          "--add-opens=java.base/java.nio=ALL-UNNAMED",
          "--add-opens=java.base/java.util.zip=ALL-UNNAMED",
          "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
          "--add-opens=java.base/jdk.internal.platform=ALL-UNNAMED",
          "--add-opens=java.base/sun.net=ALL-UNNAMED",
          "--add-opens=java.management/sun.management=ALL-UNNAMED");

  @Override
  public CompletableFuture<?> createTopic(
      String topicName, int rangeCount, Map<String, String> configs) {
    return CompletableFuture.completedFuture(topicName);
  }

  @Override
  public CompletableFuture<?> deleteTopic(String topicName) {
    return CompletableFuture.failedFuture(
        new UnsupportedOperationException("the Pulsar driver does not delete topics"));
  }

  @Override
  public Sender openProducer(Workload workload) {
    return new PulsarSender(createClient(), workload, new HashMap<>());
  }

  @Override
  public Receiver openConsumer(List<? extends RangeListener> listeners) {
    PulsarClient client = createClient();
    var closed = new AtomicBoolean();
    listeners.stream()
        .map(listener -> startReader(client, listener, closed))
        .toList()
        .forEach(CompletableFuture::join);
    return () -> {
      synchronized (closed) {
        closed.set(true);
      }
    };
  }

  @Override
  public void close() {}

  private PulsarClient createClient() {
    try {
      return PulsarClient.builder()
          .serviceUrl(serviceUrl)
          .ioThreads(2)
          .listenerThreads(1)
          .operationTimeout(3, TimeUnit.MINUTES)
          .build();
    } catch (PulsarClientException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static CompletableFuture<?> startReader(
      PulsarClient client, RangeListener listener, AtomicBoolean closed) {
    var nextOffset = new AtomicLong();
    return client
        .newReader()
        .topic(formatTopic(listener.getRange().topicName(), listener.getRange().rangeIndex()))
        .startMessageId(MessageId.earliest)
        .readerListener((_, message) -> {
          synchronized (closed) {
            if (!closed.get()) {
              listener.onRecord(
                  nextOffset.getAndIncrement(),
                  decodeKey(message),
                  ByteBuffer.wrap(message.getData()));
            }
          }
        })
        .createAsync();
  }

  private static long decodeKey(Message<byte[]> message) {
    return ByteBuffer.wrap(message.getOrderingKey()).getLong();
  }

  private static String formatTopic(String topicName, int rangeIndex) {
    return topicName + "." + rangeIndex;
  }

  private record PulsarSender(
      PulsarClient client,
      Workload workload,
      Map<String, List<CompletableFuture<Producer<byte[]>>>> producersByTopic)
      implements Sender {
    @Override
    public void prepareTopics(List<String> topicNames) {
      for (String topicName : topicNames) {
        producersByTopic.put(
            topicName,
            IntStream.range(0, workload.rangesPerTopic())
                .mapToObj(index -> createProducer(formatTopic(topicName, index)))
                .toList());
      }
      producersByTopic.values().forEach(producers -> producers.forEach(CompletableFuture::join));
    }

    @Override
    public void sendRecord(
        String topicName, int rangeIndex, long key, byte[] value, SendListener listener) {
      var _ =
          Objects.requireNonNull(producersByTopic.get(topicName))
              .get(rangeIndex)
              .join()
              .newMessage()
              .orderingKey(ByteBuffer.allocate(Long.BYTES).putLong(key).array())
              .value(value)
              .sendAsync()
              .whenComplete((_, error) -> {
                if (error == null) {
                  listener.onAcknowledged(-1);
                } else {
                  listener.onFailed(error.toString(), /* outcomeUnknown= */ true);
                }
              });
    }

    @Override
    public void close() {}

    private CompletableFuture<Producer<byte[]>> createProducer(String topic) {
      return client
          .newProducer()
          .topic(topic)
          .batchingMaxPublishDelay(workload.lingerNanos(), TimeUnit.NANOSECONDS)
          .compressionType(
              CompressionType.valueOf(workload.compression().name().replace("GZIP", "ZLIB")))
          .blockIfQueueFull(true)
          .sendTimeout(0, TimeUnit.SECONDS)
          .createAsync();
    }
  }
}
