package io.seglog.metadata.admin;

import io.seglog.membership.Member;
import io.seglog.membership.MemberViews;
import io.seglog.membership.Membership;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.Searches;
import io.seglog.protocol.message.SelectRunLeadersRequest;
import io.seglog.protocol.message.SelectRunLeadersResponse;
import io.seglog.runtime.Clock;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;

/**
 * Gives each {@link TopicRun} the brokers that have received the fewest ranges recently, and those
 * in turn. Independent random choices would give some brokers several runs and others none. The
 * state is only a hint, and any broker can answer.
 */
final class RunSequencer {
  static final RpcMethod<SelectRunLeadersRequest, SelectRunLeadersResponse> METHOD =
      new RpcMethod<>(
          MessageType.SELECT_RUN_LEADERS,
          SelectRunLeadersRequest.parser(),
          SelectRunLeadersResponse.parser());

  /** A run that has reported no size counts against its leaders only for this long. */
  private static final long UNREPORTED_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** After this long without a report, balancing has redistributed a run. */
  private static final long REPORTED_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(2);

  private static final int MAX_RUN_COUNT = 2048;

  private static final int RANGES_PER_WEIGHT = 600;

  /** The weight of a broker's usual share, up to which a nearby broker is preferred. */
  private static final int FULL_WEIGHT = 2;

  /** {@code weight} applies to each leader. */
  private record Run(List<Integer> leaderIds, int weight, long expiryNanos) {}

  private final Membership membership;
  private final Clock clock;
  private final SequencedMap<Long, Run> runsById = new LinkedHashMap<>();
  private final Map<Integer, Long> lastRunIndexesByBroker = new HashMap<>();
  private long runIndex;

  RunSequencer(Membership membership, Clock clock) {
    this.membership = membership;
    this.clock = clock;
  }

  SelectRunLeadersResponse handleRequest(SelectRunLeadersRequest request) {
    long nowNanos = clock.getNanoTime();
    Run run = runsById.get(request.getRunId());
    if (request.getRangeCount() == 0) {
      List<Integer> leaderIds = selectLeaders(request.getDatacenter());
      // A wide run is expected to fill its leaders, and a narrow one to share them.
      int weight = leaderIds.size() > TopicRun.MIN_LEADER_COUNT ? FULL_WEIGHT : 1;
      run = new Run(leaderIds, weight, nowNanos + UNREPORTED_LIFETIME_NANOS);
    } else if (run == null || run.leaderIds().isEmpty()) {
      return SelectRunLeadersResponse.getDefaultInstance();
    } else {
      int weight = request.getRangeCount() / run.leaderIds().size() / RANGES_PER_WEIGHT;
      run =
          new Run(
              run.leaderIds(), Math.max(run.weight(), weight), nowNanos + REPORTED_LIFETIME_NANOS);
    }
    runsById.putLast(request.getRunId(), run);
    if (runsById.size() > MAX_RUN_COUNT) {
      runsById.pollFirstEntry();
    }
    return SelectRunLeadersResponse.newBuilder().addAllLeaderIds(run.leaderIds()).build();
  }

  private List<Integer> selectLeaders(String datacenter) {
    var weightsByBroker = new HashMap<Integer, Integer>();
    for (Run run : runsById.values()) {
      if (run.expiryNanos() - clock.getNanoTime() > 0) {
        run.leaderIds().forEach(id -> weightsByBroker.merge(id, run.weight(), Integer::sum));
      }
    }
    ToIntFunction<Member> getWeight =
        member -> weightsByBroker.getOrDefault(member.getBrokerId(), 0);
    List<Member> candidates = membership.getView(MemberViews.ACCEPTING_LOAD);
    List<Integer> leaderIds =
        Searches.findSmallest(
                candidates,
                TopicRun.computeLeaderCount(candidates.size()),
                Comparator.<Member>comparingInt(
                        member -> getWeight.applyAsInt(member) / FULL_WEIGHT)
                    .thenComparing(member -> !member.info().getDatacenter().equals(datacenter))
                    .thenComparingInt(getWeight)
                    .thenComparingLong(
                        member -> lastRunIndexesByBroker.getOrDefault(member.getBrokerId(), 0L))
                    .thenComparingLong(member -> Hashes.mixBits(member.getBrokerId())))
            .stream()
            .map(Member::getBrokerId)
            .toList();
    runIndex++;
    leaderIds.forEach(id -> lastRunIndexesByBroker.put(id, runIndex));
    return leaderIds;
  }
}
