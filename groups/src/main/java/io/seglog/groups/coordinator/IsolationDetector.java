package io.seglog.groups.coordinator;

import io.seglog.membership.Member;
import io.seglog.membership.MemberViews;
import io.seglog.membership.Membership;
import io.seglog.membership.ShardMap;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.Environment;
import io.seglog.runtime.loop.CoalescedTask;
import java.util.ArrayList;
import java.util.List;

/**
 * Detects that this broker sees neither a majority of the brokers nor a quorum of any shard. It can
 * then assign no topic, and cannot learn whether the others have chosen another coordinator.
 */
public final class IsolationDetector {
  private final Environment environment;
  private final Membership membership;
  private final ShardMap shardMap;
  private final List<Runnable> listeners = new ArrayList<>();
  private volatile boolean isIsolated;
  private long connectedSinceNanos;

  public IsolationDetector(Environment environment, Membership membership, ShardMap shardMap) {
    this.environment = environment;
    this.membership = membership;
    this.shardMap = shardMap;
    connectedSinceNanos = environment.clock().getNanoTime();
    var updateTask = new CoalescedTask(environment.eventLoop(), this::updateState);
    membership.addConfirmedChangeListener(environment.eventLoop(), updateTask::requestRun);
    membership.addSilenceListener(updateTask::requestRun);
    shardMap.addListener(environment.eventLoop(), _ -> updateTask.requestRun());
  }

  /** May be called on any thread. */
  public boolean isIsolated() {
    return isIsolated;
  }

  List<Integer> listShardIds() {
    return shardMap.listShards().stream().map(ShardInfo::getShardId).toList();
  }

  /** {@code listener} runs at the start of each isolation. */
  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Returns the time since the last isolation ended, or 0 during one. */
  long getConnectedNanos() {
    return isIsolated ? 0 : environment.clock().getNanoTime() - connectedSinceNanos;
  }

  private void updateState() {
    boolean wasIsolated = isIsolated;
    if (wasIsolated) {
      connectedSinceNanos = environment.clock().getNanoTime();
    }
    isIsolated =
        !hasLiveMajority() && shardMap.listShards().stream().noneMatch(this::hasLiveQuorum);
    if (isIsolated && !wasIsolated) {
      listeners.forEach(Runnable::run);
    }
  }

  private boolean hasLiveMajority() {
    return membership.areAllPeersSilent()
        ? membership.getView(MemberViews.CURRENT).size() == 1
        : membership.hasLiveMajority();
  }

  private boolean hasLiveQuorum(ShardInfo shard) {
    return 2 * shard.getVoterIdsList().stream().filter(this::isLive).count()
        > shard.getVoterIdsCount();
  }

  private boolean isLive(int brokerId) {
    Member member = membership.findMember(brokerId);
    return member != null && isLive(member);
  }

  private boolean isLive(Member member) {
    return membership.areAllPeersSilent()
        ? member.getBrokerId() == membership.getLocalMember().getBrokerId()
        : !member.isDead();
  }
}
