package io.seglog.metadata.leader;

import static java.util.Objects.requireNonNull;

import io.seglog.membership.Member;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.RangeChangeNotice;
import io.seglog.runtime.rpc.Endpoint;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tells the leader of a range that the shard has changed it, and repeats that until it answers. A
 * leader therefore polls its ranges only after the shard's term has changed.
 */
final class RangeChangeNotifier {
  /** {@code retentionStartOffset} is 0 for a change other than retention. */
  private record RangeChange(int leaderId, RangeId rangeId, long retentionStartOffset) {}

  private final ShardContext context;
  private final ReplicaBatcher<RangeChange> notices;
  private final Map<Integer, Set<RangeId>> unsentRangesByLeader = new TreeMap<>();

  RangeChangeNotifier(ShardContext context) {
    this.context = context;
    notices = new ReplicaBatcher<>(context, this::sendNotice);
  }

  void reportChange(int leaderId, RangeId rangeId, long retentionStartOffset) {
    var change = new RangeChange(leaderId, rangeId, retentionStartOffset);
    if (!notices.addItem(leaderId, rangeId, change)) {
      keepForRetry(change);
    }
  }

  void retryNotices() {
    for (int leaderId : List.copyOf(unsentRangesByLeader.keySet())) {
      Member leader = context.membership().findMember(leaderId);
      if (leader != null && context.membership().isLost(leader.identity())) {
        unsentRangesByLeader.remove(leaderId);
      } else if (leader != null && leader.liveness() == Liveness.ALIVE) {
        requireNonNull(unsentRangesByLeader.remove(leaderId))
            .forEach(rangeId -> reportChange(leaderId, rangeId, 0));
      }
    }
  }

  private void sendNotice(Endpoint endpoint, List<RangeChange> changes) {
    var notice = RangeChangeNotice.newBuilder();
    for (RangeChange change : changes) {
      notice
          .addRanges(change.rangeId().toKey())
          .addRetentionStartOffsets(change.retentionStartOffset());
    }
    context.callReplica(
        endpoint,
        ReplicaMethods.RANGE_CHANGE,
        notice.build(),
        result -> {
          if (result.isFailure()) {
            changes.forEach(this::keepForRetry);
          }
        });
  }

  private void keepForRetry(RangeChange change) {
    unsentRangesByLeader
        .computeIfAbsent(change.leaderId(), _ -> new LinkedHashSet<>())
        .add(change.rangeId());
  }
}
