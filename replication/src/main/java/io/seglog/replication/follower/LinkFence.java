package io.seglog.replication.follower;

import io.seglog.replication.peer.PeerContext;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Fences the replicas that still await their recovery one recovery delay after their leader failed.
 * Those of one link share one request to the other follower. Their recoveries then need no round
 * trip, and succeed even if that follower fails before their turn.
 */
final class LinkFence {
  private record PendingReplica(FollowerReplica replica, long dueTick) {}

  private final PeerContext context;
  private final Predicate<FollowerReplica> awaitsRecovery;
  private final Queue<PendingReplica> pendingReplicas = new ArrayDeque<>();

  LinkFence(PeerContext context, Predicate<FollowerReplica> awaitsRecovery) {
    this.context = context;
    this.awaitsRecovery = awaitsRecovery;
  }

  void addReplica(FollowerReplica replica) {
    if (replica.hasOtherFollower()) {
      long dueTick = context.ticker().getTick() + context.timeouts().getRecoveryDelayTicks();
      pendingReplicas.add(new PendingReplica(replica, dueTick));
    }
  }

  void onTick() {
    while (!pendingReplicas.isEmpty()
        && pendingReplicas.element().dueTick() <= context.ticker().getTick()) {
      FollowerReplica replica = pendingReplicas.remove().replica();
      if (replica.failureConfirmed && !replica.isFollowing() && awaitsRecovery.test(replica)) {
        fenceReplica(replica);
      }
    }
  }

  private void fenceReplica(FollowerReplica replica) {
    replica.stream.fenceReplica(replica);
    context
        .requests()
        .fenceReplica(
            replica.getOtherFollowerId(),
            replica.segmentId,
            result -> replica.linkFenceReply = result.isSuccess() ? result.getValue() : null);
  }
}
