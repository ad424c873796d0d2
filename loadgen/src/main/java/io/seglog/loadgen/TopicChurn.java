package io.seglog.loadgen;

import io.seglog.loadgen.driver.Driver;
import io.seglog.loadgen.driver.Driver.SendListener;
import io.seglog.loadgen.driver.Driver.Sender;
import io.seglog.loadgen.verification.Violations;
import io.seglog.loadgen.workload.TopicSet;
import io.seglog.loadgen.workload.Workload;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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
  private final Violations violations;
  private final Sender sender;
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
    this.violations = violations;
    workload = topics.workload();
    namePrefix = topics.namePrefix() + "churn-" + topics.partIndex() + "-";
    sender = driver.openProducer(workload);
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
      sender.close();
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
      driver.createTopic(topicName, workload.rangesPerTopic(), workload.topicConfigs()).get();
      boolean acknowledged = appendFirstRecord(topicName).get();
      Thread.sleep(Duration.ofNanos(workload.churnLifetimeNanos()));
      driver.deleteTopic(topicName).get();
      if (acknowledged) {
        completedCount.increment();
      }
    } catch (ExecutionException e) {
      lastFailure = "topic=" + topicName + ": " + e.getCause();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      liveTopicPermits.release();
    }
  }

  private CompletableFuture<Boolean> appendFirstRecord(String topicName) {
    var acknowledged = new CompletableFuture<Boolean>();
    var listener =
        new SendListener() {
          @Override
          public void onAcknowledged(long offset) {
            if (offset != 0) {
              violations.addViolation(
                  "topic=%s: the first record has offset=%d".formatted(topicName, offset));
            }
            acknowledged.complete(true);
          }

          @Override
          public void onFailed(String description, boolean outcomeUnknown) {
            lastFailure = "topic=" + topicName + ": " + description;
            acknowledged.complete(false);
          }
        };
    sender.sendRecord(topicName, 0, 0, new byte[(int) workload.meanValueSizeBytes()], listener);
    return acknowledged;
  }
}
