package io.seglog.membership.gossip.sync;

import io.seglog.membership.gossip.identity.LocalMember;
import io.seglog.membership.gossip.table.StateDigest;
import io.seglog.membership.gossip.transport.GossipMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GossipDatagram;
import io.seglog.protocol.message.GossipState;
import io.seglog.protocol.message.SyncGossipStateRequest;
import io.seglog.protocol.message.SyncGossipStateResponse;
import io.seglog.runtime.Address;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcNode;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Anti-entropy: pulls the differing part of another broker's state over TCP when a probe shows that
 * their checksums differ. Brokers that agree exchange nothing.
 */
public final class StateSynchronizer {
  private static final int MIN_INTERVAL_TICKS = 6;

  /** The interval grows with the table, which bounds the byte rate even if every bucket differs. */
  private static final int MEMBERS_PER_INTERVAL_TICK = 200;

  private final LocalMember local;
  private final StateDigest digest;
  private final StateMerger merger;
  private final RpcNode rpcNode;
  private final LongAdder syncCount;
  private final LongAdder sentBytes;
  private int remainingIntervalTicks;

  public StateSynchronizer(
      LocalMember local, StateDigest digest, StateMerger merger, RpcNode rpcNode) {
    this.local = local;
    this.digest = digest;
    this.merger = merger;
    this.rpcNode = rpcNode;
    Metrics metrics = rpcNode.getEnvironment().metrics();
    syncCount = metrics.registerCounter("gossip_syncs", "Requests for another broker's tables.");
    sentBytes =
        metrics.registerCounter("gossip_sync_sent_bytes", "Bytes sent to synchronize tables.");
    rpcNode.registerMethod(GossipMethods.SYNC_GOSSIP_STATE, this::answerRequest);
  }

  public void handleTick() {
    remainingIntervalTicks = Math.max(0, remainingIntervalTicks - 1);
  }

  public void compareChecksum(GossipDatagram datagram) {
    if (remainingIntervalTicks == 0
        && datagram.getKind() == GossipDatagram.Kind.ACK
        && datagram.getStateChecksum() != digest.getChecksum()) {
      remainingIntervalTicks =
          MIN_INTERVAL_TICKS + digest.table().getSize() / MEMBERS_PER_INTERVAL_TICK;
      pullState(Endpoint.ofControlLoop(datagram.getSender().getInfo()).address(), _ -> {});
    }
  }

  /** Merges the state of the broker at {@code address}, then reports that broker's identity. */
  void pullState(Address address, Consumer<Result<BrokerIdentity>> callback) {
    SyncGossipStateRequest request = digest.createRequest();
    syncCount.increment();
    sentBytes.add(request.getSerializedSize());
    rpcNode.callOnNewChannel(
        Endpoint.ofControlLoop(address),
        GossipMethods.SYNC_GOSSIP_STATE,
        request,
        GossipMethods.TIMEOUT_NANOS,
        result -> callback.accept(result.flatMap(merger::mergeResponse)));
  }

  private void answerRequest(RpcCall<SyncGossipStateRequest, SyncGossipStateResponse> call) {
    int bucketCount = call.getRequest().getBucketChecksumsCount();
    if (bucketCount < 1 || bucketCount > StateDigest.MAX_BUCKET_COUNT) {
      call.sendFailure(
          ErrorCode.INVALID_REQUEST,
          "bucketCount=%d is outside [1, %d]".formatted(bucketCount, StateDigest.MAX_BUCKET_COUNT));
      return;
    }
    GossipState state =
        digest.collectState(
            digest.findDifferingIds(call.getRequest()),
            brokerId -> local.hasJoined() || brokerId != local.getBrokerId());
    sentBytes.add(state.getSerializedSize());
    call.sendResponse(
        SyncGossipStateResponse.newBuilder()
            .setResponder(local.getIdentity())
            .setState(state)
            .build());
  }
}
