package io.seglog.replication.leader;

import io.seglog.protocol.MessageType;
import io.seglog.protocol.message.Empty;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.peer.PeerRequests;
import io.seglog.replication.peer.Ticker;
import io.seglog.replication.peer.Timeouts;
import io.seglog.runtime.rpc.RpcChannel;

/**
 * Sends heartbeats between the frames of one {@link FollowerLink}, and suspends them in both
 * directions while the link is idle, as are those to a leader's earlier followers until their quiet segments are sealed. Gossip then detects failures, at a cost that does not depend on the number of peers.
 */
final class HeartbeatSender {
  private static final int IDLE_TICKS = Ticker.TICKS_PER_SECOND;

  private enum State {
    ACTIVE,
    SUSPENDING,
    SUSPENDED
  }

  private final PeerContext context;
  private final RpcChannel channel;
  private State state = State.ACTIVE;

  /** Ticks since a frame with entries, or since a suspension ended. */
  private long idleTicks;

  private long ticksSinceFrame;
  private long suspensionRequestCount;
  private boolean suspensionAllowed = true;

  HeartbeatSender(PeerContext context, RpcChannel channel) {
    this.context = context;
    this.channel = channel;
  }

  /** Returns whether the follower has agreed to be silent. */
  boolean isSuspended() {
    return state == State.SUSPENDED;
  }

  /** Records a frame with entries, which replaces a heartbeat. */
  void recordFrame() {
    idleTicks = 0;
    ticksSinceFrame = 0;
  }

  /** Ends a suspension, until the link has been idle for another second. */
  void resumeHeartbeats() {
    if (isSuspended()) {
      state = State.ACTIVE;
      idleTicks = 0;
 sendHeartbeat();
    }
  }

  /** Ends a suspension, also one that is being requested, and starts no other. */
  void requireHeartbeats() {
    suspensionAllowed = false;
    state = State.ACTIVE;
    sendHeartbeat();
  }

  void onTick() {
    Timeouts timeouts = context.timeouts();
    boolean idle = idleTicks++ >= IDLE_TICKS;
    if (state == State.SUSPENDED) {
      if (!idle) {
        resumeHeartbeats();
      } else if (context.ticker().getTick() % timeouts.getSuspensionRenewalTicks() == 0) {
        requestSuspension();
      }
    } else if (state == State.ACTIVE && ++ticksSinceFrame >= timeouts.getLeaderHeartbeatTicks()) {
      if (suspensionAllowed && idle) {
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
    ticksSinceFrame = 0;
    channel.sendMessage(channel.allocateMessage(MessageType.REPLICATE, 0));
  }
}
