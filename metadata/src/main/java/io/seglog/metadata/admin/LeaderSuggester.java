package io.seglog.metadata.admin;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.message.CreateTopic;
import io.seglog.protocol.message.SelectRunLeadersRequest;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Suggests leaders for the topics that one connection creates. Topics that are created together are
 * usually used together, so each run of them starts on four brokers. Scattered over a large
 * cluster, their first traffic could saturate the network before placement has learned who writes
 * them.
 */
public final class LeaderSuggester {
  /** About the ranges that one broker leads. */
  private static final int RUN_RANGE_COUNT = 1200;

  /** A topic with more ranges probably needs more brokers than a run has. */
  private static final int MAX_TOPIC_RANGE_COUNT = 16;

  /**
   * A smaller cluster has dense enough links without runs, and one run may need all its brokers.
   */
  private static final int MIN_BROKER_COUNT = 13;

  /** Each range's distance from the main leader. The run gathers on the one with most ranges. */
  private static final List<Integer> LEADER_DISTANCES = List.of(0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3);

  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private record Request(CreateTopic creation, Consumer<CreateTopic> callback) {}

  private final RpcNode rpc;
  private final Membership membership;
  private final RandomGenerator random;
  private final String datacenter;
  private final Queue<Request> requests = new ArrayDeque<>();
  private final List<Integer> remainingLeaderIds = new ArrayList<>();
  private List<Integer> runLeaderIds = List.of();
  private int remainingRangeCount;
  private boolean sequencerFailed;

  LeaderSuggester(RpcNode rpc, Membership membership, String datacenter) {
    this.rpc = rpc;
    this.membership = membership;
    this.datacenter = datacenter;
    random = rpc.getEnvironment().random();
  }

  /** Passes {@code creation} to {@code callback}, possibly inline and without a suggestion. */
  public void suggestLeaders(CreateTopic creation, Consumer<CreateTopic> callback) {
    CreateTopic plainCreation = creation.toBuilder().clearSuggestedLeaderIds().build();
    if (creation.getRangeCount() < 1
        || creation.getRangeCount() > MAX_TOPIC_RANGE_COUNT
        || membership.listMembers().size() < MIN_BROKER_COUNT) {
      callback.accept(plainCreation);
      return;
    }
    requests.add(new Request(plainCreation, callback));
    if (requests.size() == 1) {
      answerRequests();
    }
  }

  private void answerRequests() {
    while (!requests.isEmpty() && remainingRangeCount > 0) {
      Request request = requests.remove();
      CreateTopic.Builder creation = request.creation().toBuilder();
      for (int index = 0; index < creation.getRangeCount(); index++) {
        if (remainingLeaderIds.isEmpty()) {
          remainingLeaderIds.addAll(runLeaderIds);
          Collections.shuffle(remainingLeaderIds, random);
        }
        creation.addSuggestedLeaderIds(remainingLeaderIds.removeLast());
      }
      remainingRangeCount -= creation.getRangeCount();
      request.callback().accept(creation.build());
    }
    if (!requests.isEmpty()) {
      requestRun();
    }
  }

  private void requestRun() {
    List<Member> usable =
        membership.listMembers().stream().filter(Member::acceptsSegments).toList();
    List<Member> brokers = usable.isEmpty() ? membership.listMembers() : usable;
    int randomId = brokers.get(random.nextInt(brokers.size())).getBrokerId();
    if (sequencerFailed) {
      rpc.getEnvironment().eventLoop().execute(() -> startRun(brokers, randomId));
      return;
    }
    Member sequencer =
        Collections.max(
            brokers,
            Comparator.comparing(Member::isUpgraded)
                .thenComparingLong(member -> Hashes.mixBits(member.getBrokerId())));
    rpc.call(
        Endpoint.ofControlLoop(sequencer.info()),
        RunSequencer.METHOD,
        SelectRunLeadersRequest.newBuilder().setDatacenter(datacenter).build(),
        TIMEOUT_NANOS,
        result -> {
          sequencerFailed = result.isFailure();
          startRun(brokers, sequencerFailed ? randomId : result.getValue().getMainLeaderId());
        });
  }

  /** {@code brokers} are in id order. */
  private void startRun(List<Member> brokers, int mainLeaderId) {
    int mainIndex =
        (int) brokers.stream().filter(member -> member.getBrokerId() < mainLeaderId).count();
    runLeaderIds =
        LEADER_DISTANCES.stream()
            .map(distance -> brokers.get((mainIndex + distance) % brokers.size()).getBrokerId())
            .toList();
    remainingLeaderIds.clear();
    remainingRangeCount = RUN_RANGE_COUNT;
    answerRequests();
  }
}
