package io.seglog.protocol;

import io.seglog.protocol.message.DescribeClusterRequest;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.FindOffsetRequest;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.protocol.message.InitializeClusterRequest;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.PingRequest;
import io.seglog.protocol.message.PingResponse;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.message.raft.DescribeShardReplicasResponse;

/** The methods that clients call. */
public final class ClientMethods {
  /** The longest time for which a broker holds an operation with {@code waits_for_backlog}. */
  public static final long MAX_BACKLOG_WAIT_NANOS = 30_000_000_000L;

  /** Answered at once by every loop. */
  public static final RpcMethod<Empty, PingResponse> PING =
      new RpcMethod<>(MessageType.PING, Empty.parser(), PingResponse.parser());

  /** A {@link #PING} that asks which of the receiver's calls are still pending. */
  public static final RpcMethod<PingRequest, PingResponse> CONFIRM_CALLS =
      new RpcMethod<>(MessageType.PING, PingRequest.parser(), PingResponse.parser());

  /** The median of the wall clocks of three brokers. Served by any control loop since 0.3. */
  public static final RpcMethod<Empty, PingResponse> READ_CLUSTER_TIME =
      new RpcMethod<>(MessageType.READ_CLUSTER_TIME, Empty.parser(), PingResponse.parser());

  /** Served by the control loop of any broker, which forwards the operation to its shard. */
  public static final RpcMethod<Operation, OperationResult> METADATA =
      new RpcMethod<>(MessageType.METADATA, Operation.parser(), OperationResult.parser());

  public static final RpcMethod<DescribeClusterRequest, DescribeClusterResponse> DESCRIBE_CLUSTER =
      new RpcMethod<>(
          MessageType.DESCRIBE_CLUSTER,
          DescribeClusterRequest.parser(),
          DescribeClusterResponse.parser());

  public static final RpcMethod<InitializeClusterRequest, Empty> INITIALIZE_CLUSTER =
      new RpcMethod<>(
          MessageType.INITIALIZE_CLUSTER, InitializeClusterRequest.parser(), Empty.parser());

  /** Returns the Raft status of the shard replicas on the answering broker. */
  public static final RpcMethod<Empty, DescribeShardReplicasResponse> DESCRIBE_SHARD_REPLICAS =
      new RpcMethod<>(
          MessageType.DESCRIBE_SHARD_REPLICAS,
          Empty.parser(),
          DescribeShardReplicasResponse.parser());

  public static final RpcMethod<ReadSegmentRequest, Empty> READ_SEGMENT =
      new RpcMethod<>(MessageType.READ_SEGMENT, ReadSegmentRequest.parser(), Empty.parser());

  public static final RpcMethod<FindOffsetRequest, FindOffsetResponse> FIND_OFFSET =
      new RpcMethod<>(
          MessageType.FIND_OFFSET, FindOffsetRequest.parser(), FindOffsetResponse.parser());

  /** The {@code FindOffsetRequest.timestamp} that finds the commit offset. */
  public static final long LATEST_TIMESTAMP = -1;

  /** The {@code FindOffsetRequest.timestamp} that finds the start offset. */
  public static final long EARLIEST_TIMESTAMP = -2;

  /** The {@code FindOffsetRequest.timestamp} that finds the first record with the greatest one. */
  public static final long MAX_TIMESTAMP = -3;

  private ClientMethods() {}
}
