package io.seglog.transactions;

import static java.util.stream.Collectors.toSet;

import io.seglog.membership.Member;
import io.seglog.membership.MemberViews;
import io.seglog.membership.Membership;
import io.seglog.protocol.ParticipantMethods;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.ListProducersRequest;
import io.seglog.protocol.message.ListProducersResponse;
import io.seglog.protocol.message.ListTransactionsRequest;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.OpenTransaction;
import io.seglog.protocol.message.ParticipantHints;
import io.seglog.protocol.message.RangeProducer;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionListing;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists open transactions. Only the leaders of their ranges know them, so it asks those. */
public final class TransactionLister {
  private static final int MAX_CONCURRENT_CALL_COUNT = 128;
  private static final int MAX_CONCURRENT_LISTING_COUNT = 4;

  /** Covers the call to a data loop, a scan and a read. */
  private static final long BROKER_TIMEOUT_NANOS = 3 * CoordinatorMethods.TIMEOUT_NANOS;

  private static final Comparator<OpenTransaction> TRANSACTION_ORDER =
      Comparator.comparing(OpenTransaction::getTransactionalId)
          .thenComparingLong(open -> open.getTransaction().getNumber())
          .thenComparingLong(open -> open.getTransaction().getProducerId());

  private final RpcNode rpc;
  private final Membership membership;
  private final TransactionCoordinator coordinator;
  private final ConcurrencyLimiter localListings;
  private final ConcurrencyLimiter clusterListings;

  TransactionLister(RpcNode rpc, Membership membership, TransactionCoordinator coordinator) {
    this.rpc = rpc;
    this.membership = membership;
    this.coordinator = coordinator;
    EventLoop eventLoop = rpc.getEnvironment().eventLoop();
    localListings = new ConcurrencyLimiter(eventLoop, MAX_CONCURRENT_LISTING_COUNT);
    clusterListings = new ConcurrencyLimiter(eventLoop, MAX_CONCURRENT_LISTING_COUNT);
    rpc.registerMethod(
        CoordinatorMethods.LIST_LOCAL_TRANSACTIONS,
        call ->
            listLocalTransactions(
                call.getRequest(),
                result ->
                    call.sendResult(
                        result.map(transactions ->
                            TransactionListing.newBuilder()
                                .addAllTransactions(transactions)
                                .build()))));
  }

  /**
   * Reports this broker's part of the undecided transactions, for a client that asks every broker.
   * Of a transaction's leaders, the one with the lowest id lists it.
   */
  public void listBrokerShare(Consumer<Result<List<OpenTransaction>>> callback) {
    listLocalTransactions(
        ListTransactionsRequest.getDefaultInstance(),
        Result.forwardFailure(
            callback,
            transactions -> {
              List<OpenTransaction> undecided =
                  transactions.stream()
                      .filter(open -> open.getOutcome() == TransactionOutcome.TRANSACTION_OPEN)
                      .toList();
              findTransactionsOfLowerLeaders(
                  undecided,
                  omittedKeys ->
                      callback.accept(
                          Result.ofValue(
                              undecided.stream()
                                  .filter(open -> !omittedKeys.contains(open.getTransaction()))
                                  .toList())));
            }));
  }

  /** Lists the transactions that are open in any range of the cluster. */
  void listTransactions(ListTransactionsRequest request, Consumer<TransactionListing> callback) {
    clusterListings.submitTask(
        done ->
            this.<Member, TransactionListing>collectValues(
                membership.getView(MemberViews.LIVE),
                (broker, brokerDone) -> listTransactionsOfBroker(broker, request, brokerDone),
                listings ->
                    done.accept(
                        TransactionListing.newBuilder()
                            .addAllTransactions(
                                mergeTransactions(
                                    listings.stream()
                                        .flatMap(
                                            listing -> listing.getTransactionsList().stream())))
                            .addAllProblems(
                                listings.stream()
                                    .flatMap(listing -> listing.getProblemsList().stream())
                                    .toList())
                            .build())),
        callback);
  }

  /** A hint outlives its range's leader and its topic, so the hinted leader must confirm it. */
  private void findTransactionsOfLowerLeaders(
      List<OpenTransaction> transactions, Consumer<Set<TransactionKey>> callback) {
    this.<OpenTransaction, Result<ParticipantHints>>collectValues(
        transactions,
        (open, done) -> coordinator.fetchHints(open.getTransaction(), done),
        hints ->
            this.<ParticipantHints.Hint, List<TransactionKey>>collectValues(
                hints.stream().flatMap(this::selectLowerLeaders).distinct().toList(),
                this::listOpenKeys,
                keys -> callback.accept(keys.stream().flatMap(List::stream).collect(toSet()))));
  }

  /** Returns one range of each hinted leader whose id is below this broker's. */
  private Stream<ParticipantHints.Hint> selectLowerLeaders(Result<ParticipantHints> hints) {
    var hintsByBrokerId = new TreeMap<Integer, ParticipantHints.Hint>();
    if (hints.isSuccess()) {
      hints
          .getValue()
          .getHintsList()
          .forEach(hint -> hintsByBrokerId.put(hint.getBrokerId(), hint));
    }
    return hintsByBrokerId.headMap(membership.getLocalMember().getBrokerId()).values().stream();
  }

