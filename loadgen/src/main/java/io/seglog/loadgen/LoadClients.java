package io.seglog.loadgen;

import io.seglog.loadgen.driver.Driver;
import io.seglog.loadgen.verification.RangeVerifier;
import io.seglog.loadgen.verification.SendHistory;
import io.seglog.loadgen.verification.Violations;
import io.seglog.loadgen.workload.TopicSet;
import io.seglog.loadgen.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The producers and consumers of a run, and their combined counts. */
final class LoadClients {
  private static final long BACKLOG_AGE_NANOS_PER_PRODUCER = 2000;

  final List<LoadProducer> producers = new ArrayList<>();
  final RangeStalls stalls;

  private final List<LoadConsumer> consumers = new CopyOnWriteArrayList<>();
  private final List<SendHistory> histories;
  private final Driver driver;
  private final TopicSet topics;
  private final Violations violations;
  private final AtomicInteger readerCount = new AtomicInteger();
  private final AtomicLong backlogExpiryNanos = new AtomicLong(System.nanoTime());
  private volatile long backlogCount;
  private boolean closed;

  LoadClients(Driver driver, TopicSet topics, Violations violations) {
    Workload workload = topics.workload();
    this.driver = driver;
    this.topics = topics;
    this.violations = violations;
    stalls = new RangeStalls(topics.getSlotCount());
    List<String> topicNames =
        IntStream.range(0, topics.getTopicCount()).mapToObj(topics::getTopicName).toList();
    List<Driver.Sender> senders =
        Stream.generate(() -> driver.openProducer(workload))
            .limit(workload.producerCount())
            .toList();
    senders.forEach(sender -> sender.prepareTopics(topicNames));
    long startNanos = System.nanoTime();
    for (int index = 0; index < workload.producerCount(); index++) {
      producers.add(new LoadProducer(index, topics, senders.get(index), stalls, startNanos));
    }
    histories = producers.stream().map(producer -> producer.history).toList();
    while (readerCount.get() < workload.readerCount()) {
      addReader();
    }
  }

  /** Starts one more reader of every range at offset 0. The result counts its reads. */
  LongSupplier addReader() {
    var addedConsumers = new ArrayList<LoadConsumer>();
    for (List<RangeVerifier> verifiers : divideRanges(readerCount.getAndIncrement())) {
      addedConsumers.add(new LoadConsumer(driver, verifiers));
    }
    consumers.addAll(addedConsumers);
    return () -> countReads(addedConsumers);
  }

  long getAcknowledgedCount() {
    return sumCounts(producers, producer -> producer.acknowledgements.getTotalCount());
  }

  long getFailedCount() {
    return sumCounts(producers, producer -> producer.failures.getTotalCount());
  }

  long getReadCount() {
    return countReads(consumers);
  }

  /**
   * Estimates the records that are unacknowledged or unread. The producers share one recent
   * estimate, because a sum by each of them would cost the square of their count.
   */
  long estimateBacklogCount() {
    long nowNanos = System.nanoTime();
    long expiryNanos = backlogExpiryNanos.get();
    if (nowNanos - expiryNanos >= 0
        && backlogExpiryNanos.compareAndSet(
            expiryNanos, nowNanos + BACKLOG_AGE_NANOS_PER_PRODUCER * producers.size())) {
      backlogCount = computeBacklogCount();
    }
    return backlogCount;
  }

  private long computeBacklogCount() {
    long completedCount =
        readerCount.get() == 0
            ? getAcknowledgedCount()
            : Math.min(getAcknowledgedCount(), getReadCount() / readerCount.get());
    return sumCounts(producers, LoadProducer::getSentCount) - getFailedCount() - completedCount;
  }

  /** Counts the missing outcomes, then reads. Exact once the producers have stopped sending. */
  long countPendingRecords() {
    long unansweredCount =
        sumCounts(producers, LoadProducer::getSentCount)
            - getFailedCount()
            - getAcknowledgedCount();
    return unansweredCount
        + sumCounts(consumers, consumer -> consumer.countUnreadRecords(histories));
  }

  void drainLatenciesTo(Measurement measurement) {
    for (LoadProducer producer : producers) {
      producer.acknowledgements.drainTo(measurement.acknowledgements);
      producer.failures.drainTo(measurement.failures);
    }
    consumers.forEach(consumer -> consumer.reads.drainTo(measurement.reads));
  }

  void closeClients() {
    if (!closed) {
      closed = true;
      producers.forEach(LoadProducer::closeSender);
      consumers.forEach(LoadConsumer::closeReceiver);
    }
  }

  void verifyCompleteness() {
    consumers.forEach(consumer -> consumer.verifyCompleteness(histories));
  }

  /** The hottest key has the same range index in each topic, so the assignment rotates by topic. */
  private Iterable<List<RangeVerifier>> divideRanges(int readerIndex) {
    Workload workload = topics.workload();
    return IntStream.range(0, topics.getSlotCount())
        .mapToObj(topics::getRangeSlot)
        .collect(
            Collectors.groupingBy(
                range ->
                    (range.slot() / workload.rangesPerTopic() + range.rangeIndex())
                        % workload.consumersPerReader(),
                Collectors.mapping(
                    range ->
                        new RangeVerifier(range, readerIndex, workload.producerCount(), violations),
                    Collectors.toList())))
        .values();
  }

  private static long countReads(List<LoadConsumer> consumers) {
    return sumCounts(consumers, consumer -> consumer.reads.getTotalCount());
  }

  private static <T> long sumCounts(List<T> clients, ToLongFunction<T> getCount) {
    long sum = 0;
    for (T client : clients) {
      sum += getCount.applyAsLong(client);
    }
    return sum;
  }
}
