package io.seglog.simulation.workload;

import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.StartPosition;
import io.seglog.simulation.cluster.ClusterAccess;
import io.seglog.simulation.cluster.Sampler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** The topics and clients of one simulation. */
public final class Workload {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);
  private static final int CLIENTS_PER_CHURNING_CLIENT = 32;

  /** Keeps the stored bytes within what the lowest drawn repair rate moves in a minute. */
  private static final long LARGE_SEND_INTERVAL_NANOS = 100_000_000;

  private static final int MAX_SHORT_LIVED_PRODUCER_COUNT = 3000;

  final ClusterAccess cluster;
  final Sampler sampler;
  private final OperationMonitor monitor;
  private final List<WorkloadTopic> topics = new ArrayList<>();
  private final List<ProducerDriver> producers = new ArrayList<>();
  private final List<ConsumerDriver> consumers = new ArrayList<>();
  private final Set<Integer> shiftedBrokerIds = new HashSet<>();
  private final ClientContext verifierClient;
  private final AdminDriver verifierAdmin;
  private final long minSendIntervalNanos;
  private long nextSendNanos = Long.MIN_VALUE;
  private int shortLivedProducerCount;
  private boolean running;

  /** Workloads that share a cluster need distinct values of {@code topicPrefix}. */
  public Workload(ClusterAccess cluster, String topicPrefix) {
    this(cluster, topicPrefix, /* hasLargeValues= */ false);
  }

  /** With {@code hasLargeValues}, every second topic has only large values. */
  public Workload(ClusterAccess cluster, String topicPrefix, boolean hasLargeValues) {
    this.cluster = cluster;
    minSendIntervalNanos = hasLargeValues ? LARGE_SEND_INTERVAL_NANOS : 0;
    sampler = cluster.getSampler();
    monitor = new OperationMonitor(cluster);
    topics.add(
        new WorkloadTopic(
            cluster, topicPrefix, 0, WorkloadTopic.Lifecycle.PERMANENT, 0, hasLargeValues));
    for (int index = sampler.drawInteger(1, 5); index > 0; index--) {
      var lifecycle =
          sampler.drawBoolean(0.2)
              ? WorkloadTopic.Lifecycle.RECREATED
              : sampler.drawElement(List.of(WorkloadTopic.Lifecycle.values()));
      topics.add(
          new WorkloadTopic(
              cluster, topicPrefix, index, lifecycle, 0, hasLargeValues && index % 2 == 0));
    }
    Collections.shuffle(topics, sampler.random());
    verifierClient = cluster.addClient(LONG_TIMEOUT);
    verifierAdmin = new AdminDriver(this, verifierClient);
  }

  /**
   * Adds a busy compacted topic. Only the workload's own clients can write and verify its records.
   */
  public void addCompactedTopic() {
    var lifecycle =
        sampler.drawBoolean(0.5)
            ? WorkloadTopic.Lifecycle.PERMANENT
            : sampler.drawElement(List.of(WorkloadTopic.Lifecycle.values()));
    var topic =
        new WorkloadTopic(
            cluster,
            "compacted-",
            topics.size(),
            lifecycle,
            (int) sampler.drawLogUniform(2, 500),
            /* hasLargeValues= */ false);
    topic.permitCompaction(this::areWallClocksReliable);
    topics.add(sampler.drawInteger(0, 1), topic);
  }

  public List<WorkloadTopic> getTopics() {
    return topics;
  }

  public OperationMonitor getMonitor() {
    return monitor;
  }

  /** Returns a client with a long timeout that runs no random operations. */
  public ClientContext getVerifierClient() {
    return verifierClient;
  }

  public void createTopics() {
    topics.forEach(verifierAdmin::createTopic);
  }

  public void lookUpTopics() {
    topics.forEach(verifierAdmin::lookUpTopic);
  }

  /** Starts the clients. With {@code shortTimeouts}, faults cause unknown outcomes. */
  public void startClients(boolean shortTimeouts) {
    for (int i = sampler.drawInteger(2, 3); i > 0; i--) {
      Duration timeout = shortTimeouts ? sampler.drawDuration(300, 60_000) : LONG_TIMEOUT;
      ClientContext client = cluster.addClient(timeout);
      var producer = new ProducerDriver(this, client, timeout);
      var consumer = new ConsumerDriver(this, client);
      producers.add(producer);
      consumers.add(consumer);
      long sendGapMillis = sampler.drawLogUniform(30, 500);
      repeatAction(client, sendGapMillis, producer::sendRecords);
      // Deriving this from a drawn value leaves the draws of the other seeds unchanged.
      if (sendGapMillis % CLIENTS_PER_CHURNING_CLIENT == 0) {
        repeatAction(client, sendGapMillis, () -> runShortLivedProducers(client, timeout));
      }
      repeatAction(client, sampler.drawLogUniform(500, 4000), consumer::changeAssignment);
      repeatAction(
          client, sampler.drawLogUniform(100, 1500), new AdminDriver(this, client)::runOperation);
    }
  }

  /** Starts or stops new random operations. */
  public void setRunning(boolean running) {
    this.running = running;
    consumers.forEach(ConsumerDriver::resumeDelivery);
  }

  /**
   * Records a jump of a broker's wall clock. One wrong clock may only delay retention. Two can be
   * the majority of a shard, which may then delete records at any time.
   */
  public void recordClockJump(int brokerId) {
    shiftedBrokerIds.add(brokerId);
    if (!areWallClocksReliable()) {
      topics.forEach(WorkloadTopic::permitEarlyExpiry);
    }
  }

  /** Returns the topics whose records must disappear within their retention and its margin. */
  public List<WorkloadTopic> listExpiringTopics() {
    return topics.stream()
        .filter(topic ->
            shiftedBrokerIds.isEmpty()
                && topic.getLifecycle() == WorkloadTopic.Lifecycle.TIME_RETENTION)
        .toList();
  }

  /** Makes {@link #probeProducers} require a new answer for every producer and range. */
  public void resetProgress() {
    producers.forEach(producer -> forEachRange(producer::requireAnswer));
  }

  /** Appends wherever an answer is still required, and describes one such range. */
  public Optional<String> probeProducers() {
    return producers.stream().flatMap(producer -> producer.probeRanges().stream()).toList().stream()
        .findFirst()
        .map(range -> "no append to " + range + " succeeds");
  }

  /** Starts a new consumer at the earliest offset of every range. */
  public void readAllRanges() {
    var consumer = new ConsumerDriver(this, verifierClient);
    consumers.add(consumer);
    forEachRange((topic, range) -> consumer.assignRange(topic, range, StartPosition.EARLIEST));
  }

  /** Describes an assignment that has not yet received all records known to be committed. */
  public Optional<String> findLaggingReader() {
    return consumers.stream().flatMap(ConsumerDriver::describeLaggingReaders).findFirst();
  }

  /** Prefers the first topics, so that some ranges are busy and others mostly idle. */
  WorkloadTopic drawSkewedTopic() {
    return topics.get(sampler.drawInteger(0, sampler.drawInteger(0, topics.size() - 1)));
  }

  /** Returns whether a producer may send random records now. */
  boolean tryStartSend() {
    long nowNanos = cluster.getNanoTime();
    if (nowNanos < nextSendNanos) {
      return false;
    }
    nextSendNanos = nowNanos + minSendIntervalNanos;
    return true;
  }

  boolean areWallClocksReliable() {
    return shiftedBrokerIds.size() <= 1;
  }

  private void runShortLivedProducers(ClientContext client, Duration timeout) {
    for (long i = sampler.drawLogUniform(1, 32);
        i > 0 && shortLivedProducerCount++ < MAX_SHORT_LIVED_PRODUCER_COUNT;
        i--) {
      var producer = new ProducerDriver(this, client, timeout);
      producer.sendRecords();
      producer.closeAfterFlush();
      cluster.countEvent("short_lived_producer");
    }
  }

  private void forEachRange(BiConsumer<WorkloadTopic, TopicRange> action) {
    for (WorkloadTopic topic : topics) {
      for (int index = 0; index < topic.getRangeCount(); index++) {
        action.accept(topic, new TopicRange(topic.getName(), index));
      }
    }
  }

  private void repeatAction(ClientContext client, long maxGapMillis, Runnable action) {
    long gapNanos =
        sampler
            .random()
            .nextLong(TimeUnit.MILLISECONDS.toNanos(sampler.drawBoolean(0.5) ? 2 : maxGapMillis));
    client
        .getEnvironment()
        .eventLoop()
        .schedule(
            gapNanos,
            () -> {
              if (running) {
                action.run();
              }
              repeatAction(client, maxGapMillis, action);
            });
  }
}
