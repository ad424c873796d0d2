package io.seglog.server.balancing;

import io.seglog.protocol.MessageType;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.MoveFragmentRequest;
import io.seglog.protocol.message.MoveLoadRequest;
import io.seglog.protocol.message.MoveLoadResponse;
import io.seglog.protocol.message.ReportFragmentsRequest;
import io.seglog.protocol.message.ReportFragmentsResponse;
import io.seglog.protocol.message.ReserveCapacityRequest;
import io.seglog.protocol.message.ReserveCapacityResponse;
import java.util.concurrent.TimeUnit;

/** The methods that brokers call on each other's control loop to move leaders and followers. */
final class BalancingMethods {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  static final RpcMethod<MoveLoadRequest, MoveLoadResponse> MOVE_LOAD =
      new RpcMethod<>(MessageType.MOVE_LOAD, MoveLoadRequest.parser(), MoveLoadResponse.parser());
  static final RpcMethod<ReportFragmentsRequest, ReportFragmentsResponse> REPORT_FRAGMENTS =
      new RpcMethod<>(
          MessageType.REPORT_FRAGMENTS,
          ReportFragmentsRequest.parser(),
          ReportFragmentsResponse.parser());
  static final RpcMethod<ReserveCapacityRequest, ReserveCapacityResponse> RESERVE_CAPACITY =
      new RpcMethod<>(
          MessageType.RESERVE_CAPACITY,
          ReserveCapacityRequest.parser(),
          ReserveCapacityResponse.parser());
  static final RpcMethod<MoveFragmentRequest, Empty> MOVE_FRAGMENT =
      new RpcMethod<>(MessageType.MOVE_FRAGMENT, MoveFragmentRequest.parser(), Empty.parser());

  private BalancingMethods() {}
}
