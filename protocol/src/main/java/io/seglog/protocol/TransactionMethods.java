package io.seglog.protocol;

import io.seglog.protocol.message.AbortTransactionRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ListTransactionsRequest;
import io.seglog.protocol.message.TransactionListing;
import io.seglog.protocol.message.TransactionalIdDescription;
import io.seglog.protocol.message.TransactionalIdName;

/** The methods with which operators inspect and abort transactions, on any control loop. */
public final class TransactionMethods {
  public static final RpcMethod<ListTransactionsRequest, TransactionListing> LIST_TRANSACTIONS =
      new RpcMethod<>(
          MessageType.LIST_TRANSACTIONS,
          ListTransactionsRequest.parser(),
          TransactionListing.parser());
  public static final RpcMethod<TransactionalIdName, TransactionalIdDescription> DESCRIBE_ID =
      new RpcMethod<>(
          MessageType.DESCRIBE_TRANSACTIONAL_ID,
          TransactionalIdName.parser(),
          TransactionalIdDescription.parser());
  public static final RpcMethod<AbortTransactionRequest, Empty> ABORT_TRANSACTION =
      new RpcMethod<>(
          MessageType.ABORT_TRANSACTION, AbortTransactionRequest.parser(), Empty.parser());

  private TransactionMethods() {}
}
