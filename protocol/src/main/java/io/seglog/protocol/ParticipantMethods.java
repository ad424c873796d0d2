package io.seglog.protocol;

import io.seglog.protocol.message.ApplyOutcomesRequest;
import io.seglog.protocol.message.BeginTransactionRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ListEvidenceRequest;
import io.seglog.protocol.message.ListEvidenceResponse;
import io.seglog.protocol.message.ListProducersRequest;
import io.seglog.protocol.message.ListProducersResponse;

/** The methods that transaction coordinators call on the data loop that leads a range. */
public final class ParticipantMethods {
  public static final RpcMethod<ApplyOutcomesRequest, Empty> APPLY_OUTCOMES =
      new RpcMethod<>(MessageType.APPLY_OUTCOMES, ApplyOutcomesRequest.parser(), Empty.parser());
  public static final RpcMethod<BeginTransactionRequest, Empty> BEGIN_TRANSACTION =
      new RpcMethod<>(
          MessageType.BEGIN_TRANSACTION, BeginTransactionRequest.parser(), Empty.parser());
  public static final RpcMethod<ListProducersRequest, ListProducersResponse> LIST_PRODUCERS =
      new RpcMethod<>(
          MessageType.LIST_PRODUCERS,
          ListProducersRequest.parser(),
          ListProducersResponse.parser());
  public static final RpcMethod<ListEvidenceRequest, ListEvidenceResponse> LIST_EVIDENCE =
      new RpcMethod<>(
          MessageType.LIST_TRANSACTION_EVIDENCE,
          ListEvidenceRequest.parser(),
          ListEvidenceResponse.parser());

  private ParticipantMethods() {}
}
