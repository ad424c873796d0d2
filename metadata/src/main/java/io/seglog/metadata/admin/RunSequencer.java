package io.seglog.metadata.admin;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.SelectRunLeadersRequest;
import io.seglog.protocol.message.SelectRunLeadersResponse;
import io.seglog.runtime.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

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

  /** Brokers whose ranges differ by less than this rank equally. */
  private static final int RANGES_PER_WEIGHT = 300;

  /** The first of {@code leaderIds} is the main leader. */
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
      run =
          new Run(selectLeaders(request.getDatacenter()), 1, nowNanos + UNREPORTED_LIFETIME_NANOS);
    } else if (run == null || run.leaderIds().isEmpty()) {
      return SelectRunLeadersResponse.getDefaultInstance();
    } else {
      int weight = request.getRangeCount() / run.leaderIds().size() / RANGES_PER_WEIGHT;
      run = new Run(run.leaderIds(), Math.max(1, weight), nowNanos + REPORTED_LIFETIME_NANOS);
    }
    runsById.putLast(request.getRunId(), run);
    if (runsById.size() > MAX_RUN_COUNT) {
      runsById.pollFirstEntry();
    }
    return SelectRunLeadersResponse.newBuilder().addAllLeaderIds(run.leaderIds()).build();
  }

  /**
   * Narrow runs that share leaders get different main leaders, on which they can gather. Their
   * other leaders are in the main leader's data center.
   */
  private List<Integer> selectLeaders(String datacenter) {
    var weightsByBroker = new HashMap<Integer, Integer>();
    var mainWeightsByBroker = new HashMap<Integer, Integer>();
    for (Run run : runsById.values()) {
      if (run.expiryNanos() - clock.getNanoTime() > 0 && !run.leaderIds().isEmpty()) {
        run.leaderIds().forEach(id -> weightsByBroker.merge(id, run.weight(), Integer::sum));
        mainWeightsByBroker.merge(run.leaderIds().getFirst(), run.weight(), Integer::sum);
      }
    }
    List<Member> candidates =
        new ArrayList<>(membership.listMembers().stream().filter(Member::acceptsSegments).toList());
    candidates.sort(
        compareByValue(weightsByBroker, 0)
            .thenComparing(compareByDistance(datacenter))
            .thenComparing(compareByValue(lastRunIndexesByBroker, 0L))
            .thenComparingLong(member -> Hashes.mixBits(member.getBrokerId())));
    int leaderCount = TopicRun.computeLeaderCount(candidates.size());
    if (leaderCount <= TopicRun.NARROW_LEADER_COUNT && !candidates.isEmpty()) {
      Member main =
          Collections.min(
              candidates,
              compareByValue(mainWeightsByBroker, 0).thenComparing(compareByDistance(datacenter)));
      candidates.remove(main);
      candidates.sort(compareByDistance(main.info().getDatacenter()));
      candidates.addFirst(main);
    }
    List<Integer> leaderIds =
        candidates.stream().limit(leaderCount).map(Member::getBrokerId).toList();
    runIndex++;
    leaderIds.forEach(id -> lastRunIndexesByBroker.put(id, runIndex));
    return leaderIds;
  }

  private static Comparator<Member> compareByDistance(String datacenter) {
    return Comparator.comparing(member -> !member.info().getDatacenter().equals(datacenter));
  }

  private static <T extends Comparable<T>> Comparator<Member> compareByValue(
      Map<Integer, T> valuesByBroker, T defaultValue) {
    return Comparator.comparing(
        member -> valuesByBroker.getOrDefault(member.getBrokerId(), defaultValue));
  }
}
