package io.seglog.metadata.hosting;

import io.seglog.protocol.message.raft.MemberId;
import io.seglog.runtime.loop.PauseDetector;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Tells whether a replica saw its shard's quorum end: it had a leader, and just afterwards half of
 * the voters refused connections. After silence or a pause, the others may have continued alone.
 * Even a witness can lack the last commits.
 */
final class OutageWitness {
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Set<Integer> stoppedBrokerIds = new HashSet<>();
  private final Map<Integer, Long> lastLeaderNanosByShard = new HashMap<>();
  private final Set<Integer> witnessedShardIds = new HashSet<>();
  private final PauseDetector pauseDetector;

  OutageWitness(long nowNanos) {
    pauseDetector = new PauseDetector(MAX_DELAY_NANOS, nowNanos);
  }

  boolean hasSeenQuorumEnd(int shardId) {
    return witnessedShardIds.contains(shardId);
  }

  void setBrokerStopped(int brokerId, boolean stopped) {
    if (stopped) {
      stoppedBrokerIds.add(brokerId);
    } else {
      stoppedBrokerIds.remove(brokerId);
    }
  }

  /** Call it at each tick for each replica. */
  void observeReplica(int shardId, boolean hasLeader, List<MemberId> voters, long nowNanos) {
    pauseDetector.recordRun(nowNanos);
    if (hasLeader) {
      witnessedShardIds.remove(shardId);
      // The leader's messages may have waited in a buffer during the pause.
      if (nowNanos - pauseDetector.getPauseEndNanos() > 2 * MAX_DELAY_NANOS) {
        lastLeaderNanosByShard.put(shardId, nowNanos);
      }
      return;
    }
    Long leaderNanos = lastLeaderNanosByShard.get(shardId);
    if (leaderNanos != null
        && nowNanos - leaderNanos <= MAX_DELAY_NANOS
        && 2 * voters.stream().map(MemberId::getBrokerId).filter(stoppedBrokerIds::contains).count()
            >= voters.size()) {
      witnessedShardIds.add(shardId);
    }
  }
}
