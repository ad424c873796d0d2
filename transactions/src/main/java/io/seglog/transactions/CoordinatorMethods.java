package io.seglog.transactions;

import io.seglog.protocol.MessageType;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ListTransactionsRequest;
import io.seglog.protocol.message.ReadLeasedIdRequest;
import io.seglog.protocol.message.RegisterParticipantsRequest;
import io.seglog.protocol.message.TransactionListing;
import io.seglog.protocol.message.TransactionalIdNotice;
import java.util.concurrent.TimeUnit;

/** The methods that brokers call on each other's control loop. */
final class CoordinatorMethods {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  static final RpcMethod<RegisterParticipantsRequest, Empty> REGISTER_PARTICIPANTS =
      new RpcMethod<>(
          MessageType.REGISTER_PARTICIPANTS, RegisterParticipantsRequest.parser(), Empty.parser());
  static final RpcMethod<TransactionalIdNotice, Empty> ANNOUNCE_ID =
      new RpcMethod<>(
          MessageType.ANNOUNCE_TRANSACTIONAL_ID, TransactionalIdNotice.parser(), Empty.parser());
  static final RpcMethod<ListTransactionsRequest, TransactionListing> LIST_LOCAL_TRANSACTIONS =
      new RpcMethod<>(
          MessageType.LIST_LOCAL_TRANSACTIONS,
          ListTransactionsRequest.parser(),
          TransactionListing.parser());
  static final RpcMethod<ReadLeasedIdRequest, TransactionalIdNotice> READ_LEASED_ID =
      new RpcMethod<>(
          MessageType.READ_LEASED_ID, ReadLeasedIdRequest.parser(), TransactionalIdNotice.parser());
  static final RpcMethod<Empty, BrokerIdentity> PING_LISTER =
      new RpcMethod<>(MessageType.PING_TRANSACTION_LISTER, Empty.parser(), BrokerIdentity.parser());

  private CoordinatorMethods() {}
}
