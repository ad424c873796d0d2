package io.seglog.metadata.leader;

import io.seglog.membership.Member;
import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.state.Range;
import io.seglog.metadata.state.Topic;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.Searches;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.shard.Command;
import io.seglog.protocol.message.shard.MoveLeaders;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Chooses the leaders of idle ranges. Such a leader cannot append before it has opened a segment by
 * compare-and-set, so a move is always safe.
 */
final class RangeLeaderAssigner {
  private static final int MIN_SUCCESSOR_COUNT = 2;

  private final ShardContext context;
  private final LeaderFailureCheck failureCheck;
  private final CommandProposer proposer;
  private final LongAdder moveCount;

  /** The reads that wait for the move that is in progress in each topic. */
  private final Map<TopicId, List<Runnable>> waitersByTopic = new HashMap<>();

  RangeLeaderAssigner(ShardContext context, CommandProposer proposer) {
    this.context = context;
    failureCheck = new LeaderFailureCheck(context);
    this.proposer = proposer;
    moveCount =
        context.registerCounter(
            "idle_range_moves", "Proposed leader changes of ranges with no active segment.");
  }

  /** Returns broker ids to be used cyclically for {@code rangeCount} ranges; possibly none. */
  List<Integer> selectLeaders(int rangeCount) {
    return context
        .placement()
        .selectRangeLeaders(rangeCount, context.rpc().getEnvironment().random())
        .stream()
        .map(Member::getBrokerId)
        .toList();
  }

  boolean needsLeader(Range range, List<Integer> unreachableIds) {
    if (!range.isIdle()) {
      return false;
    }
    Member leader = context.membership().findMember(range.getLeaderId());
    return leader == null
        || !leader.mayAcceptSegments()
        || leader.isDegraded()
        || failureCheck.hasFailed(leader, unreachableIds.contains(range.getLeaderId()));
  }

  /** Tries to move each range that {@link #needsLeader}, then runs {@code onDone}, maybe inline. */
  void replaceLeaders(Topic topic, List<Integer> unreachableIds, Runnable onDone) {
    List<Runnable> currentWaiters = waitersByTopic.get(topic.getId());
    if (currentWaiters != null) {
      currentWaiters.add(onDone);
      return;
    }
    MoveLeaders.Builder moves = planMoves(topic, unreachableIds);
    if (moves.getMovesCount() == 0) {
      onDone.run();
      return;
    }
    moveCount.add(moves.getMovesCount());
    var waiters = new ArrayList<>(List.of(onDone));
    waitersByTopic.put(topic.getId(), waiters);
    proposer.proposeCommand(
        OperationClass.SEAL,
        Command.newBuilder().setMoveLeaders(moves.setTopicId(topic.getId().toKey())).build(),
        _ -> {
          waitersByTopic.remove(topic.getId());
          waiters.forEach(Runnable::run);
        });
  }

  /**
   * Prefers the leaders of the topic's other ranges, to which its clients are connected already.
   * Otherwise all ranges of one failed leader go to the same few brokers.
   */
  private List<Integer> selectSuccessors(
      Topic topic, int[] rangeIndexes, List<Integer> unreachableIds, Predicate<Member> isEligible) {
    var leaderIds = new ArrayList<Integer>();
    IntStream.range(0, topic.getRangeCount())
        .map(index -> topic.getRange(index).getLeaderId())
        .distinct()
        .filter(brokerId -> isUsable(brokerId, unreachableIds, isEligible))
        .forEach(leaderIds::add);
    int failedId = topic.getRange(rangeIndexes[0]).getLeaderId();
    if (leaderIds.size() < MIN_SUCCESSOR_COUNT) {
      List<Integer> candidateIds =
          context.membership().listMembers().stream()
              .filter(isEligible)
              .map(Member::getBrokerId)
              .filter(id -> !leaderIds.contains(id) && !unreachableIds.contains(id))
              .toList();
      leaderIds.addAll(
          Searches.findSmallest(
              candidateIds,
              MIN_SUCCESSOR_COUNT - leaderIds.size(),
              Comparator.comparingLong(id -> Hashes.mixBits(id + Hashes.mixBits(failedId)))));
    }
    Collections.shuffle(leaderIds, context.rpc().getEnvironment().random());
    return leaderIds;
  }

  private boolean isUsable(
      int brokerId, List<Integer> unreachableIds, Predicate<Member> isEligible) {
    Member member = context.membership().findMember(brokerId);
    return member != null && isEligible.test(member) && !unreachableIds.contains(brokerId);
  }

  private static boolean canServeReads(Member member) {
    return member.liveness() == Liveness.ALIVE
        && member.state() == BrokerState.ACTIVE
        && !member.load().getStorageFailed()
        && !member.load().getStorageDown();
  }

  /** Returns whether the leader of the idle {@code range} serves neither appends nor reads. */
  private boolean needsLeaderForReads(Range range, List<Integer> unreachableIds) {
    Member leader = context.membership().findMember(range.getLeaderId());
    return leader == null
        || leader.isDead()
        || (!leader.mayAcceptSegments()
            && failureCheck.hasFailed(leader, unreachableIds.contains(range.getLeaderId())));
  }

  /** Reads and trims need no disk space, so a full broker succeeds a failed one if no other can. */
  private MoveLeaders.Builder planMoves(Topic topic, List<Integer> unreachableIds) {
    MoveLeaders.Builder moves =
        planMoves(
            topic,
            unreachableIds,
            range -> needsLeader(range, unreachableIds),
            Member::acceptsLoad);
    return moves.getMovesCount() > 0
        ? moves
        : planMoves(
            topic,
            unreachableIds,
            range -> range.isIdle() && needsLeaderForReads(range, unreachableIds),
            RangeLeaderAssigner::canServeReads);
  }

  private MoveLeaders.Builder planMoves(
      Topic topic,
      List<Integer> unreachableIds,
      Predicate<Range> needsMove,
      Predicate<Member> isEligible) {
    int[] rangeIndexes =
        IntStream.range(0, topic.getRangeCount())
            .filter(index -> needsMove.test(topic.getRange(index)))
            .toArray();
    List<Integer> leaderIds =
        rangeIndexes.length == 0
            ? List.of()
            : selectSuccessors(topic, rangeIndexes, unreachableIds, isEligible);
    var moves = MoveLeaders.newBuilder();
    if (!leaderIds.isEmpty()) {
      for (int rangeIndex : rangeIndexes) {
        moves.addMoves(
            MoveLeaders.Move.newBuilder()
                .setRangeIndex(rangeIndex)
                .setExpectedEpoch(topic.getRange(rangeIndex).getEpoch())
                .setLeaderId(leaderIds.get(moves.getMovesCount() % leaderIds.size())));
      }
    }
    return moves;
  }
}
