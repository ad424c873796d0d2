package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.BrokerStatusRequest;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.Environment;
import io.seglog.runtime.loop.FanOut;
import io.seglog.server.ControlLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the exit of a stopping broker until the others have stored their producers' backlogs, for
 * which they may need its ranges, segment replicas and shard votes. It waits for a broker that is
 * not stopping only if the stops may end a quorum, because that broker's backlog may never end.
 */
final class PeerDrainBarrier {
  private static final Logger LOG = LoggerFactory.getLogger(PeerDrainBarrier.class);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int SEGMENT_QUORUM_SIZE = 2;

  /** Exceeds a peer's handover and drain, and leaves time to close the stores within 60 s. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(50);

  private final Environment environment;
  private final MembershipService membership;
  private final BrokerCaller caller;
  private final long deadlineNanos;
  private final Set<Query> finishedQueries = new HashSet<>();

  /** A peer without a backlog is asked again if its state or the risk to a quorum changes. */
  private record Query(int brokerId, BrokerState state, boolean isQuorumAtRisk) {
    Query(Member peer, boolean isQuorumAtRisk) {
      this(peer.getBrokerId(), peer.state(), isQuorumAtRisk);
    }
  }

  /** The timeout starts here, so create the barrier when the stop begins. */
  PeerDrainBarrier(ControlLoop controlLoop) {
    environment = controlLoop.environment();
    membership = controlLoop.membership();
    caller = new BrokerCaller(controlLoop.rpc(), membership);
    deadlineNanos = environment.clock().getNanoTime() + TIMEOUT_NANOS;
  }

  /** Call it after the local drain, so that no two brokers wait for each other. */
  void awaitPeers(Runnable callback) {
    boolean isQuorumAtRisk = isQuorumAtRisk(membership);
    List<Member> peers =
        membership.listMembers().stream()
            .filter(member -> mayHavePendingDrain(member, isQuorumAtRisk))
            .toList();
    if (!peers.isEmpty() && environment.clock().getNanoTime() - deadlineNanos >= 0) {
      LOG.warn(
          "stopping although brokerIds={} may still have Kafka batches with acks=0 to store",
          peers.stream().map(Member::getBrokerId).toList());
      callback.run();
      return;
    }
    FanOut.<Member, Boolean>collectValues(
        peers,
        (peer, done) -> queryDrainPending(peer, isQuorumAtRisk, done),
        results -> {
          if (results.contains(true)) {
            environment.eventLoop().schedule(POLL_INTERVAL_NANOS, () -> awaitPeers(callback));
          } else {
            callback.run();
          }
        });
  }

  /**
   * Returns whether a segment or a shard may have a quorum only with brokers that are not active.
   */
  static boolean isQuorumAtRisk(MembershipService membership) {
    return dependsOnInactiveMembers(membership.listMembers().stream(), SEGMENT_QUORUM_SIZE)
        || membership.getShardMap().listShards().stream()
            .anyMatch(shard ->
                dependsOnInactiveMembers(
                    shard.getVoterIdsList().stream()
                        .map(membership::findMember)
                        .filter(Objects::nonNull),
                    shard.getVoterIdsCount() / 2 + 1));
  }

  private static boolean dependsOnInactiveMembers(Stream<Member> members, int quorumSize) {
    List<Member> liveMembers = members.filter(member -> !member.isDead()).toList();
    // A suspected member may have exited.
    return liveMembers.size() >= quorumSize
        && liveMembers.stream().filter(Member::acceptsSegments).count() < quorumSize;
  }

  /** A broker in the state {@code DRAINING} or {@code DECOMMISSIONING} keeps it while it stops. */
  private boolean mayHavePendingDrain(Member member, boolean isQuorumAtRisk) {
    return (isQuorumAtRisk || member.state() != BrokerState.ACTIVE)
        && !member.isDead()
        && !caller.isLocal(member.getBrokerId())
        && !finishedQueries.contains(new Query(member, isQuorumAtRisk));
  }

  private void queryDrainPending(Member peer, boolean isQuorumAtRisk, Consumer<Boolean> callback) {
    caller.callLastAddress(
        peer,
        OperatorMethods.GET_BROKER_STATUS,
        BrokerStatusRequest.newBuilder()
            .setBrokerId(peer.getBrokerId())
            .setAwaitsProducerBacklog(isQuorumAtRisk)
            .build(),
        status -> {
          // A peer that is slow to respond counts as pending until gossip reports it as dead.
          boolean isPending =
              status.isSuccess()
                  ? status.getValue().getProducerDrainPending()
                      || (isQuorumAtRisk && status.getValue().getHasProducerBacklog())
                  : status.getFailure().getCode() == ErrorCode.TIMEOUT;
          if (!isPending) {
            finishedQueries.add(new Query(peer, isQuorumAtRisk));
          }
          callback.accept(isPending);
        });
  }
}
