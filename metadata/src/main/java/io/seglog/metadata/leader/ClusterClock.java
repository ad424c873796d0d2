package io.seglog.metadata.leader;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.Clock;
import io.seglog.runtime.ClockReading;
import io.seglog.runtime.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The median of the wall clocks of this broker and a few peers. Retention uses it, because a shard
 * leader whose own clock is ahead would delete data early, and one whose clock is behind would
 * record seal times that make its successor do so.
 */
final class ClusterClock {
  private static final int PEER_COUNT = 4;
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Two clocks have no median, so they count only if they differ by less than this. */
  private static final long MAX_PAIR_SKEW_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private final RpcNode rpc;
  private final Membership membership;
  private final Clock localClock;
  private @Nullable ClockReading median;
  private long nextSampleNanos;

  ClusterClock(RpcNode rpc, Membership membership) {
    this.rpc = rpc;
    this.membership = membership;
    localClock = rpc.getEnvironment().clock();
    nextSampleNanos = localClock.getNanoTime();
  }

  /** Returns false while {@link #getEpochMillis} has only the local clock to rely on. */
  boolean isConfirmed() {
    return median != null;
  }

  long getEpochMillis() {
    return median == null ? localClock.getEpochMillis() : median.extrapolateMillis(localClock);
  }

  void sampleIfDue() {
    if (localClock.getNanoTime() - nextSampleNanos >= 0) {
      nextSampleNanos = localClock.getNanoTime() + PING_TIMEOUT_NANOS;
      FanOut.collectValues(selectPeers(), this::readPeerClock, this::applyReadings);
    }
  }

  private List<Member> selectPeers() {
    int localId = membership.getLocalMember().getBrokerId();
    var peers = new ArrayList<>(membership.listMembers());
    peers.removeIf(member -> member.isDead() || member.getBrokerId() == localId);
    Collections.shuffle(peers, rpc.getEnvironment().random());
    return peers.subList(0, Math.min(PEER_COUNT, peers.size()));
  }

  private void readPeerClock(Member peer, Consumer<Result<ClockReading>> callback) {
    rpc.call(
        Endpoint.ofControlLoop(peer.info()),
        ClientMethods.PING,
        Empty.getDefaultInstance(),
        PING_TIMEOUT_NANOS,
        result ->
            callback.accept(
                result.map(response ->
                    new ClockReading(response.getEpochMillis(), localClock.getNanoTime()))));
  }

  private void applyReadings(List<Result<ClockReading>> readings) {
    LongStream peerTimes =
        readings.stream()
            .filter(Result::isSuccess)
            .mapToLong(reading -> reading.getValue().extrapolateMillis(localClock));
    long[] timesMillis =
        LongStream.concat(peerTimes, LongStream.of(localClock.getEpochMillis())).sorted().toArray();
    if (timesMillis.length > 2
        || (timesMillis.length == 2 && timesMillis[1] - timesMillis[0] < MAX_PAIR_SKEW_MILLIS)) {
      median =
          new ClockReading(timesMillis[(timesMillis.length - 1) / 2], localClock.getNanoTime());
      nextSampleNanos = localClock.getNanoTime() + SAMPLE_INTERVAL_NANOS;
    }
  }
}
