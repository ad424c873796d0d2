package io.seglog.metadata.leader;

import io.seglog.membership.Member;
import io.seglog.metadata.hosting.ShardGroup;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.PingResponse;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Clock;
import io.seglog.runtime.ClockReading;
import io.seglog.runtime.rpc.Endpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the current time by the wall clocks of a shard's voters, during one term of leadership.
 * Events are stamped with the upper bound and expire by the lower one. Between readings, the bounds
 * advance at the rate of the local clock, so whatever decides a deletion of records uses {@link
 * #takeSample}, whose bounds hold while a majority of the clocks is right.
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
  private final Set<SampleRequest> sampleRequests = new LinkedHashSet<>();
  private final Cancellable startupTimer;
  private @Nullable Bounds bounds;
  private long sampleNanos;
  private boolean acceptsWideBounds;
  private boolean closed;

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

  /** Returns the lower bound, or {@link Long#MIN_VALUE} without bounds. */
  long getEarliestMillis() {
    return bounds == null ? Long.MIN_VALUE : bounds.earliest().extrapolateMillis(localClock);
  }

  /** Returns the upper bound, or only the local time without bounds. */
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

  /** Reports readings that are taken after this call, or null once the clock is closed. */
  void takeSample(Consumer<@Nullable ClockSample> callback) {
    if (closed) {
      callback.accept(null);
      return;
    }
    var request = new SampleRequest(callback);
    sampleRequests.add(request);
    request.pingVoters(/* includesSuspects= */ false);
  }

  void close() {
    closed = true;
    List.copyOf(sampleRequests).forEach(request -> request.reportResult(null));
    endStartup();
  }

  private void retryFirstSample() {
    acceptsWideBounds = true;
    sampleVoters();
  }

  private void sampleVoters() {
    for (Member voter : beginSampling()) {
      if (pingedBrokerIds.add(voter.getBrokerId())) {
        pingVoter(voter, _ -> pingedBrokerIds.remove(voter.getBrokerId()));
      }
    }
    updateBounds();
  }

  /** Reads the local clock, and returns the other voters. */
  private List<Member> beginSampling() {
    sampleNanos = localClock.getNanoTime();
    var localTime = new ClockReading(localClock.getEpochMillis(), sampleNanos);
    boundsByBrokerId.put(getLocalId(), new Bounds(localTime, localTime));
    return group.getShardInfo().getVoterIdsList().stream()
        .filter(brokerId -> brokerId != getLocalId())
        .flatMap(brokerId -> Stream.ofNullable(context.membership().findMember(brokerId)))
        .toList();
  }

  private int getLocalId() {
    return context.membership().getLocalMember().getBrokerId();
  }

  private void pingVoter(Member voter, Consumer<Result<Long>> callback) {
    long sendNanos = localClock.getNanoTime();
    context
        .rpc()
        .call(
            Endpoint.ofControlLoop(voter.info()),
            ClientMethods.PING,
            Empty.getDefaultInstance(),
            PING_TIMEOUT_NANOS,
            result -> {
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
              context
                  .guard()
                  .execute(() -> callback.accept(result.map(PingResponse::getEpochMillis)));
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

  /** Collects one {@link ClockSample}, and asks again while no majority has answered. */
  private final class SampleRequest {
    private final Consumer<@Nullable ClockSample> callback;
    private final List<Integer> voterIds = group.getShardInfo().getVoterIdsList();
    private final ClockSample sample = new ClockSample(voterIds.size());
    private final long startNanos = localClock.getNanoTime();
    private Cancellable retryTimer = Cancellable.NONE;

    SampleRequest(Consumer<@Nullable ClockSample> callback) {
      this.callback = callback;
    }

    /** The first round omits suspected voters if the others are a majority. */
    void pingVoters(boolean includesSuspects) {
      retryTimer = context.getEventLoop().schedule(RESAMPLE_DELAY_NANOS, this::handleTimeout);
      if (voterIds.contains(getLocalId())) {
        sample.addReading(getLocalId(), localClock.getEpochMillis());
      }
      List<Member> voters = beginSampling();
      List<Member> liveVoters =
          voters.stream().filter(voter -> voter.liveness() == Liveness.ALIVE).toList();
      boolean hasMajority = liveVoters.size() >= voterIds.size() / 2;
      for (Member voter : hasMajority && !includesSuspects ? liveVoters : voters) {
        int brokerId = voter.getBrokerId();
        if (voter.liveness() == Liveness.ALIVE) {
          sample.awaitVoter(brokerId);
        }
        pingVoter(
            voter,
            result -> {
              if (result.isSuccess() && voterIds.contains(brokerId)) {
                sample.addReading(brokerId, result.getValue());
              } else {
                sample.skipVoter(brokerId);
              }
              reportIfComplete();
            });
      }
      reportIfComplete();
    }

    void reportResult(@Nullable ClockSample result) {
      if (sampleRequests.remove(this)) {
        retryTimer.cancel();
        callback.accept(result);
      }
    }

    private void handleTimeout() {
      sample.skipAllVoters();
      reportIfComplete();
      if (!sampleRequests.contains(this)) {
        return;
      }
      if (voterIds.equals(group.getShardInfo().getVoterIdsList())) {
        pingVoters(/* includesSuspects= */ true);
      } else {
        sampleRequests.remove(this);
        takeSample(callback);
      }
    }

    private void reportIfComplete() {
      if (sample.isComplete(TimeUnit.NANOSECONDS.toMillis(localClock.getNanoTime() - startNanos))) {
        reportResult(sample);
      }
    }
  }
}