  /** Reports the open transactions of the hinted range, or none if its broker does not lead it. */
  private void listOpenKeys(ParticipantHints.Hint hint, Consumer<List<TransactionKey>> callback) {
    Member leader = membership.findMember(hint.getBrokerId());
    if (leader == null || leader.liveness() != Liveness.ALIVE) {
      callback.accept(List.of());
      return;
    }
    rpc.call(
        Endpoint.ofRange(leader.info(), RangeId.fromKey(hint.getRange())),
        ParticipantMethods.LIST_PRODUCERS,
        ListProducersRequest.newBuilder().setRange(hint.getRange()).build(),
        CoordinatorMethods.TIMEOUT_NANOS,
        result ->
            callback.accept(
                result.isFailure()
                    ? List.of()
                    : result.getValue().getProducersList().stream()
                        .filter(RangeProducer::hasOpenTransaction)
                        .map(TransactionLister::createKey)
                        .toList()));
  }

  private void listTransactionsOfBroker(
      Member broker, ListTransactionsRequest request, Consumer<TransactionListing> callback) {
    rpc.call(
        Endpoint.ofControlLoop(broker.info()),
        CoordinatorMethods.LIST_LOCAL_TRANSACTIONS,
        request,
        BROKER_TIMEOUT_NANOS,
        result ->
            callback.accept(
                result.isSuccess()
                    ? result.getValue()
                    : TransactionListing.newBuilder()
                        .addProblems(
                            "the transactions of broker %d are missing: %s"
                                .formatted(broker.getBrokerId(), result.getFailure().getCode()))
                        .build()));
  }

  private void listLocalTransactions(
      ListTransactionsRequest request, Consumer<Result<List<OpenTransaction>>> callback) {
    BrokerInfo broker = membership.getLocalMember().info();
    ListProducersRequest.Builder selection = ListProducersRequest.newBuilder();
    if (!request.getTransactionalId().isEmpty()) {
      selection.setIdHash(TopicNames.hashName(request.getTransactionalId()));
    }
    localListings.submitTask(
        done ->
            FanOut.<Integer, ListProducersResponse>collectResults(
                IntStream.range(0, broker.getDataLoopCount()).boxed().toList(),
                (loopIndex, loopDone) ->
                    rpc.call(
                        Endpoint.ofDataLoop(broker, loopIndex),
                        ParticipantMethods.LIST_PRODUCERS,
                        selection.build(),
                        CoordinatorMethods.TIMEOUT_NANOS,
                        loopDone),
                Result.forwardFailure(
                    done,
                    responses ->
                        identifyTransactions(request.getTransactionalId(), responses, done))),
        callback);
  }

  private void identifyTransactions(
      String selectedId,
      List<ListProducersResponse> responses,
      Consumer<Result<List<OpenTransaction>>> callback) {
    List<OpenTransaction> transactions =
        mergeTransactions(
            responses.stream()
                .flatMap(response -> response.getProducersList().stream())
                .map(this::createTransaction));
    var limiter = new ConcurrencyLimiter(coordinator.getEventLoop(), MAX_CONCURRENT_CALL_COUNT);
    FanOut.<OpenTransaction, OpenTransaction>collectResults(
        transactions,
        (open, done) -> limiter.submitTask(slotDone -> addIssuer(open, slotDone), done),
        result ->
            callback.accept(
                result.map(identified ->
                    identified.stream()
                        .filter(open ->
                            selectedId.isEmpty() || open.getTransactionalId().equals(selectedId))
                        .toList())));
  }

  private OpenTransaction createTransaction(RangeProducer producer) {
    return OpenTransaction.newBuilder()
        .setTransaction(createKey(producer))
        .addRanges(producer.toBuilder().setLeaderId(membership.getLocalMember().getBrokerId()))
        .build();
  }

  private static TransactionKey createKey(RangeProducer producer) {
    return TransactionKey.newBuilder()
        .setProducerId(producer.getProducerId())
        .setNumber(producer.getOpenTransaction().getNumber())
        .build();
  }

  private void addIssuer(OpenTransaction open, Consumer<Result<OpenTransaction>> callback) {
    coordinator
        .getIds()
        .readIssuer(
            open.getTransaction().getProducerId(),
            issuer ->
                coordinator.reportOutcome(
                    open.getTransaction(),
                    issuer,
                    result ->
                        callback.accept(
                            result.map(outcome ->
                                open.toBuilder()
                                    .setTransactionalId(
                                        issuer.isSuccess()
                                            ? issuer.getValue().transactionalId()
                                            : "")
                                    .setOutcome(outcome)
                                    .build()))));
  }

  private static List<OpenTransaction> mergeTransactions(Stream<OpenTransaction> parts) {
    var buildersByKey = new LinkedHashMap<TransactionKey, OpenTransaction.Builder>();
    parts.forEach(part ->
        buildersByKey
            .computeIfAbsent(part.getTransaction(), _ -> OpenTransaction.newBuilder())
            .mergeFrom(part));
    return buildersByKey.values().stream()
        .map(OpenTransaction.Builder::build)
        .sorted(TRANSACTION_ORDER)
        .toList();
  }

  private <T, R> void collectValues(
      List<T> items, BiConsumer<T, Consumer<R>> step, Consumer<List<R>> callback) {
    var limiter = new ConcurrencyLimiter(coordinator.getEventLoop(), MAX_CONCURRENT_CALL_COUNT);
    FanOut.<T, R>collectValues(
        items,
        (item, done) -> limiter.<R>submitTask(slotDone -> step.accept(item, slotDone), done),
        callback);
  }
}
