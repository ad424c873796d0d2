package io.seglog.metadata.health;

import io.seglog.membership.Membership;
import io.seglog.metadata.hosting.CapturedLog;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.metadata.state.SealedSegments;
import io.seglog.metadata.state.ShardListener;
import io.seglog.metadata.state.ShardState;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ExclusionEffect;
import io.seglog.protocol.message.PlannedExclusion;
import io.seglog.protocol.message.SegmentEnds;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The distinct replica sets of a shard that include {@code storageId}. */
public record ShardReplicaSets(
    long storageId,
    Map<ReplicaSet, List<SegmentEnds.Entry>> sealedSegmentsBySet,
    Set<List<BrokerIdentity>> activeSets) {
  /** Sealed segments, and the other readable replicas that the log lists as complete. */
  public record ListedCopies(List<SegmentEnds.Entry> segments, List<BrokerIdentity> replicas) {}

  /** Applies the whole log to a temporary state. Blocks for about as long as a snapshot takes. */
  public static ShardReplicaSets replayLog(
      int shardId, int lastHash, CapturedLog log, long storageId) {
    ShardState state = log.replayAllCommands(shardId);
    state.retainInterval(0, lastHash, ShardListener.NONE);
    return new ShardReplicaSets(
        storageId,
        new SealedSegments(state.getTopics()).groupSegmentsOnStorage(storageId),
        state.getTopics().listTopics().stream()
            .flatMap(topic -> topic.listActiveSegments().stream())
            .map(active -> active.getSegment().getReplicasList())
            .filter(replicas ->
                replicas.stream().anyMatch(replica -> replica.getStorageId() == storageId))
            .collect(Collectors.toSet()));
  }

  /**
   * Returns whether the log lists no other readable copy of a sealed segment, or an active one
   * lacks another of its replicas, all of which its recovery then needs.
   */
  public boolean needsStorage(ReplicaClassifier classifier) {
    return listOtherCopies(classifier).stream().anyMatch(copies -> copies.replicas.isEmpty())
        || activeSets.stream()
            .flatMap(List::stream)
            .anyMatch(replica -> isOnOtherStorage(replica) && !classifier.isReadable(replica));
  }

  public ExclusionEffect computeExclusionEffect(PlannedExclusion exclusion, Membership membership) {
    var check = new LastCopyCheck(exclusion, membership);
    sealedSegmentsBySet.keySet().forEach(check::addSealedSegments);
    activeSets.forEach(check::addActiveSegment);
    return check.getEffect();
  }

  public List<ListedCopies> listOtherCopies(ReplicaClassifier classifier) {
    return sealedSegmentsBySet.entrySet().stream()
        .map(entry ->
            new ListedCopies(
                entry.getValue(),
                classifier.listReadableCopies(entry.getKey()).stream()
                    .filter(this::isOnOtherStorage)
                    .toList()))
        .toList();
  }

  private boolean isOnOtherStorage(BrokerIdentity replica) {
    return replica.getStorageId() != storageId;
  }
}
