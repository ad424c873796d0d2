package io.seglog.server.activity;

import io.seglog.protocol.message.Activity;
import io.seglog.protocol.message.LabeledValue;
import io.seglog.runtime.Environment;
import io.seglog.runtime.metrics.LabeledCounter;
import io.seglog.server.ControlLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Repeats a {@link LagPass} while someone reads its result, so a cluster that nobody watches sends
 * no message for it. A scrape only returns the last result.
 */
final class LagMonitor {
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

  // These keep the passes at about 1% of a core and at 20 calls per second, whatever their size.
  private static final long PAUSE_NANOS_PER_ITEM = TimeUnit.MICROSECONDS.toNanos(150);
  private static final long PAUSE_NANOS_PER_CALL = TimeUnit.MILLISECONDS.toNanos(50);

  /** Longer than the scrape intervals that Prometheus supports. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(6);

  private static final long FIRST_RESULT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ControlLoop control;
  private final Environment environment;
  private final List<Runnable> waiters = new ArrayList<>();
  private final Map<Integer, Map<String, Long>> lagsByShardId = new HashMap<>();
  private List<LabeledValue> rankedLags = List.of();
  private long unrankedLag;
  private long unmeasuredRangeCount;
  private long lastReadNanos;
  private boolean running;
  private boolean measured;

  LagMonitor(ControlLoop control) {
    this.control = control;
    environment = control.environment();
    environment
        .metrics()
        .registerLabeledGauge(
            "group_lag_records",
            "Records after a group's committed offsets, in the shards that this broker leads. Sum"
                + " by group.",
            List.of("group"),
            this::readSeries);
    environment
        .metrics()
        .registerGauge(
            "group_lag_unmeasured_ranges",
            "Ranges whose active segment the lag omits, because their leader did not report it.",
            () -> unmeasuredRangeCount);
  }

  /** Runs {@code callback} once there is a result, or after a short timeout. */
  void awaitResult(Runnable callback) {
    recordRead();
    if (measured) {
      callback.run();
      return;
    }
    waiters.add(callback);
    environment.eventLoop().schedule(FIRST_RESULT_TIMEOUT_NANOS, this::releaseWaiters);
  }

  void addLags(Activity.Builder activity) {
    Set<Integer> ledShardIds = retainLedShards();
    activity
        .addAllLags(rankedLags.stream().filter(row -> row.getValue() > 0).toList())
        .addAllMeasuredShardIds(new TreeSet<>(lagsByShardId.keySet()))
        .setUnmeasuredRangeCount(unmeasuredRangeCount)
        .setMeasuringBrokerCount(
            measured && lagsByShardId.keySet().containsAll(ledShardIds) ? 0 : 1);
  }

  private Map<List<String>, Long> readSeries() {
    recordRead();
    retainLedShards();
    var lagsByGroup = new HashMap<List<String>, Long>();
    rankedLags.forEach(row -> lagsByGroup.put(row.getLabelsList(), row.getValue()));
    if (unrankedLag > 0) {
      lagsByGroup.merge(List.of(LabeledCounter.OVERFLOW_LABEL), unrankedLag, Long::sum);
    }
    return lagsByGroup;
  }

  private void recordRead() {
    lastReadNanos = environment.clock().getNanoTime();
    if (!running) {
      running = true;
      environment.eventLoop().execute(this::startPass);
    }
  }

  private void startPass() {
    if (environment.clock().getNanoTime() - lastReadNanos < IDLE_TIMEOUT_NANOS) {
      new LagPass(control, this::completePass).measureNextSlice();
    } else {
      running = false;
      measured = false;
      storeResult(new LagPass.Measurement(Map.of(), 0, 0, 0));
    }
  }

  private void completePass(LagPass.Measurement measurement) {
    storeResult(measurement);
    measured = true;
    releaseWaiters();
    long pauseNanos =
        measurement.itemCount() * PAUSE_NANOS_PER_ITEM
            + measurement.callCount() * PAUSE_NANOS_PER_CALL;
    environment.eventLoop().schedule(Math.max(MIN_PAUSE_NANOS, pauseNanos), this::startPass);
  }

  private void storeResult(LagPass.Measurement measurement) {
    lagsByShardId.clear();
    lagsByShardId.putAll(measurement.lagsByShardId());
    unmeasuredRangeCount = measurement.unmeasuredRangeCount();
    rankLags();
  }

  /**
   * Removes the lags of the shards that have moved, which their new leaders report too. Returns the
   * ids of the shards that this broker leads.
   */
  private Set<Integer> retainLedShards() {
    Set<Integer> ledShardIds = control.shardServer().collectLedStates().keySet();
    if (lagsByShardId.keySet().retainAll(ledShardIds)) {
      rankLags();
    }
    return ledShardIds;
  }

  private void rankLags() {
    var lagsByGroup = new HashMap<List<String>, Long>();
    for (Map<String, Long> shardLags : lagsByShardId.values()) {
      shardLags.forEach((group, lag) -> lagsByGroup.merge(List.of(group), lag, Long::sum));
    }
    rankedLags = Activities.rankRows(lagsByGroup);
    unrankedLag =
        lagsByGroup.values().stream().mapToLong(Long::longValue).sum()
            - rankedLags.stream().mapToLong(LabeledValue::getValue).sum();
  }

  private void releaseWaiters() {
    List<Runnable> released = List.copyOf(waiters);
    waiters.clear();
    released.forEach(Runnable::run);
  }
}
