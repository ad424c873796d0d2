package io.seglog.transactions;

import static java.util.stream.Collectors.toSet;

import io.seglog.membership.BrokerRelay;
import io.seglog.membership.Member;
import io.seglog.membership.MemberViews;
import io.seglog.membership.Membership;
import io.seglog.protocol.ParticipantMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.ListProducersRequest;
import io.seglog.protocol.message.ListProducersResponse;
import io.seglog.protocol.message.ListTransactionsRequest;
import io.seglog.protocol.message.OpenTransaction;
import io.seglog.protocol.message.RangeKey;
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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lists open transactions. It asks every broker, and then {@linkplain ShardSurvey every shard}. A
 * leader lists a transaction until it ends, also after it has lost the range.
 */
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
  private final BrokerRelay relay;
  private final Membership membership;
  private final TransactionCoordinator coordinator;
  private final ConcurrencyLimiter localListings;
  private final ConcurrencyLimiter clusterListings;

  TransactionLister(
      RpcNode rpc, Membership membership, BrokerRelay relay, TransactionCoordinator coordinator) {
    this.relay = relay;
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
                                .setBroker(membership.getLocalMember().identity())
                                .build()))));
  }

  /**
   * Lists each transaction that has an acknowledged batch before this call and is open until {@code
   * callback}, unless the listing has problems.
   */
  public void listTransactions(
      ListTransactionsRequest request, Consumer<TransactionListing> callback) {
    clusterListings.submitTask(
        done ->
            this.<Member, Result<TransactionListing>>collectValues(
                membership.getView(MemberViews.LIVE),
                (broker, brokerDone) ->
                    relay.queryBroker(
                        Endpoint.ofControlLoop(broker.info()),
                        CoordinatorMethods.LIST_LOCAL_TRANSACTIONS,
                        request,
                        BROKER_TIMEOUT_NANOS,
                        brokerDone),
                results ->
                    addShardListings(
                        request,
                        results.stream().filter(Result::isSuccess).map(Result::getValue).toList(),
                        done)),
        callback);
  }

  private void addShardListings(
      ListTransactionsRequest request,
      List<TransactionListing> brokerListings,
      Consumer<TransactionListing> callback) {
    var idHashes = new HashSet<>(listSelectedHashes(request));
    coordinator
        .getShardSurvey()
        .askShards(
            /* searchedIdHashes= */ List.of(),
            brokerListings.stream()
                .map(listing -> listing.getBroker().getIncarnation())
                .collect(toSet()),
            report ->
                identifyTransactions(
                    request.getTransactionalId(),
                    report.listings().stream()
                        .flatMap(listing -> listing.getProducersList().stream())
                        .filter(entry ->
                            idHashes.isEmpty()
                                || idHashes.contains(
                                    TransactionNumbers.getHash(entry.getProducerId()))),
                    sealed ->
                        callback.accept(mergeListings(brokerListings, sealed, report.problems()))));
  }

  private static TransactionListing mergeListings(
      List<TransactionListing> brokerListings,
      Result<List<OpenTransaction>> sealed,
      Set<String> problems) {
    var merged = TransactionListing.newBuilder().addAllProblems(problems);
    if (sealed.isFailure()) {
      merged.addProblems(
          "the transactions of sealed segments are missing: " + sealed.getFailure().getCode());
    }
    Stream<OpenTransaction> parts =
        Stream.concat(
            brokerListings.stream().flatMap(listing -> listing.getTransactionsList().stream()),
            sealed.isSuccess() ? sealed.getValue().stream() : Stream.empty());
    mergeTransactions(parts).stream()
        .map(TransactionLister::removeOutdatedRanges)
        .filter(open -> open.getRangesCount() > 0)
        .forEach(merged::addTransactions);
    return merged.build();
  }

  /** An empty list selects all ids. */
  private static List<Integer> listSelectedHashes(ListTransactionsRequest request) {
    return request.getTransactionalId().isEmpty()
        ? request.getSelectedIdHashesList()
        : List.of(TopicNames.hashName(request.getTransactionalId()));
  }

  /** Keeps one entry per range. No range has the marker of a transaction that is open. */
  private static OpenTransaction removeOutdatedRanges(OpenTransaction open) {
    var entriesByRange = new LinkedHashMap<RangeKey, RangeProducer>();
    for (RangeProducer entry : open.getRangesList()) {
      if (!entry.getMayBeOutdated() || open.getOutcome() == TransactionOutcome.TRANSACTION_OPEN) {
        entriesByRange.merge(
            entry.getRange(), entry, (first, second) -> first.getMayBeOutdated() ? second : first);
      }
    }
    return open.toBuilder().clearRanges().addAllRanges(entriesByRange.values()).build();
  }

  private void listLocalTransactions(
      ListTransactionsRequest request, Consumer<Result<List<OpenTransaction>>> callback) {
    BrokerInfo broker = membership.getLocalMember().info();
    ListProducersRequest selection =
        ListProducersRequest.newBuilder()
            .addAllSelectedIdHashes(listSelectedHashes(request))
            .build();
    localListings.submitTask(
        done ->
            FanOut.<Integer, ListProducersResponse>collectResults(
                IntStream.range(0, broker.getDataLoopCount()).boxed().toList(),
                (loopIndex, loopDone) ->
                    rpc.call(
                        Endpoint.ofDataLoop(broker, loopIndex),
                        ParticipantMethods.LIST_PRODUCERS,
                        selection,
                        CoordinatorMethods.TIMEOUT_NANOS,
                        loopDone),
                Result.forwardFailure(
                    done,
                    responses ->
                        identifyTransactions(
                            request.getTransactionalId(),
                            responses.stream()
                                .flatMap(response -> response.getProducersList().stream())
                                .map(entry ->
                                    entry.toBuilder().setLeaderId(broker.getBrokerId()).build()),
                            done))),
        callback);
  }

  private void identifyTransactions(
      String selectedId,
      Stream<RangeProducer> entries,
      Consumer<Result<List<OpenTransaction>>> callback) {
    List<OpenTransaction> transactions =
        mergeTransactions(entries.map(TransactionLister::createTransaction));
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

  private static OpenTransaction createTransaction(RangeProducer producer) {
    return OpenTransaction.newBuilder()
        .setTransaction(createKey(producer))
        .addRanges(producer)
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

  <T, R> void collectValues(
      List<T> items, BiConsumer<T, Consumer<R>> step, Consumer<List<R>> callback) {
    var limiter = new ConcurrencyLimiter(coordinator.getEventLoop(), MAX_CONCURRENT_CALL_COUNT);
    FanOut.<T, R>collectValues(
        items,
        (item, done) -> limiter.<R>submitTask(slotDone -> step.accept(item, slotDone), done),
        callback);
  }
}
