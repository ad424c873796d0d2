package io.seglog.replication.leader;

import io.seglog.protocol.MessageType;
import io.seglog.protocol.message.Empty;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.peer.PeerRequests;
import io.seglog.replication.peer.Timeouts;
import io.seglog.runtime.rpc.RpcChannel;

/**
 * Sends heartbeats between the frames of one {@link FollowerLink}, and suspends them in both
 * directions while the link has no entries. Gossip then detects failures, at a cost that does not
 * depend on the number of peers.
 */
final class HeartbeatSender {
  private enum State {
    ACTIVE,
    SUSPENDING,
    SUSPENDED
  }

  private final PeerContext context;
  private final RpcChannel channel;
  private State state = State.ACTIVE;
  private long ticksSinceActivity;
  private long suspensionRequestCount;

  HeartbeatSender(PeerContext context, RpcChannel channel) {
    this.context = context;
    this.channel = channel;
  }

  /** Returns whether the follower has agreed to be silent. */
  boolean isSuspended() {
    return state == State.SUSPENDED;
  }

  /** Records a frame with entries, which replaces a heartbeat and ends a suspension. */
  void recordFrame() {
    state = State.ACTIVE;
    ticksSinceActivity = 0;
  }

  /** Ends a suspension, because either end doubts that the other is running. */
  void resumeHeartbeats() {
    if (isSuspended()) {
      recordFrame();
      sendHeartbeat();
    }
  }

  void onTick() {
    Timeouts timeouts = context.timeouts();
    if (state == State.SUSPENDED) {
      if (context.ticker().getTick() % timeouts.getSuspensionRenewalTicks() == 0) {
        requestSuspension();
      }
    } else if (state == State.ACTIVE
        && ++ticksSinceActivity % timeouts.getLeaderHeartbeatTicks() == 0) {
      if (ticksSinceActivity >= timeouts.getHeartbeatLingerTicks()) {
        requestSuspension();
      } else {
        sendHeartbeat();
      }
    }
  }

  private void requestSuspension() {
    state = State.SUSPENDING;
    long requestNumber = ++suspensionRequestCount;
    channel.call(
        PeerRequests.SUSPEND_HEARTBEATS,
        Empty.getDefaultInstance(),
        PeerRequests.TIMEOUT_NANOS,
        result -> {
          if (state == State.SUSPENDING && requestNumber == suspensionRequestCount) {
            state = State.SUSPENDED;
            if (result.isFailure()) {
              resumeHeartbeats();
            }
          }
        });
  }

  private void sendHeartbeat() {
    channel.sendMessage(channel.allocateMessage(MessageType.REPLICATE, 0));
  }
}
