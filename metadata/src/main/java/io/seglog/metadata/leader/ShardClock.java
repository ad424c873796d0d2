package io.seglog.metadata.leader;

import io.seglog.membership.Member;
import io.seglog.metadata.hosting.ShardGroup;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Clock;
import io.seglog.runtime.ClockReading;
import io.seglog.runtime.rpc.Endpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the current time by the wall clocks of a shard's voters, during one term of leadership.
 * Both bounds hold while a majority of those clocks is right. Events are stamped with the upper
 * bound and expire by the lower one, so a wrong clock never deletes anything early.
 */
final class ShardClock {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long RESAMPLE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Bounds that are further apart wait for the remaining voters, and are sampled more often. */
  private static final long MAX_UNCERTAINTY_MILLIS = 5000;

  private record Bounds(ClockReading earliest, ClockReading latest) {}

  private final ShardContext context;
  private final ShardGroup<?> group;
  private final Clock localClock;
  private final Map<Integer, Bounds> boundsByBrokerId = new HashMap<>();
  private final Set<Integer> pingedBrokerIds = new HashSet<>();
  private final List<Runnable> waitingTasks = new ArrayList<>();
  private final Cancellable startupTimer;
  private @Nullable Bounds bounds;
  private long sampleNanos;
  private boolean acceptsWideBounds;

  ShardClock(ShardContext context, ShardGroup<?> group) {
    this.context = context;
    this.group = group;
    localClock = context.rpc().getEnvironment().clock();
    startupTimer =
        context.getEventLoop().scheduleRepeating(RESAMPLE_DELAY_NANOS, this::retryFirstSample);
    sampleVoters();
  }

  /** Returns whether a majority of the voters has reported its time. */
  boolean hasBounds() {
    return bounds != null;
  }

  /** Returns a time that has certainly passed, or {@link Long#MIN_VALUE} without bounds. */
  long getEarliestMillis() {
    return bounds == null ? Long.MIN_VALUE : bounds.earliest().extrapolateMillis(localClock);
  }

  /** Returns a time that has certainly not passed, or only the local time without bounds. */
  long getLatestMillis() {
    return bounds == null
        ? localClock.getEpochMillis()
        : bounds.latest().extrapolateMillis(localClock);
  }

  /** Runs {@code task} once there are bounds, which may be inline, or when the clock is closed. */
  void awaitBounds(Runnable task) {
    if (bounds == null) {
      waitingTasks.add(task);
    } else {
      sampleIfDue();
      task.run();
    }
  }

  void sampleIfDue() {
    long intervalNanos =
        bounds != null && isNarrow(bounds) ? SAMPLE_INTERVAL_NANOS : RESAMPLE_DELAY_NANOS;
    if (localClock.getNanoTime() - sampleNanos >= intervalNanos) {
      sampleVoters();
    }
  }

  void close() {
    endStartup();
  }

  private void retryFirstSample() {
    acceptsWideBounds = true;
    sampleVoters();
  }

  private void sampleVoters() {
    sampleNanos = localClock.getNanoTime();
    var localTime = new ClockReading(localClock.getEpochMillis(), sampleNanos);
    int localId = context.membership().getLocalMember().getBrokerId();
    boundsByBrokerId.put(localId, new Bounds(localTime, localTime));
    for (int brokerId : group.getShardInfo().getVoterIdsList()) {
      Member voter = context.membership().findMember(brokerId);
      if (brokerId != localId && voter != null && pingedBrokerIds.add(brokerId)) {
        pingVoter(voter);
      }
    }
    updateBounds();
  }

  private void pingVoter(Member voter) {
    long sendNanos = localClock.getNanoTime();
    context
        .rpc()
        .call(
            Endpoint.ofControlLoop(voter.info()),
            ClientMethods.PING,
            Empty.getDefaultInstance(),
            PING_TIMEOUT_NANOS,
            result -> {
              pingedBrokerIds.remove(voter.getBrokerId());
              if (result.isSuccess()) {
                // The voter read its clock at some time between the request and the response.
                long timeMillis = result.getValue().getEpochMillis();
                boundsByBrokerId.put(
                    voter.getBrokerId(),
                    new Bounds(
                        new ClockReading(timeMillis, localClock.getNanoTime()),
                        new ClockReading(timeMillis, sendNanos)));
                context.guard().execute(this::updateBounds);
              }
            });
  }

  /** Any majority of the readings includes a right one, so its extreme is a bound. */
  private void updateBounds() {
    Set<Integer> voterIds = Set.copyOf(group.getShardInfo().getVoterIdsList());
    boundsByBrokerId.keySet().retainAll(voterIds);
    int majoritySize = voterIds.size() / 2 + 1;
    if (boundsByBrokerId.size() < majoritySize) {
      return;
    }
    var newBounds =
        new Bounds(
            selectReading(Bounds::earliest, boundsByBrokerId.size() - majoritySize),
            selectReading(Bounds::latest, majoritySize - 1));
    if (acceptsWideBounds || isNarrow(newBounds)) {
      bounds = newBounds;
      acceptsWideBounds = true;
      endStartup();
    }
  }

  private ClockReading selectReading(Function<Bounds, ClockReading> selector, int rank) {
    long[] timesMillis =
        boundsByBrokerId.values().stream()
            .map(selector)
            .mapToLong(reading -> reading.extrapolateMillis(localClock))
            .sorted()
            .toArray();
    return new ClockReading(timesMillis[rank], localClock.getNanoTime());
  }

  private boolean isNarrow(Bounds candidate) {
    return candidate.latest().epochMillis() - candidate.earliest().epochMillis()
        < MAX_UNCERTAINTY_MILLIS;
  }

  private void endStartup() {
    startupTimer.cancel();
    List<Runnable> tasks = List.copyOf(waitingTasks);
    waitingTasks.clear();
    tasks.forEach(Runnable::run);
  }
}
