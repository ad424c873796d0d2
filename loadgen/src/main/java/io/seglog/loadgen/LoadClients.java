package io.seglog.loadgen;

import io.seglog.loadgen.driver.Driver;
import io.seglog.loadgen.verification.RangeVerifier;
import io.seglog.loadgen.verification.SendHistory;
import io.seglog.loadgen.verification.Violations;
import io.seglog.loadgen.workload.RangeSlot;
import io.seglog.loadgen.workload.Team;
import io.seglog.loadgen.workload.TopicSet;
import io.seglog.loadgen.workload.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private final List<LoadConsumer> globalConsumers = new ArrayList<>();
  private final Map<Team, List<LoadProducer>> producersByTeam = new LinkedHashMap<>();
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
    long startNanos = System.nanoTime();
    for (Team team : topics.getTeams()) {
      producersByTeam.put(
          team,
          IntStream.range(0, workload.producerCount())
              .mapToObj(index ->
                  new LoadProducer(
                      index, topics, team, driver.openProducer(workload), stalls, startNanos))
              .toList());
    }
    producersByTeam.values().forEach(producers::addAll);
    while (readerCount.get() < workload.readerCount()) {
      addReader();
    }
  }

  /** Starts one more reader of every range at offset 0. The result counts its reads. */
  LongSupplier addReader() {
    int readerIndex = readerCount.getAndIncrement();
    var addedConsumers = new ArrayList<LoadConsumer>();
    producersByTeam.forEach((team, teamProducers) -> {
      List<SendHistory> histories =
          teamProducers.stream().map(producer -> producer.history).toList();
      for (List<RangeSlot> ranges :
          divideRanges(topics.streamRanges(team), topics.workload().consumersPerReader())
              .values()) {
        addedConsumers.add(openConsumer(ranges, readerIndex, histories));
      }
    });
    consumers.addAll(addedConsumers);
    return () -> countReads(addedConsumers);
  }

  /**
   * Starts this process's part of a reader of all teams' ranges, which has one consumer per team.
   * It verifies offsets, content and order. Its latencies are ignored, because hosts share no
   * clock.
   */
  void addGlobalReader() {
    Map<Integer, List<RangeSlot>> rangesByTeam =
        divideRanges(topics.streamGlobalRanges(), topics.workload().teamCount());
    for (Team team : producersByTeam.keySet()) {
      List<RangeSlot> ranges = rangesByTeam.get(team.index());
      if (ranges != null) {
        globalConsumers.add(openConsumer(ranges, readerCount.get(), List.of()));
      }
    }
  }

  /** Sends one record to each range, with at most {@code maxPendingCount} waiting per producer. */
  void fillRanges(int maxPendingCount) {
    producersByTeam.forEach((team, teamProducers) -> {
      for (int index = 0; index < team.topicCount(); index++) {
        teamProducers.get(index % teamProducers.size()).fillTopic(index, maxPendingCount);
      }
    });
  }

  long getGlobalReadCount() {
    return countReads(globalConsumers);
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
    return unansweredCount + sumCounts(consumers, LoadConsumer::countUnreadRecords);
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
      globalConsumers.forEach(LoadConsumer::closeReceiver);
    }
  }

  void verifyCompleteness() {
    consumers.forEach(LoadConsumer::verifyCompleteness);
  }

  private LoadConsumer openConsumer(
      List<RangeSlot> ranges, int readerIndex, List<SendHistory> histories) {
    int producerCount = topics.workload().producerCount();
    return new LoadConsumer(
        driver,
        ranges.stream()
            .map(range -> new RangeVerifier(range, readerIndex, producerCount, violations))
            .toList(),
        histories);
  }

  /** The hottest key has the same range index in each topic, so the assignment rotates by topic. */
  private Map<Integer, List<RangeSlot>> divideRanges(Stream<RangeSlot> ranges, int consumerCount) {
    List<RangeSlot> rangeList = ranges.toList();
    int rangesPerTopic = topics.workload().rangesPerTopic();
    return IntStream.range(0, rangeList.size())
        .boxed()
        .collect(
            Collectors.groupingBy(
                index -> (index / rangesPerTopic + index % rangesPerTopic) % consumerCount,
                Collectors.mapping(rangeList::get, Collectors.toList())));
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
