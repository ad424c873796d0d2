package io.seglog.metadata.routing;

import io.seglog.membership.Member;
import io.seglog.membership.MemberView;
import io.seglog.membership.Membership;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the broker through which the local relay group reaches a shard. A group is one rack,
 * several small racks of a data center, or a part of a large rack, so the loss of a rack takes no
 * relay from most other brokers. Brokers whose member tables disagree only open more connections.
 */
final class RelaySelector {
  static final int NO_BROKER_ID = -1;

  /** A broker that has joined or refuted a suspicion within this time is probably cold or slow. */
  private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final int MIN_GROUP_SIZE = 16;
  private static final int MAX_GROUP_SIZE = 64;

  /** Limits the cost of regrouping, which is linear in the cluster size. */
  private static final long REGROUP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final MemberView<List<Integer>> LOCAL_GROUP =
      new MemberView<>(
          MemberView.Scope.TOPOLOGY,
          table ->
              computeGroup(
                  table.getLocalMember().info(),
                  table.listMembers().stream().map(Member::info).toList()));

  private final Membership membership;
  private final Clock clock;
  private final int minBrokerCount;
  private List<Integer> groupIds = List.of();
  private boolean membersChanged = true;
  private long nextRegroupNanos;

  RelaySelector(Environment environment, Membership membership, int minBrokerCount) {
    this.membership = membership;
    this.minBrokerCount = minBrokerCount;
    clock = environment.clock();
    nextRegroupNanos = clock.getNanoTime();
    membership.addListener(environment.eventLoop(), _ -> membersChanged = true);
  }

  /** Returns the ids of the group of {@code local}. Dead members count, so failures move nobody. */
  static List<Integer> computeGroup(BrokerInfo local, List<BrokerInfo> brokers) {
    var idsByRack = new TreeMap<String, List<Integer>>();
    for (BrokerInfo broker : brokers) {
      if (broker.getDatacenter().equals(local.getDatacenter())) {
        idsByRack
            .computeIfAbsent(broker.getRack(), _ -> new ArrayList<>())
            .add(broker.getBrokerId());
      }
    }
    var ids = new ArrayList<Integer>();
    for (List<Integer> rackIds : idsByRack.values()) {
      if (ids.size() >= MIN_GROUP_SIZE) {
        if (ids.contains(local.getBrokerId())) {
          break;
        }
        ids.clear();
      }
      ids.addAll(rackIds);
    }
    int partCount = Math.ceilDiv(ids.size(), MAX_GROUP_SIZE);
    int localIndex = ids.indexOf(local.getBrokerId());
    return IntStream.range(0, ids.size())
        .filter(index -> (index - localIndex) % partCount == 0)
        .mapToObj(ids::get)
        .toList();
  }

  /**
   * Returns the relay by rendezvous hashing among all but {@code excludedId}, or null if this
   * broker calls the shard itself.
   */
  @Nullable Member selectRelay(int shardId, int excludedId) {
    regroupIfDue();
    Member relay = findHighestScore(shardId, excludedId);
    // Only the next broker may substitute, so that a few settled ones do not get all shards.
    if (relay != null && excludedId == NO_BROKER_ID && !isSettled(relay)) {
      Member next = findHighestScore(shardId, relay.getBrokerId());
      relay = next != null && isSettled(next) ? next : relay;
    }
    return relay == null || relay.getBrokerId() == membership.getLocalMember().getBrokerId()
        ? null
        : relay;
  }

  private boolean isSettled(Member member) {
    return clock.getNanoTime() - member.livenessSinceNanos() >= SETTLING_NANOS;
  }

  private @Nullable Member findHighestScore(int shardId, int excludedId) {
    Member relay = null;
    long highestScore = Long.MIN_VALUE;
    for (int brokerId : groupIds) {
      long score = Hashes.computeRendezvousScore(Hashes.mixBits(shardId + 1L), brokerId);
      Member member =
          score >= highestScore && brokerId != excludedId ? membership.findMember(brokerId) : null;
      if (member != null && member.acceptsLoad()) {
        relay = member;
        highestScore = score;
      }
    }
    return relay;
  }

  /** Returns about how many brokers call a shard themselves: all, if there are no relays. */
  int estimateGroupCount() {
    regroupIfDue();
    return Math.ceilDiv(membership.getMemberCount(), Math.max(1, groupIds.size()));
  }

  private void regroupIfDue() {
    if (membersChanged && clock.getNanoTime() - nextRegroupNanos >= 0) {
      membersChanged = false;
      nextRegroupNanos = clock.getNanoTime() + REGROUP_INTERVAL_NANOS;
      groupIds =
          membership.getMemberCount() < minBrokerCount
              ? List.of()
              : membership.getView(LOCAL_GROUP);
    }
  }
}
