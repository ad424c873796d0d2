package io.seglog.transactions;

import io.seglog.membership.BrokerRelay;
import io.seglog.membership.Member;
import io.seglog.membership.MemberViews;
import io.seglog.membership.Membership;
import io.seglog.protocol.ParticipantMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ListEvidenceRequest;
import io.seglog.protocol.message.ListEvidenceResponse;
import io.seglog.protocol.message.NumberEvidence;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Asks all ranges what they remember of an id. The ids that wait share one search. */
final class EvidenceSearch {
  private static final int MAX_CONCURRENT_BROKER_COUNT = 128;

  /** Bounds the responses, and the requests that wait during an outage. */
  private static final int MAX_WAITING_COUNT = 4096;

  private record Request(int idHash, Consumer<Result<List<NumberEvidence>>> callback) {}

  private final BrokerRelay relay;
  private final Membership membership;
  private final ShardSurvey shardSurvey;
  private final ConcurrencyLimiter brokerCalls;
  private final CoalescedTask startTask;
  private List<Request> waitingRequests = new ArrayList<>();
  private boolean isSearching;

  EvidenceSearch(RpcNode rpc, Membership membership, ShardSurvey shardSurvey) {
    relay = new BrokerRelay(rpc, membership);
    this.membership = membership;
    this.shardSurvey = shardSurvey;
    brokerCalls =
        new ConcurrencyLimiter(rpc.getEnvironment().eventLoop(), MAX_CONCURRENT_BROKER_COUNT);
    startTask = new CoalescedTask(rpc.getEnvironment().eventLoop(), this::startSearch);
  }

  /** Fails retryably unless the evidence is complete. It may include that of colliding ids. */
  void findEvidence(int idHash, Consumer<Result<List<NumberEvidence>>> callback) {
    if (waitingRequests.size() == MAX_WAITING_COUNT) {
      callback.accept(createFailure(MAX_WAITING_COUNT + " other requests wait for that"));
      return;
    }
    waitingRequests.add(new Request(idHash, callback));
    startTask.requestRun();
  }

  private void startSearch() {
    if (isSearching || waitingRequests.isEmpty()) {
      return;
    }
    isSearching = true;
    List<Request> requests = waitingRequests;
    waitingRequests = new ArrayList<>();
    List<Integer> idHashes = requests.stream().map(Request::idHash).distinct().toList();
    var request = ListEvidenceRequest.newBuilder().addAllIdHashes(idHashes).build();
    FanOut.<Member, List<ListEvidenceResponse>>collectValues(
        membership.getView(MemberViews.LIVE),
        (broker, done) ->
            brokerCalls.submitTask(slotDone -> askBroker(broker, request, slotDone), done),
        responsesOfBrokers -> {
          List<ListEvidenceResponse> responses =
              responsesOfBrokers.stream().flatMap(List::stream).toList();
          shardSurvey.askShards(
              idHashes,
              responses.stream()
                  .map(ListEvidenceResponse::getIncarnation)
                  .collect(Collectors.toSet()),
              report -> completeSearch(requests, responses, report));
        });
  }

  /** Reports the responses of all data loops of one process, or none. */
  private void askBroker(
      Member broker, ListEvidenceRequest request, Consumer<List<ListEvidenceResponse>> callback) {
    FanOut.<Integer, ListEvidenceResponse>collectResults(
        IntStream.range(0, broker.info().getDataLoopCount()).boxed().toList(),
        (loopIndex, done) ->
            relay.queryBroker(
                Endpoint.ofDataLoop(broker.info(), loopIndex),
                ParticipantMethods.LIST_EVIDENCE,
                request,
                CoordinatorMethods.TIMEOUT_NANOS,
                done),
        result ->
            callback.accept(
                result.isSuccess()
                        && result.getValue().stream()
                            .allMatch(
                                loop -> loop.getIncarnation() == broker.identity().getIncarnation())
                    ? result.getValue()
                    : List.of()));
  }

  private void completeSearch(
      List<Request> requests, List<ListEvidenceResponse> responses, ShardSurvey.Report report) {
    isSearching = false;
    startTask.requestRun();
    Map<Integer, List<NumberEvidence>> evidenceByHash =
        Stream.concat(
                responses.stream().flatMap(response -> response.getEvidenceList().stream()),
                report.listings().stream().flatMap(listing -> listing.getEvidenceList().stream()))
            .collect(Collectors.groupingBy(NumberEvidence::getIdHash));
    for (Request request : requests) {
      request
          .callback()
          .accept(
              report.problems().isEmpty()
                  ? Result.ofValue(evidenceByHash.getOrDefault(request.idHash(), List.of()))
                  : createFailure(report.problems().iterator().next()));
    }
  }

  private static Result<List<NumberEvidence>> createFailure(String cause) {
    return Result.ofFailure(
        ErrorCode.SHARD_UNAVAILABLE,
        "two shards of the transactional id were recovered, so it must be compared with all ranges,"
            + " but "
            + cause);
  }
}
