package io.seglog.protocol;

import io.seglog.protocol.message.CompactionRequest;
import io.seglog.protocol.message.DeleteReplicasRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.FenceRequest;
import io.seglog.protocol.message.FenceResponse;
import io.seglog.protocol.message.RangeChangeNotice;
import io.seglog.protocol.message.RecoverRequest;
import io.seglog.protocol.message.RepairRequest;
import io.seglog.protocol.message.WriteCompactedRequest;

/** The methods that shard leaders and replicas call on the data loops of other brokers. */
public final class ReplicaMethods {
  public static final RpcMethod<FenceRequest, FenceResponse> FENCE =
      new RpcMethod<>(MessageType.FENCE, FenceRequest.parser(), FenceResponse.parser());

  public static final RpcMethod<RecoverRequest, Empty> RECOVER =
      new RpcMethod<>(MessageType.RECOVER, RecoverRequest.parser(), Empty.parser());

  public static final RpcMethod<RangeChangeNotice, Empty> RANGE_CHANGE =
      new RpcMethod<>(MessageType.RANGE_CHANGE, RangeChangeNotice.parser(), Empty.parser());

  public static final RpcMethod<DeleteReplicasRequest, Empty> DELETE_REPLICAS =
      new RpcMethod<>(MessageType.DELETE_REPLICAS, DeleteReplicasRequest.parser(), Empty.parser());

  public static final RpcMethod<RepairRequest, Empty> REPAIR =
      new RpcMethod<>(MessageType.REPAIR, RepairRequest.parser(), Empty.parser());

  public static final RpcMethod<CompactionRequest, Empty> COMPACT =
      new RpcMethod<>(MessageType.COMPACT, CompactionRequest.parser(), Empty.parser());

  public static final RpcMethod<WriteCompactedRequest, Empty> WRITE_COMPACTED =
      new RpcMethod<>(MessageType.WRITE_COMPACTED, WriteCompactedRequest.parser(), Empty.parser());

  private ReplicaMethods() {}
}
