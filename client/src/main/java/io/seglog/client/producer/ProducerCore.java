package io.seglog.client.producer;

import io.seglog.client.common.ClientContext;
import io.seglog.client.common.LinkPool;
import io.seglog.client.common.TopicRoutes;
import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * The single-threaded producer, for code that runs on the client's event loop. It never blocks.
 * {@link Producer} is its thread-safe facade, and describes the guarantees.
 */
public final class ProducerCore implements AutoCloseable {
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Each sweep checks the next topics in turn, and a checked topic that is in use is looked up. */
  private static final int MIN_SWEEPS_PER_CHECK = 60;

  private static final int MAX_SWEEPS_PER_CHECK = 300;
  private static final int MAX_CHECKS_PER_SWEEP = 3;

  /** An unused topic is forgotten after this many checks, long after its last attempt has ended. */
  private static final int MAX_IDLE_CHECK_COUNT = 10;

  private static final Failure CLOSED_FAILURE =
      Failures.create(ErrorCode.INVALID_REQUEST, "the producer is closed");

  private record ScheduledCheck(TopicWriter topic, long previousSweepCount) {}

  private final ProducerContext context;
  private final BufferBudget budget;
  private final Map<String, TopicWriter> topicsByName = new HashMap<>();
  private final Queue<ScheduledCheck> checks = new ArrayDeque<>();
  private final Cancellable sweepTimer;
  private long sweepCount;
  private boolean closed;

  public ProducerCore(ClientContext client, ProducerConfig config) {
    this(client, config, new BufferBudget(config.bufferBytes()), () -> {});
  }

  /** {@code recordSource} runs before each send round, and may call {@link #sendReserved}. */
  ProducerCore(
      ClientContext client, ProducerConfig config, BufferBudget budget, Runnable recordSource) {
    this.budget = budget;
    Environment environment = client.getEnvironment();
    var tracker = new DeliveryTracker(environment, config, budget);
    var routesByTopicId = new HashMap<TopicId, TopicRoutes>();
    context =
        new ProducerContext(
            client,
            config,
            new LinkPool<>(endpoint -> new AppendLink(client, endpoint, routesByTopicId)),
            routesByTopicId,
            tracker,
            new SendScheduler(environment, config, tracker, recordSource),
            new ExpiryMonitor(environment, config, budget, topicsByName::size),
            new UnavailableShards(client),
            environment
                .metrics()
                .registerCounter(
                    "client_sequence_restarts",
                    "Producer epochs started after a gap in the sequence."));
    sweepTimer = environment.eventLoop().scheduleRepeating(SWEEP_INTERVAL_NANOS, this::sweepTopics);
  }

  /**
   * Copies {@code record} into the buffer. If the record is too large, or its topic has used its
   * share of the buffer ({@code OVERLOADED}), {@code callback} fails inline.
   */
  public void send(ProducerRecord record, SendCallback callback) {
    Failure refusal = budget.tryReserve(record.topic(), record.computeEncodedBytes());
    if (refusal == null) {
      sendReserved(new PendingRecord(record, callback, context.getEnvironment().clock()));
    } else {
      DeliveryTracker.reportRefusal(callback, refusal);
    }
  }

  /** Sends without linger, and runs {@code callback} after the callbacks of all earlier records. */
  public void flush(Runnable callback) {
    context.tracker().addFlush(callback);
    context.scheduler().scheduleImmediateRound();
  }

  /** Fails the records that are not acknowledged yet, and closes the producer's connections. */
  @Override
  public void close() {
    closed = true;
    sweepTimer.cancel();
    topicsByName.values().forEach(topic -> topic.failAllRecords(CLOSED_FAILURE));
    topicsByName.clear();
    checks.clear();
    context.unavailableShards().removeAllShards();
    context.links().getLinks().forEach(AppendLink::disconnect);
  }

  /** Adds a record for which the caller has reserved memory in the budget. */
  void sendReserved(PendingRecord record) {
    context.tracker().trackRecord(record);
    TopicWriter topic = topicsByName.get(record.topic);
    if (topic == null) {
      Failure failure = closed ? CLOSED_FAILURE : TopicNames.validateName(record.topic);
      if (failure != null) {
        context.tracker().failRecords(record, failure);
        return;
      }
      topic = new TopicWriter(context, record.topic);
      topicsByName.put(record.topic, topic);
      checks.add(new ScheduledCheck(topic, sweepCount));
    }
    topic.addRecord(record);
  }

  /** Closes the producer after an exception, which may have left records outside every queue. */
  void closeAfterError(Failure failure) {
    context.tracker().failPendingRecords(failure);
    close();
  }

  void scheduleRound() {
    context.scheduler().scheduleRound();
  }

  private void sweepTopics() {
    sweepCount++;
    for (int count =
            Math.max(MAX_CHECKS_PER_SWEEP, Math.ceilDiv(checks.size(), MAX_SWEEPS_PER_CHECK));
        count > 0
            && !checks.isEmpty()
            && sweepCount - checks.element().previousSweepCount() >= MIN_SWEEPS_PER_CHECK;
        count--) {
      TopicWriter topic = checks.remove().topic();
      if (topic.countIdleSweeps() >= MAX_IDLE_CHECK_COUNT) {
        topicsByName.remove(topic.topicName);
        topic.unregisterRoutes();
      } else {
        topic.expireRangeCount();
        checks.add(new ScheduledCheck(topic, sweepCount));
      }
    }
  }
}
