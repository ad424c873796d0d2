package io.seglog.metadata.hosting;

import io.seglog.metadata.hosting.bootstrap.ClusterPlans;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftEntry;
import io.seglog.raft.LogPositions;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Derives a replica's {@link ShardInfo} from its applied entries. A nonzero revision is the index
 * of a committed entry of the same term, so the shard map also spreads a committed log position.
 */
public final class ShardView {
  private ShardInfo intervalAndVoters = ShardInfo.getDefaultInstance();
  private Configuration appliedConfiguration = Configuration.getDefaultInstance();
  private LogPosition revisionPosition = LogPositions.ZERO;
  private @Nullable ShardInfo cachedInfo;
  private @Nullable MemberId cachedLeader;

  /** Returns the committed position that a gossiped value proves, if any. */
  public static LogPosition getCommitPosition(@Nullable ShardInfo shard) {
    return shard == null || shard.getRevision() == 0
        ? LogPositions.ZERO
        : LogPositions.create(shard.getTerm(), shard.getRevision());
  }

  Configuration getAppliedConfiguration() {
    return appliedConfiguration;
  }

  void applyEntry(long index, RaftEntry entry) {
    if (entry.hasConfiguration() || entry.getTerm() != revisionPosition.getTerm()) {
      applyConfiguration(
          LogPositions.create(entry.getTerm(), index),
          entry.hasConfiguration() ? entry.getConfiguration() : appliedConfiguration);
    }
  }

  void applyConfiguration(LogPosition position, Configuration configuration) {
    appliedConfiguration = configuration;
    revisionPosition = position;
    intervalAndVoters =
        ClusterPlans.decodeInterval(configuration).toBuilder()
            .addAllVoterIds(
                configuration.getVotersList().stream()
                    .map(MemberId::getBrokerId)
                    .distinct()
                    .toList())
            .build();
    cachedInfo = null;
  }

  /** Returns a value that names no leader, and holds in any later term. */
  ShardInfo describeAppliedState() {
    return intervalAndVoters.toBuilder()
        .setTerm(revisionPosition.getTerm())
        .setRevision(revisionPosition.getIndex())
        .build();
  }

  ShardInfo getShardInfo(long term, @Nullable MemberId leader) {
    if (cachedInfo == null
        || cachedInfo.getTerm() != term
        || !Objects.equals(cachedLeader, leader)) {
      ShardInfo.Builder info = intervalAndVoters.toBuilder().setTerm(term);
      if (leader != null) {
        info.setLeaderId(leader.getBrokerId());
        info.setRevision(revisionPosition.getTerm() == term ? revisionPosition.getIndex() : 0);
      }
      cachedLeader = leader;
      cachedInfo = info.build();
    }
    return cachedInfo;
  }
}
