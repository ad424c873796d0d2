package io.seglog.transactions;

import io.seglog.membership.BrokerRelay;
import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.Failures;
import io.seglog.protocol.ParticipantMethods;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TransactionMethods;
import io.seglog.protocol.message.AbortTransactionRequest;
import io.seglog.protocol.message.ApplyOutcomesRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ListTransactionsRequest;
import io.seglog.protocol.message.OpenTransaction;
import io.seglog.protocol.message.RangeProducer;
import io.seglog.protocol.message.TransactionListing;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.TransactionalIdDescription;
import io.seglog.protocol.message.TransactionalIdRecord;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Describes and aborts transactions, and serves {@link TransactionMethods} to native clients. */
public final class TransactionAdmin {
  private final RpcNode rpc;
  private final Membership membership;
  private final TransactionCoordinator coordinator;
  private final TransactionLister lister;
  private final ListerSelector listerSelector;

  /** {@code rpc} belongs to the control loop. */
  public TransactionAdmin(RpcNode rpc, Membership membership, TransactionCoordinator coordinator) {
    this.rpc = rpc;
    this.membership = membership;
    this.coordinator = coordinator;
    var relay = new BrokerRelay(rpc, membership);
    lister = new TransactionLister(rpc, membership, relay, coordinator);
    listerSelector = new ListerSelector(rpc, membership, relay);
    rpc.registerMethod(
        TransactionMethods.LIST_TRANSACTIONS,
        call -> lister.listTransactions(call.getRequest(), call::sendResponse));
    rpc.registerMethod(
        TransactionMethods.DESCRIBE_ID,
        call -> describeId(call.getRequest().getTransactionalId(), call::sendResult));
    // A late copy would fence a producer that the operator has not seen.
    rpc.registerMethod(
        TransactionMethods.ABORT_TRANSACTION,
        call -> call.runIfAwaited(() -> abortTransaction(call.getRequest(), call::sendResult)));
  }

  public TransactionLister getLister() {
    return lister;
  }

  public ListerSelector getListerSelector() {
    return listerSelector;
  }

  /**
   * Describes {@code transactionalIds} in their order, with one listing for all. An absent or
   * expired id fails with {@code UNKNOWN_TRANSACTIONAL_ID}. If the listing has problems, a
   * description may lack ranges, and an id whose state depends on the missing ranges fails
   * retryably.
   */
  public void describeIds(
      List<String> transactionalIds, Consumer<List<Result<TransactionalIdDescription>>> callback) {
    lister.<String, Result<IdState>>collectValues(
        transactionalIds,
        this::readLiveState,
        states -> {
          List<Integer> idHashes =
              states.stream()
                  .filter(Result::isSuccess)
                  .map(state -> state.getValue().computeHash())
                  .toList();
          Consumer<TransactionListing> report =
              listing -> callback.accept(describeStates(states, listing));
          if (idHashes.isEmpty()) {
            report.accept(TransactionListing.getDefaultInstance());
          } else {
            lister.listTransactions(
                ListTransactionsRequest.newBuilder().addAllSelectedIdHashes(idHashes).build(),
                report);
          }
        });
  }

  private List<Result<TransactionalIdDescription>> describeStates(
      List<Result<IdState>> states, TransactionListing listing) {
    Map<String, List<OpenTransaction>> transactionsById =
        listing.getTransactionsList().stream()
            .collect(Collectors.groupingBy(OpenTransaction::getTransactionalId));
    return states.stream()
        .map(result ->
            result.<TransactionalIdDescription>flatMap(state -> {
              TransactionListing share =
                  TransactionListing.newBuilder()
                      .addAllTransactions(
                          transactionsById.getOrDefault(state.transactionalId(), List.of()))
                      .build();
              // The register has the begin of a version 1 transaction. Only ranges know of a
              // version 2 one.
              return listing.getProblemsCount() == 0
                      || state.record().hasBegunNumber()
                      || hasOpenTransaction(share)
                  ? Result.ofValue(describeState(state, share))
                  : Result.ofFailure(ErrorCode.SHARD_UNAVAILABLE, listing.getProblems(0));
            }))
        .toList();
  }

  private static boolean hasOpenTransaction(TransactionListing listing) {
    return listing.getTransactionsList().stream()
        .anyMatch(open -> open.getOutcome() == TransactionOutcome.TRANSACTION_OPEN);
  }

