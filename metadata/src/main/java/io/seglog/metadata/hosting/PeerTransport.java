package io.seglog.metadata.hosting;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.ShardMessage;
import io.seglog.protocol.message.raft.ShardMessageBatch;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.runtime.rpc.RpcNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the messages of all groups to each peer in one frame, and drops those that it cannot send.
 * Backpressure on requests must not delay a heartbeat, so its connections carry requests only while
 * the peer accepts no new connection.
 */
final class PeerTransport {
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_UNSENT_BYTES = 16 << 20;

  /** A killed process may accept a connection before the kernel closes its listener. */
  private static final int MAX_IMMEDIATE_RECONNECTS = 3;

  private static final int RECONNECT_DELAY_TICKS = 3;

  /** Reconnecting after this silence avoids the retransmission backoff of a partitioned socket. */
  private static final int MAX_SILENT_TICKS = 30;

  private final RpcNode rpcNode;
  private final Membership membership;
  private final IntConsumer stoppedBrokerListener;
  private final CoalescedTask flushTask;
  private final Map<Integer, PeerLink> linksByBroker = new LinkedHashMap<>();

  /** {@code stoppedBrokerListener} gets the id of each broker that refuses a connection. */
  PeerTransport(RpcNode rpcNode, Membership membership, IntConsumer stoppedBrokerListener) {
    this.rpcNode = rpcNode;
    this.membership = membership;
    this.stoppedBrokerListener = stoppedBrokerListener;
    flushTask =
        new CoalescedTask(
            rpcNode.getEnvironment().eventLoop(),
            () -> linksByBroker.values().forEach(PeerLink::sendBatch));
  }

  void sendMessage(MemberId receiver, int shardId, ShardMessage.Builder message) {
    linksByBroker
        .computeIfAbsent(receiver.getBrokerId(), PeerLink::new)
        .addMessage(
            message.setShardId(shardId).setReceiverStorageId(receiver.getStorageId()).build());
    flushTask.requestRun();
  }

  void onFrameReceived(int brokerId) {
    PeerLink link = linksByBroker.get(brokerId);
    if (link != null) {
      link.onPeerActivity();
    }
  }

  void onTick() {
    linksByBroker.values().removeIf(link -> !link.advanceTimeouts());
  }

  private final class PeerLink {
    private final int brokerId;
    private final List<ShardMessage> batch = new ArrayList<>();
    private int batchBytes;
    private @Nullable RpcChannel channel;

    /** The member as it was when {@code channel} was opened. */
    private @Nullable Member connectedPeer;

    private int silentTicks;
    private int reconnectDelayTicks;
    private int immediateReconnectsLeft = MAX_IMMEDIATE_RECONNECTS;

    PeerLink(int brokerId) {
      this.brokerId = brokerId;
    }

    void addMessage(ShardMessage message) {
      batch.add(message);
      batchBytes += message.getSerializedSize();
      if (batchBytes >= MAX_BATCH_BYTES) {
        sendBatch();
      }
    }

    void sendBatch() {
      if (batch.isEmpty()) {
        return;
      }
      if (channel == null && reconnectDelayTicks == 0) {
        openChannel();
      }
      if (channel != null && channel.getUnsentBytes() < MAX_UNSENT_BYTES) {
        channel.sendMessage(
            MessageType.SHARD_MESSAGES,
            ShardMessageBatch.newBuilder().addAllMessages(batch).build());
      }
      batch.clear();
      batchBytes = 0;
    }

    void onPeerActivity() {
      silentTicks = 0;
      reconnectDelayTicks = 0;
      immediateReconnectsLeft = MAX_IMMEDIATE_RECONNECTS;
    }

    /** Returns false after closing the link, because it is unused or its peer does not answer. */
    boolean advanceTimeouts() {
      reconnectDelayTicks = Math.max(0, reconnectDelayTicks - 1);
      if (channel != null && hasPeerChanged()) {
        // The peer's own connection resets silentTicks, even if this one no longer leads to it.
        channel.close();
      }
      if (++silentTicks < MAX_SILENT_TICKS) {
        return true;
      }
      immediateReconnectsLeft = 0;
      if (channel != null) {
        channel.close();
      }
      return false;
    }

    private boolean hasPeerChanged() {
      Member peer = membership.findMember(brokerId);
      return peer != null
          && connectedPeer != null
          && !(peer.identity().equals(connectedPeer.identity())
              && peer.info().equals(connectedPeer.info()));
    }

    private void openChannel() {
      Member peer = membership.findMember(brokerId);
      if (peer != null) {
        connectedPeer = peer;
        channel = rpcNode.openFallbackChannel(Endpoint.ofControlLoop(peer.info()));
        channel.addCloseListener(this::onChannelClosed);
      }
    }

    private void onChannelClosed(Failure cause) {
      channel = null;
      reconnectDelayTicks = RECONNECT_DELAY_TICKS;
      if (immediateReconnectsLeft == 0) {
        return;
      }
      if (cause.getCode() == ErrorCode.CONNECTION_REFUSED) {
        immediateReconnectsLeft = 0;
        membership.reportUnreachable(brokerId);
        stoppedBrokerListener.accept(brokerId);
      } else {
        immediateReconnectsLeft--;
        openChannel();
      }
    }
  }
}
