package io.seglog.replication.follower;

import io.seglog.protocol.SegmentId;
import io.seglog.replication.peer.PeerContext;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The follower replicas that have no leader, and when this broker starts to recover each. A replica
 * stays in the schedule until its seal is known or its leader resumes.
 */
final class RecoverySchedule {
  /** Recoveries start in groups, so that appends to healthy ranges run between them. */
  private static final int GROUP_SIZE = 128;

  private static final long GROUP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The other follower may never have received a segment that is younger than this. */
  private static final int NEW_SEGMENT_SECONDS = 3;

  private final PeerContext context;
  private final Consumer<SegmentId> recoveryStarter;
  private final Map<FollowerReplica, Long> startTicks = new LinkedHashMap<>();
  private final LinkedHashSet<FollowerReplica> dueReplicas = new LinkedHashSet<>();
  private final Set<FollowerReplica> prioritizedReplicas = new LinkedHashSet<>();
  private boolean groupScheduled;

  RecoverySchedule(PeerContext context, Consumer<SegmentId> recoveryStarter) {
    this.context = context;
    this.recoveryStarter = recoveryStarter;
  }

  boolean containsReplica(FollowerReplica replica) {
    return startTicks.containsKey(replica);
  }

  /** Adds a replica whose leader has failed. The preferred follower starts without delay. */
  void addFailedReplica(FollowerReplica replica, boolean confirmed) {
    if (replica.fenced || containsReplica(replica)) {
      return;
    }
    addDelayedReplica(replica);
    replica.failureConfirmed = confirmed;
    int recovererId = replica.getPreferredRecovererId();
    if (context.isLocalBroker(recovererId)) {
      markDue(replica);
    } else if (context.ticker().getSeconds() - replica.openedAtSeconds <= NEW_SEGMENT_SECONDS) {
      context
          .requests()
          .requestRecovery(
              recovererId, replica.segmentId.rangeId(), replica.decodeState().getActiveSegment());
    }
  }

  /** Adds a replica that another broker is expected to seal. */
  void addDelayedReplica(FollowerReplica replica) {
    startTicks.putIfAbsent(replica, computeDelayedTick());
  }

  /** Puts a replica for which a client waits ahead of the others. */
  void prioritizeReplica(FollowerReplica replica) {
    prioritizedReplicas.add(replica);
    if (dueReplicas.contains(replica)) {
      dueReplicas.addFirst(replica);
    }
  }

  void removeReplica(FollowerReplica replica) {
    replica.failureConfirmed = false;
    startTicks.remove(replica);
    dueReplicas.remove(replica);
    prioritizedReplicas.remove(replica);
  }

  void onTick() {
    startTicks.forEach((replica, startTick) -> {
      if (startTick <= context.ticker().getTick()) {
        markDue(replica);
      }
    });
  }

  private void markDue(FollowerReplica replica) {
    if (prioritizedReplicas.contains(replica)) {
      dueReplicas.addFirst(replica);
    } else {
      dueReplicas.add(replica);
    }
    if (!groupScheduled) {
      groupScheduled = true;
      context.getEventLoop().execute(this::startGroup);
    }
  }

  private void startGroup() {
    for (int i = 0; i < GROUP_SIZE && !dueReplicas.isEmpty(); i++) {
      FollowerReplica replica = dueReplicas.removeFirst();
      if (replica.isFollowing()) {
        removeReplica(replica);
      } else {
        startTicks.put(replica, computeDelayedTick());
        recoveryStarter.accept(replica.segmentId);
      }
    }
    groupScheduled = !dueReplicas.isEmpty();
    if (groupScheduled) {
      context.getEventLoop().schedule(GROUP_INTERVAL_NANOS, this::startGroup);
    }
  }

  private long computeDelayedTick() {
    return context.ticker().getTick() + context.timeouts().getRecoveryDelayTicks();
  }
}
