package io.seglog.metadata.health;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.metadata.hosting.CapturedLog;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.metadata.state.SealedSegmentCounts;
import io.seglog.metadata.state.ShardListener;
import io.seglog.metadata.state.ShardSnapshots;
import io.seglog.metadata.state.ShardState;
import io.seglog.metadata.state.Topic;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.shard.CommandBatch;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The distinct replica sets of a shard's segments. */
public record ShardReplicaSets(Set<ReplicaSet> sealedSets, Set<List<BrokerIdentity>> activeSets) {
  /** Applies the whole log to a temporary state. Blocks for about as long as a snapshot takes. */
  public static ShardReplicaSets replayLog(int shardId, CapturedLog log)
      throws InvalidProtocolBufferException {
    ShardState state =
        log.snapshot()
            .map(encoder -> ShardSnapshots.decodeState(shardId, encoder.get()))
            .orElseGet(() -> new ShardState(shardId));
    for (ByteString command : log.commands()) {
      state.applyBatch(CommandBatch.parseFrom(command), ShardListener.NONE);
    }
    var sets = new ShardReplicaSets(new HashSet<>(), new HashSet<>());
    var sealedCounts = new SealedSegmentCounts(state.getTopics(), _ -> false);
    for (Topic topic : state.getTopics().listTopics()) {
      sealedCounts.addTopic(topic);
      topic
          .listActiveSegments()
          .forEach(active -> sets.activeSets.add(active.getSegment().getReplicasList()));
    }
    sealedCounts.iterateCounts().forEachRemaining(count -> sets.sealedSets.add(count.replicaSet()));
    return sets;
  }

  /**
   * Returns whether a sealed segment of {@code storageId} has no other readable copy, or an active
   * one lacks another of its replicas, all of which its recovery then needs.
   */
  public boolean needsStorage(long storageId, ReplicaClassifier classifier) {
    Predicate<BrokerIdentity> isOnStorage = replica -> replica.getStorageId() == storageId;
    return sealedSets.stream()
            .filter(set -> set.replicas().stream().anyMatch(isOnStorage))
            .anyMatch(set -> classifier.listReadableCopies(set).stream().allMatch(isOnStorage))
        || activeSets.stream()
            .filter(replicas -> replicas.stream().anyMatch(isOnStorage))
            .anyMatch(
                replicas -> !replicas.stream().allMatch(isOnStorage.or(classifier::isReadable)));
  }
}
