package io.seglog.replication.follower;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ProbeLeaderRequest;
import io.seglog.protocol.message.ProbeLeaderResponse;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.peer.PeerRequests;
import io.seglog.replication.peer.Timeouts;
import io.seglog.runtime.rpc.Endpoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Decides when the leader of one connection has failed: at once if its process is gone, after the
 * failure timeout if a segment's other follower agrees, and after a longer timeout otherwise.
 */
final class LeaderMonitor {
  /** A dying process may accept a connection just before its listener closes. */
  private static final int FAST_RETRY_COUNT = 5;

  private static final long FAST_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final PeerContext context;
  private final LeaderStream stream;
  private final AdaptiveTimeout failureTimeout;
  private final RecoverySchedule schedule;
  private final Set<Integer> probedBrokerIds = new TreeSet<>();

  /** Ticks since the last frame or probe response. */
  private long unresponsiveTicks;

  private boolean respondedToProbe;
  private boolean leaderGone;
  private int fastRetryCount;

  LeaderMonitor(
      PeerContext context,
      LeaderStream stream,
      AdaptiveTimeout failureTimeout,
      RecoverySchedule schedule) {
    this.context = context;
    this.stream = stream;
    this.failureTimeout = failureTimeout;
    this.schedule = schedule;
  }

  /** Returns whether the leader answers probes. It then seals its segments by itself. */
  boolean isLeaderResponding() {
    return respondedToProbe && unresponsiveTicks < context.timeouts().getSuspicionTicks();
  }

  void onConnectionClose() {
    respondedToProbe = false;
    probeLeader();
  }

  void onTick() {
    unresponsiveTicks = Math.min(unresponsiveTicks + 1, stream.getSilentTicks());
    Timeouts timeouts = context.timeouts();
    if (leaderGone || (stream.isOpen() && stream.getSilentTicks() < timeouts.getSuspicionTicks())) {
      return;
    }
    if (!respondedToProbe || unresponsiveTicks >= timeouts.getLeaderHeartbeatTicks()) {
      probeLeader();
    }
    if (unresponsiveTicks >= timeouts.getSuspicionTicks()) {
      context.health().reportSilence(stream.getLeader());
    }
    if (stream.getSilentTicks() >= timeouts.getUnconfirmedFailureTicks()) {
      stream.close();
      stream.streamReplicas().forEach(schedule::addFailedReplica);
    } else if (unresponsiveTicks >= failureTimeout.getTicks()) {
      consultOtherFollowers();
    }
  }

  private void probeLeader() {
    stream
        .streamReplicas()
        .findFirst()
        .ifPresent(replica -> sendProbe(stream.getLeader(), replica, this::onLeaderProbeResult));
  }

  private void onLeaderProbeResult(Result<ProbeLeaderResponse> result) {
    respondedToProbe =
        result.isSuccess() && result.getValue().getBroker().equals(stream.getLeader());
    if (respondedToProbe) {
      unresponsiveTicks = 0;
    } else if (result.isSuccess() || result.hasErrorCode(ErrorCode.CONNECTION_REFUSED)) {
      leaderGone = true;
      stream.close();
      context.health().reportFailure(stream.getLeader());
      stream.streamReplicas().forEach(schedule::addFailedReplica);
    } else if (!stream.isOpen() && fastRetryCount++ < FAST_RETRY_COUNT) {
      context.getEventLoop().schedule(FAST_RETRY_DELAY_NANOS, this::probeLeader);
    }
  }

  private void consultOtherFollowers() {
    var replicasByFollower = new LinkedHashMap<BrokerIdentity, List<FollowerReplica>>();
    for (FollowerReplica replica : stream.streamReplicas().toList()) {
      List<BrokerIdentity> brokers = replica.info.getReplicasList();
      if (brokers.size() == 2) {
        schedule.addFailedReplica(replica);
      } else if (!schedule.containsReplica(replica)) {
        BrokerIdentity other =
            brokers.get(context.isLocalBroker(brokers.get(1).getBrokerId()) ? 2 : 1);
        replicasByFollower.computeIfAbsent(other, _ -> new ArrayList<>()).add(replica);
      }
    }
    replicasByFollower.forEach((follower, shared) ->
        sendProbe(
            follower,
            shared.getFirst(),
            result -> {
              if (result.isSuccess()
                  && !result.getValue().getReceivesFromLeader()
                  && !stream.isReceiving()
                  && !isLeaderResponding()) {
                context.health().reportFailure(stream.getLeader());
                shared.forEach(schedule::addFailedReplica);
              }
            }));
  }

  /** Probes the loop of {@code broker} that owns the replica's range, unless a probe is pending. */
  private void sendProbe(
      BrokerIdentity broker,
      FollowerReplica replica,
      Consumer<Result<ProbeLeaderResponse>> callback) {
    Endpoint endpoint = context.requests().findEndpoint(broker, replica.segmentId.rangeId());
    if (endpoint == null || !probedBrokerIds.add(broker.getBrokerId())) {
      return;
    }
    var request = ProbeLeaderRequest.newBuilder().setLeader(stream.getLeader()).build();
    context
        .loop()
        .rpc()
        .call(
            endpoint,
            PeerRequests.PROBE_LEADER,
            request,
            PROBE_TIMEOUT_NANOS,
            result -> {
              probedBrokerIds.remove(broker.getBrokerId());
              callback.accept(result);
            });
  }
}