  /** The description includes the problems of its listing. */
  private void describeId(
      String transactionalId, Consumer<Result<TransactionalIdDescription>> callback) {
    readLiveState(
        transactionalId,
        Result.forwardFailure(
            callback,
            state ->
                lister.listTransactions(
                    ListTransactionsRequest.newBuilder()
                        .setTransactionalId(transactionalId)
                        .build(),
                    listing -> callback.accept(Result.ofValue(describeState(state, listing))))));
  }

  private void readLiveState(String transactionalId, Consumer<Result<IdState>> callback) {
    coordinator
        .getIds()
        .readState(
            transactionalId,
            result ->
                callback.accept(
                    result.flatMap(state ->
                        state.record().getIsExpired()
                            ? Result.ofFailure(
                                ErrorCode.UNKNOWN_TRANSACTIONAL_ID,
                                "transactional id "
                                    + Failures.quoteText(transactionalId)
                                    + " has expired")
                            : result)));
  }

  private TransactionalIdDescription describeState(IdState state, TransactionListing listing) {
    TransactionalIdRecord record = state.record();
    // A version 1 producer keeps its first epoch.
    var producer =
        TransactionalProducer.ofNumber(
            state.transactionalId(),
            record.hasBegunNumber() ? record.getOwnerNumber() : record.getCurrentNumber());
    String stateName;
    if (hasOpenTransaction(listing) || state.isCurrentBegun()) {
      stateName = "Ongoing";
    } else if (record.getCurrentNumber() == record.getOwnerNumber()) {
      stateName = "Empty";
    } else {
      stateName =
          state.hasOutcome(record.getCurrentNumber() - 1, /* commits= */ true)
              ? "CompleteCommit"
              : "CompleteAbort";
    }
    return TransactionalIdDescription.newBuilder()
        .setTransactionalId(state.transactionalId())
        .setState(stateName)
        .setProducerId(producer.producerId())
        .setProducerEpoch(producer.epoch())
        .setTimeoutMillis(record.getTimeoutMillis())
        .setWriteTimeMillis(record.getWriteTimeMillis())
        .setCoordinatorId(
            coordinator.getSelector().selectCoordinator(state.computeHash()).getBrokerId())
        .setOpenTransactions(listing)
        .build();
  }

  private void abortTransaction(AbortTransactionRequest request, Consumer<Result<Empty>> callback) {
    if (request.hasProducerId()) {
      lister.listTransactions(
          ListTransactionsRequest.getDefaultInstance(),
          listing -> abortUnknownOutcomes(request.getProducerId(), listing, callback));
    } else {
      coordinator
          .getIds()
          .changeState(
              request.getTransactionalId(),
              IdState::fenceProducer,
              result -> callback.accept(result.flatMap(_ -> Result.DONE)));
    }
  }

  /** Any other transaction has a register, which an abort in its ranges could contradict. */
  private void abortUnknownOutcomes(
      long producerId, TransactionListing listing, Consumer<Result<Empty>> callback) {
    List<RangeProducer> ranges =
        listing.getTransactionsList().stream()
            .filter(open -> open.getTransaction().getProducerId() == producerId)
            .filter(open -> open.getOutcome() == TransactionOutcome.TRANSACTION_UNKNOWN)
            .flatMap(open -> open.getRangesList().stream())
            .toList();
    if (ranges.isEmpty()) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.INVALID_TRANSACTION_STATE,
              "no broker that answered has a transaction of producerId=%d with an unknown outcome"
                  .formatted(producerId)));
      return;
    }
    // A range that misses its notice finds the stored abort by its next read.
    coordinator.abortUnknownOutcomes(
        producerId,
        Result.forwardFailure(
            callback,
            _ ->
                FanOut.<RangeProducer, Result<Empty>>collectValues(
                    ranges, this::sendAbort, _ -> callback.accept(Result.DONE))));
  }

  private void sendAbort(RangeProducer range, Consumer<Result<Empty>> callback) {
    Member leader = membership.findMember(range.getLeaderId());
    if (leader == null) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.UNREACHABLE, "leaderId=" + range.getLeaderId() + " is unknown"));
      return;
    }
    var request = ApplyOutcomesRequest.newBuilder();
    request
        .addOutcomesBuilder()
        .setOutcome(TransactionOutcome.TRANSACTION_ABORTED)
        .getParticipantBuilder()
        .setRange(range.getRange())
        .getTransactionBuilder()
        .setProducerId(range.getProducerId())
        .setNumber(range.getOpenTransaction().getNumber());
    rpc.call(
        Endpoint.ofRange(leader.info(), RangeId.fromKey(range.getRange())),
        ParticipantMethods.APPLY_OUTCOMES,
        request.build(),
        CoordinatorMethods.TIMEOUT_NANOS,
        callback);
  }
}
