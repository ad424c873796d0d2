package io.seglog.systemtests.usage;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.SeglogException;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.protocol.Searches;
import io.seglog.protocol.message.ErrorCode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Appends records of one size at a fixed rate, and counts the acknowledged bytes of each topic. */
final class TopicLoad implements AutoCloseable {
  static final int VALUE_BYTES = 2000;

  private static final int TICKS_PER_SECOND = 100;

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Producer producer;
  private final List<String> topics;
  private final AtomicLongArray writtenBytes;
  private final Map<ErrorCode, Long> failureCounts = new ConcurrentHashMap<>();
  private final byte[] value = new byte[VALUE_BYTES];
  private volatile IntSupplier topicSelector = () -> 0;

  TopicLoad(SeglogClient client, List<String> topics) {
    this.topics = topics;
    producer = client.createProducer();
    writtenBytes = new AtomicLongArray(topics.size());
    new Random(1).nextBytes(value);
  }

  void startAppends(int recordsPerSecond) {
    Runnable tick =
        () -> {
          for (int count = 0; count < recordsPerSecond / TICKS_PER_SECOND; count++) {
            var _ = appendRecord(topicSelector.getAsInt());
          }
        };
    var _ = timer.scheduleAtFixedRate(tick, 0, 1000 / TICKS_PER_SECOND, TimeUnit.MILLISECONDS);
  }

  /** Makes the topic at {@code firstIndex} the busiest, with Zipf 1.0 over the following ones. */
  void selectZipfTopics(int firstIndex) {
    double[] cumulativeWeights =
        IntStream.rangeClosed(1, topics.size()).mapToDouble(rank -> 1.0 / rank).toArray();
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    var random = new Random(firstIndex);
    topicSelector =
        () -> {
          double weight = random.nextDouble(cumulativeWeights[topics.size() - 1]);
          return (firstIndex
                  + Searches.findFirstIndex(
                      topics.size(), rank -> cumulativeWeights[rank] > weight))
              % topics.size();
        };
  }

  /** The result says whether the record was acknowledged. */
  CompletableFuture<Boolean> appendRecord(int topicIndex) {
    return producer
        .send(ProducerRecord.of(topics.get(topicIndex), value))
        .handle((_, failure) -> {
          if (failure instanceof SeglogException cause) {
            failureCounts.merge(cause.getCode(), 1L, Long::sum);
            return false;
          }
          writtenBytes.addAndGet(topicIndex, VALUE_BYTES);
          return true;
        });
  }

  /** Returns the acknowledged value bytes by topic. */
  Map<String, Long> getWrittenBytes() {
    return IntStream.range(0, topics.size())
        .boxed()
        .collect(Collectors.toMap(topics::get, writtenBytes::get));
  }

  Map<ErrorCode, Long> getFailureCounts() {
    return Map.copyOf(failureCounts);
  }

  @Override
  public void close() {
    timer.close();
    producer.close();
  }
}
