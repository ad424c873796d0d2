package io.seglog.loadgen;

import io.seglog.loadgen.driver.Driver;
import io.seglog.loadgen.verification.Violations;
import io.seglog.loadgen.workload.TopicSet;
import io.seglog.loadgen.workload.Workload;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Creates additional topics at a fixed rate, appends one record to each, and deletes them. */
final class TopicChurn {
  private static final int MAX_LIVE_TOPIC_COUNT = 100_000;

  private final Driver driver;
  private final Workload workload;
  private final String namePrefix;
  private final TopicCreator creator;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("loadgen-churn").daemon().factory());
  private final ExecutorService lifecycles = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore liveTopicPermits = new Semaphore(MAX_LIVE_TOPIC_COUNT);
  private final LongAdder completedCount = new LongAdder();
  private long startedCount;
  private volatile @Nullable String lastFailure;

  TopicChurn(Driver driver, TopicSet topics, Violations violations) {
    this.driver = driver;

    workload = topics.workload();
    namePrefix = topics.namePrefix() + "churn-" + topics.partIndex() + "-";
    creator = new TopicCreator(driver, workload, violations);
    long periodNanos = (long) (1e9 * topics.partCount() / workload.churnTopicsPerSecond());
    var _ = timer.scheduleAtFixedRate(this::startLifecycle, 0, periodNanos, TimeUnit.NANOSECONDS);
  }

  long getCompletedCount() {
    return completedCount.sum();
  }

  Optional<String> getLastFailure() {
    return Optional.ofNullable(lastFailure);
  }

  /** Waits for the deletion of the live topics. */
  void stopChurn() {
    if (!timer.isShutdown()) {
      timer.close();
      lifecycles.close();
      creator.close();
    }
  }

  private void startLifecycle() {
    if (liveTopicPermits.tryAcquire()) {
      String topicName = namePrefix + startedCount++;
      lifecycles.execute(() -> runLifecycle(topicName));
    }
  }

  private void runLifecycle(String topicName) {
    try {
      creator.createAndAppend(topicName).get();
      Thread.sleep(Duration.ofNanos(workload.churnLifetimeNanos()));
      driver.deleteTopic(topicName).get();
      completedCount.increment();
    } catch (ExecutionException e) {
      lastFailure = "topic=" + topicName + ": " + e.getCause();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      liveTopicPermits.release();
    }
  }
}
