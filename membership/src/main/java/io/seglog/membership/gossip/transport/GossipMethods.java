package io.seglog.membership.gossip.transport;

import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.GossipState;
import io.seglog.protocol.message.IdentifyBrokerResponse;
import io.seglog.protocol.message.SyncGossipStateRequest;
import io.seglog.protocol.message.SyncGossipStateResponse;
import io.seglog.runtime.Address;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The methods that brokers call on each other's control loop for membership. */
public final class GossipMethods {
  public static final RpcMethod<SyncGossipStateRequest, SyncGossipStateResponse> SYNC_GOSSIP_STATE =
      new RpcMethod<>(
          MessageType.SYNC_GOSSIP_STATE,
          SyncGossipStateRequest.parser(),
          SyncGossipStateResponse.parser());

  public static final RpcMethod<GossipState, SyncGossipStateResponse> STORE_GOSSIP_STATE =
      new RpcMethod<>(
          MessageType.STORE_GOSSIP_STATE, GossipState.parser(), SyncGossipStateResponse.parser());
  public static final RpcMethod<Empty, IdentifyBrokerResponse> IDENTIFY_BROKER =
      new RpcMethod<>(MessageType.IDENTIFY_BROKER, Empty.parser(), IdentifyBrokerResponse.parser());

  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private GossipMethods() {}

  public static void identifyBroker(
      RpcNode rpcNode, Address address, Consumer<Result<IdentifyBrokerResponse>> callback) {
    rpcNode.callOnNewChannel(
        Endpoint.ofControlLoop(address),
        IDENTIFY_BROKER,
        Empty.getDefaultInstance(),
        TIMEOUT_NANOS,
        callback);
  }
}
