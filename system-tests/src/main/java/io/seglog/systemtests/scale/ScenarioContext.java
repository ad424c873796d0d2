package io.seglog.systemtests.scale;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.TopicRange;
import io.seglog.history.History;
import io.seglog.loadgen.workload.TopicSet;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.Environment;
import io.seglog.runtime.system.SystemHost;
import io.seglog.systemtests.scale.Timeline.Series;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The clients, the history and the current timeline of one part. Thread-safe. */
final class ScenarioContext implements AutoCloseable {
  /** Observes each acknowledged append of the load, on the thread of its producer. */
  interface AppendObserver {
    /** {@code isFirst} says that its producer had no acknowledgement for the topic at the send. */
    void onAppend(TopicRange range, long dueNanos, boolean isFirst);
  }

  private static final Logger LOG = LoggerFactory.getLogger(ScenarioContext.class);
  private static final int LOOP_COUNT = 2;
  private static final int MAX_LOGGED_FAILURE_COUNT = 10;

  final ScenarioOptions options;
  final TopicSet topics;
  final ClientConfig config;
  final SeglogClient client;
  final ClusterProbe probe;
  final CheckedClient checkedClient;
  final History history = new History();

  /** Failed operations of checked clients, including those on isolated topics. */
  final AtomicLong failureCount = new AtomicLong();

  private final SystemHost host = new SystemHost(this::reportFailure);
  private final List<Environment> environments =
      IntStream.range(0, LOOP_COUNT).mapToObj(_ -> host.createEnvironment("scenario")).toList();
  private volatile Timeline timeline = new Timeline(System.nanoTime());
  private volatile SlowAppends slowAppends = new SlowAppends();
  private volatile Predicate<String> isolatedTopics = _ -> false;
  private volatile AppendObserver appendObserver = (_, _, _) -> {};

  ScenarioContext(ScenarioOptions options, TopicSet topics, ClientConfig config) {
    this.options = options;
    this.topics = topics;
    this.config = config;
    client = SeglogClient.connect(config);
    probe = new ClusterProbe(getEnvironment(1), config);
    checkedClient = connectClient(0, config);
  }

  Environment getEnvironment(int clientIndex) {
    return environments.get(clientIndex % LOOP_COUNT);
  }

  CheckedClient connectClient(int clientIndex, ClientConfig clientConfig) {
    return CheckedClient.connect(
        getEnvironment(clientIndex), clientConfig, history, topics.partIndex());
  }

  /** Returns whether this part plans the faults, observes the cluster and writes the reports. */
  boolean isCoordinator() {
    return topics.partIndex() == 0;
  }

  /** Returns this part's share of {@code totalCount} operations or clients. */
  int getShare(int totalCount) {
    return Math.ceilDiv(totalCount - topics.partIndex(), topics.partCount());
  }

  String createTopicName() {
    return topics.namePrefix() + Long.toHexString(ThreadLocalRandom.current().nextLong());
  }

  String createTopicName(ShardInfo shard) {
    return Stream.generate(this::createTopicName)
        .filter(name -> ClusterProbe.ownsTopic(shard, name))
        .findFirst()
        .orElseThrow();
  }

  Timeline startTimeline(FaultPlan plan, Predicate<String> newIsolatedTopics) {
    isolatedTopics = newIsolatedTopics;
    appendObserver = (_, _, _) -> {};
    slowAppends = new SlowAppends();
    timeline =
        new Timeline(System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(plan.getElapsedMillis()));
    return timeline;
  }

  long getFaultNanos() {
    return timeline.getFaultNanos();
  }

  Timeline getTimeline() {
    return timeline;
  }

  SlowAppends getSlowAppends() {
    return slowAppends;
  }

  /** Sets the observer until the next timeline starts. */
  void setAppendObserver(AppendObserver observer) {
    appendObserver = observer;
  }

  void recordAppend(SlowAppends.Append append) {
    TopicRange range = append.range();
    recordOperation(Series.APPEND, range.topic(), append.dueNanos());
    if (!isolatedTopics.test(range.topic())) {
      appendObserver.onAppend(range, append.dueNanos(), append.isFirst());
      if (timeline.countsAsStall(append.acknowledgedNanos())) {
        slowAppends.addAppend(append);
      }
    }
  }

  void recordOperation(Series series, String topicName, long dueNanos) {
    if (!isolatedTopics.test(topicName)) {
      timeline.recordSince(series, dueNanos);
    } else if (series == Series.APPEND) {
      timeline.recordSince(Series.ISOLATED_APPEND, dueNanos);
    }
  }

  /** Records the latency of {@code operation} if it succeeds. */
  <T> CompletableFuture<T> timeOperation(
      Series series, String topicName, long dueNanos, CompletableFuture<T> operation) {
    return operation.thenApply(value -> {
      recordOperation(series, topicName, dueNanos);
      return value;
    });
  }

  /** Creates a topic, and records the time until its first record is acknowledged. */
  CompletableFuture<TopicInfo> createWrittenTopic(Series series, long dueNanos) {
    String name = createTopicName();
    return timeOperation(
        series,
        name,
        dueNanos,
        checkedClient
            .createTopic(name, topics.workload().rangesPerTopic())
            .thenCompose(checkedClient::appendRecord));
  }

  /** Reads a topic back, deletes it, and lets the history check a later lookup. */
  CompletableFuture<?> verifyAndDeleteTopic(TopicInfo topic) {
    return checkedClient
        .readRecords(topic)
        .thenCompose(checkedClient::deleteTopic)
        .thenCompose(_ -> checkedClient.lookUpTopic(topic.getName()).exceptionally(_ -> topic));
  }

  /** Returns the results of the operations that succeed, and counts the others. */
  <T> List<T> waitForOperations(List<? extends CompletableFuture<? extends T>> operations) {
    var results = new ArrayList<T>();
    for (CompletableFuture<? extends T> operation : operations) {
      try {
        results.add(operation.join());
      } catch (CompletionException e) {
        reportFailure(e);
      }
    }
    return results;
  }

  @Override
  public void close() {
    client.close();
    host.close();
  }

  private void reportFailure(Throwable cause) {
    if (failureCount.incrementAndGet() <= MAX_LOGGED_FAILURE_COUNT) {
      LOG.warn("A checked operation failed: {}", cause.toString());
    }
  }
}
