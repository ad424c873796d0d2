package io.seglog.metadata.admin;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.SelectRunLeadersRequest;
import io.seglog.protocol.message.SelectRunLeadersResponse;
import io.seglog.runtime.Clock;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Gives runs of new topics to the brokers in turn. Independent random choices would give some
 * brokers several runs and others none. The state is only a hint, and any broker can answer.
 */
final class RunSequencer {
  static final RpcMethod<SelectRunLeadersRequest, SelectRunLeadersResponse> METHOD =
      new RpcMethod<>(
          MessageType.SELECT_RUN_LEADERS,
          SelectRunLeadersRequest.parser(),
          SelectRunLeadersResponse.parser());

  /** After this long without a request, balancing has redistributed the earlier runs. */
  private static final long BURST_GAP_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final Membership membership;
  private final Clock clock;
  private final Map<Integer, Integer> burstRunCountsById = new HashMap<>();
  private final Map<Integer, Long> lastRunIndexesById = new HashMap<>();
  private long runIndex;
  private long lastRequestNanos;

  RunSequencer(Membership membership, Clock clock) {
    this.membership = membership;
    this.clock = clock;
  }

  SelectRunLeadersResponse selectLeader(SelectRunLeadersRequest request) {
    if (clock.getNanoTime() - lastRequestNanos > BURST_GAP_NANOS) {
      burstRunCountsById.clear();
    }
    lastRequestNanos = clock.getNanoTime();
    int leaderId =
        membership.listMembers().stream()
            .filter(Member::acceptsSegments)
            .min(
                Comparator.<Member>comparingInt(
                        member -> burstRunCountsById.getOrDefault(member.getBrokerId(), 0))
                    .thenComparing(
                        member -> !member.info().getDatacenter().equals(request.getDatacenter()))
                    .thenComparingLong(
                        member -> lastRunIndexesById.getOrDefault(member.getBrokerId(), 0L))
                    .thenComparingLong(member -> Hashes.mixBits(member.getBrokerId())))
            .orElse(membership.getLocalMember())
            .getBrokerId();
    burstRunCountsById.merge(leaderId, 1, Integer::sum);
    lastRunIndexesById.put(leaderId, ++runIndex);
    return SelectRunLeadersResponse.newBuilder().setMainLeaderId(leaderId).build();
  }
}
