package io.seglog.kafka.gateway;

import io.seglog.protocol.MessageType;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.ForwardedGroupRequest;
import io.seglog.protocol.message.ForwardedGroupResponse;
import io.seglog.protocol.message.RangeNotice;
import io.seglog.protocol.message.RangeWatchRequest;

/** The requests that a gateway sends to other brokers. */
public final class GatewayMethods {
  public static final RpcMethod<ForwardedGroupRequest, ForwardedGroupResponse>
      FORWARD_GROUP_REQUEST =
          new RpcMethod<>(
              MessageType.FORWARD_GROUP_REQUEST,
              ForwardedGroupRequest.parser(),
              ForwardedGroupResponse.parser());

  static final RpcMethod<RangeWatchRequest, RangeNotice> WATCH_RANGE =
      new RpcMethod<>(MessageType.WATCH_RANGE, RangeWatchRequest.parser(), RangeNotice.parser());

  private GatewayMethods() {}
}
