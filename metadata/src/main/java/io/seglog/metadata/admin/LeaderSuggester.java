package io.seglog.metadata.admin;

import io.seglog.membership.Member;
import io.seglog.membership.MemberViews;
import io.seglog.membership.Membership;
import io.seglog.metadata.operation.ConfigEntries;
import io.seglog.metadata.operation.OperationValidator;
import io.seglog.metadata.operation.TopicConfigs;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.Result;
import io.seglog.protocol.Searches;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.CreateTopic;
import io.seglog.protocol.message.SelectRunLeadersRequest;
import io.seglog.protocol.message.SelectRunLeadersResponse;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Suggests leaders for the topics that one connection creates. Topics that are created together are
 * usually used together, so each {@link TopicRun} starts on a few brokers. Scattered over a large
 * cluster, their first traffic could saturate the network before placement has learned who writes
 * them.
 */
public final class LeaderSuggester {
  /** A topic with more ranges probably needs more brokers than a run has. */
  private static final int MAX_TOPIC_RANGE_COUNT = 16;

  /** In a smaller cluster, one run may need all brokers. */
  private static final int MIN_BROKER_COUNT = 13;

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Request(CreateTopic creation, Consumer<CreateTopic> callback) {}

  private final RpcNode rpc;
  private final Membership membership;
  private final RandomGenerator random;
  private final String datacenter;
  private final Queue<Request> requests = new ArrayDeque<>();
  private @Nullable TopicRun run;

  LeaderSuggester(RpcNode rpc, Membership membership, String datacenter) {
    this.rpc = rpc;
    this.membership = membership;
    this.datacenter = datacenter;
    random = rpc.getEnvironment().random();
  }

  /** Passes {@code creation} to {@code callback}, possibly inline and without a suggestion. */
  public void suggestLeaders(CreateTopic creation, Consumer<CreateTopic> callback) {
    CreateTopic plainCreation = creation.toBuilder().clearSuggestedLeaderIds().build();
    int rangeCount = creation.getRangeCount();
    String group = findPlacementGroup(creation.getConfigOverridesList());
    if (!group.isEmpty() && rangeCount <= OperationValidator.MAX_RANGE_COUNT) {
      callback.accept(selectRunByHash(group.hashCode()).addTopic(plainCreation));
    } else if (rangeCount < 1 || rangeCount > MAX_TOPIC_RANGE_COUNT || !usesRuns()) {
      callback.accept(plainCreation);
    } else {
      requests.add(new Request(plainCreation, callback));
      if (requests.size() == 1) {
        answerRequests();
      }
    }
  }

  /** In a small cluster, only a client that has a data center of its own to prefer gets runs. */
  private boolean usesRuns() {
    if (membership.getMemberCount() >= MIN_BROKER_COUNT) {
      return true;
    }
    List<Member> members = membership.listMembers();
    long nearbyCount =
        members.stream().filter(member -> member.info().getDatacenter().equals(datacenter)).count();
    return nearbyCount >= TopicRun.MIN_LEADER_COUNT && 3 * nearbyCount <= members.size();
  }

  /** Returns an empty name also for an invalid configuration, which the shard refuses. */
  private static String findPlacementGroup(List<ConfigEntry> overrides) {
    return ConfigEntries.validateEntries(overrides) != null
        ? ""
        : TopicConfigs.resolveConfig(
                ConfigEntries.mergeEntries(List.of(), ConfigEntries.normalizeEntries(overrides)))
            .getPlacementGroup();
  }

  private void answerRequests() {
    while (!requests.isEmpty() && run != null && run.acceptsTopic(requests.element().creation())) {
      Request request = requests.remove();
      CreateTopic creation = run.addTopic(request.creation());
      if (run.startReport()) {
        callSequencer(run.getId(), run.getRangeCount(), _ -> {});
      }
      request.callback().accept(creation);
    }
    if (!requests.isEmpty()) {
      long runId = random.nextLong();
      callSequencer(
          runId,
          /* rangeCount= */ 0,
          result -> {
            run =
                result.isSuccess() && result.getValue().getLeaderIdsCount() > 0
                    ? new TopicRun(runId, result.getValue().getLeaderIdsList(), random)
                    : selectRunByHash(runId);
            answerRequests();
          });
    }
  }

  private void callSequencer(
      long runId, int rangeCount, Consumer<Result<SelectRunLeadersResponse>> callback) {
    Member sequencer =
        Collections.max(
            listCandidates(),
            Comparator.comparingLong(member -> Hashes.mixBits(member.getBrokerId())));
    rpc.call(
        Endpoint.ofControlLoop(sequencer.info()),
        RunSequencer.METHOD,
        SelectRunLeadersRequest.newBuilder()
            .setDatacenter(datacenter)
            .setRunId(runId)
            .setRangeCount(rangeCount)
            .build(),
        TIMEOUT_NANOS,
        callback);
  }

  /** Rendezvous hashing gives {@code runId} the same leaders on every broker. */
  private TopicRun selectRunByHash(long runId) {
    List<Member> candidates = listCandidates();
    return new TopicRun(
        runId,
        Searches.findSmallest(
                candidates,
                TopicRun.computeLeaderCount(candidates.size()),
                Comparator.comparingLong(member ->
                    Hashes.computeRendezvousScore(Hashes.mixBits(runId), member.getBrokerId())))
            .stream()
            .map(Member::getBrokerId)
            .toList(),
        random);
  }

  private List<Member> listCandidates() {
    List<Member> usable = membership.getView(MemberViews.ACCEPTING_LOAD);
    return usable.isEmpty() ? membership.listMembers() : usable;
  }
}
