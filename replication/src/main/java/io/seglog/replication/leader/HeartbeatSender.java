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
 * directions while frames are so rare that heartbeats would be most of its cost. Gossip then
 * detects failures, at a cost that does not depend on the number of peers.
 */
final class HeartbeatSender {
  /** Selects one second of ticks from {@code frameTickBits}. */
  private static final int WINDOW_MASK = (1 << Ticker.TICKS_PER_SECOND) - 1;

  /** With up to this many links, one frame per second keeps a link's heartbeats. */
  private static final int SMALL_LINK_COUNT = 8;

  private static final int MAX_REQUIRED_FRAME_TICKS = Ticker.TICKS_PER_SECOND * 3 / 4;

  private enum State {
    ACTIVE,
    SUSPENDING,
    SUSPENDED
  }

  private final PeerContext context;
  private final RpcChannel channel;
  private State state = State.ACTIVE;

  /** Bit i is set if a frame with entries was sent i ticks ago. */
  private int frameTickBits = WINDOW_MASK;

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
    frameTickBits |= 1;
    ticksSinceFrame = 0;
  }

  /** Ends a suspension, for about a second unless frames are frequent. */
  void resumeHeartbeats() {
    if (isSuspended()) {
      state = State.ACTIVE;
      frameTickBits = WINDOW_MASK;
      sendHeartbeat();
    }
  }

  /** Ends a suspension, also one that is being requested, and starts no other. */
  void requireHeartbeats() {
    suspensionAllowed = false;
    state = State.ACTIVE;
    sendHeartbeat();
  }

  /** The more links the loop has, the more frames each needs to keep its heartbeats. */
  void onTick(int linkCount) {
    Timeouts timeouts = context.timeouts();
    int requiredTicks = Math.clamp(linkCount - SMALL_LINK_COUNT + 1, 1, MAX_REQUIRED_FRAME_TICKS);
    int frameTicks = Integer.bitCount(frameTickBits & WINDOW_MASK);
    frameTickBits <<= 1;
    if (state == State.SUSPENDED) {
      if (frameTicks >= requiredTicks) {
        resumeHeartbeats();
      } else if (context.ticker().getTick() % timeouts.getSuspensionRenewalTicks() == 0) {
        requestSuspension();
      }
    } else if (state == State.ACTIVE && ++ticksSinceFrame >= timeouts.getLeaderHeartbeatTicks()) {
      if (suspensionAllowed && 2 * frameTicks < requiredTicks) {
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
