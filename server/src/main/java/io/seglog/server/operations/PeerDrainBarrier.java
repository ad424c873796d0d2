package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.BrokerStatusRequest;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.Environment;
import io.seglog.runtime.loop.FanOut;
import io.seglog.server.ControlLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the exit of a stopping broker until the other stopping brokers have drained their
 * producers, for which they may need its ranges, segment replicas and shard votes.
 */
final class PeerDrainBarrier {
  private static final Logger LOG = LoggerFactory.getLogger(PeerDrainBarrier.class);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Exceeds a peer's handover and drain, and leaves time to close the stores within 60 s. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(50);

  private final Environment environment;
  private final BrokerCaller caller;
  private final long deadlineNanos;
  private final Set<Integer> finishedBrokerIds = new HashSet<>();

  /** The timeout starts here, so create the barrier when the stop begins. */
  PeerDrainBarrier(ControlLoop controlLoop) {
    environment = controlLoop.environment();
    caller = new BrokerCaller(controlLoop.rpc(), controlLoop.membership());
    deadlineNanos = environment.clock().getNanoTime() + TIMEOUT_NANOS;
  }

  /** Call it after the local drain, so that no two brokers wait for each other. */
  void awaitPeers(Runnable callback) {
    List<Member> peers =
        caller.membership().listMembers().stream().filter(this::mayHavePendingDrain).toList();
    if (!peers.isEmpty() && environment.clock().getNanoTime() - deadlineNanos >= 0) {
      LOG.warn(
          "stopping although brokerIds={} may still have Kafka batches with acks=0 to store",
          peers.stream().map(Member::getBrokerId).toList());
      callback.run();
      return;
    }
    FanOut.<Member, Boolean>collectValues(
        peers,
        this::queryDrainPending,
        results -> {
          if (results.contains(true)) {
            environment.eventLoop().schedule(POLL_INTERVAL_NANOS, () -> awaitPeers(callback));
          } else {
            callback.run();
          }
        });
  }

  /** A broker in the state {@code DRAINING} or {@code DECOMMISSIONING} keeps it while it stops. */
  private boolean mayHavePendingDrain(Member member) {
    return member.state() != BrokerState.ACTIVE
        && !member.isDead()
        && !caller.isLocal(member.getBrokerId())
        && !finishedBrokerIds.contains(member.getBrokerId());
  }

  private void queryDrainPending(Member peer, Consumer<Boolean> callback) {
    caller.callLastAddress(
        peer,
        OperatorMethods.GET_BROKER_STATUS,
        BrokerStatusRequest.newBuilder().setBrokerId(peer.getBrokerId()).build(),
        status -> {
          // A peer that is slow to respond counts as pending until gossip reports it as dead.
          boolean isPending =
              status.isSuccess()
                  ? status.getValue().getProducerDrainPending()
                  : status.getFailure().getCode() == ErrorCode.TIMEOUT;
          if (!isPending) {
            finishedBrokerIds.add(peer.getBrokerId());
          }
          callback.accept(isPending);
        });
  }
}
