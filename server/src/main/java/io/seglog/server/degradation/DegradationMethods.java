package io.seglog.server.degradation;

import io.seglog.protocol.MessageType;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.MeasureBrokersRequest;
import io.seglog.protocol.message.MeasureBrokersResponse;
import io.seglog.protocol.message.ProbeWritePathResponse;
import io.seglog.protocol.message.ReportSlowLinkRequest;

/** The methods that brokers call on each other's control loop to measure a broker. */
final class DegradationMethods {
  static final RpcMethod<ReportSlowLinkRequest, Empty> REPORT_SLOW_LINK =
      new RpcMethod<>(MessageType.REPORT_SLOW_LINK, ReportSlowLinkRequest.parser(), Empty.parser());
  static final RpcMethod<MeasureBrokersRequest, MeasureBrokersResponse> MEASURE_BROKERS =
      new RpcMethod<>(
          MessageType.MEASURE_BROKERS,
          MeasureBrokersRequest.parser(),
          MeasureBrokersResponse.parser());
  static final RpcMethod<Empty, ProbeWritePathResponse> PROBE_WRITE_PATH =
      new RpcMethod<>(
          MessageType.PROBE_WRITE_PATH, Empty.parser(), ProbeWritePathResponse.parser());

  private DegradationMethods() {}
}
