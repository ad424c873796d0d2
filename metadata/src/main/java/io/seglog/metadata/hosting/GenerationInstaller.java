package io.seglog.metadata.hosting;

import com.google.protobuf.ByteString;
import io.seglog.membership.ShardIntervals;
import io.seglog.metadata.hosting.placement.ShardPlacement;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.InstallGenerationRequest;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardReplicaSummary;
import io.seglog.protocol.message.ShardSplit;
import io.seglog.protocol.message.SurveyShardRequest;
import io.seglog.protocol.message.raft.RecoveryState;
import io.seglog.protocol.message.raft.SnapshotChunk;
import io.seglog.protocol.message.raft.SnapshotHeader;
import io.seglog.raft.RaftNode;
import io.seglog.raft.RaftSnapshot;
import io.seglog.runtime.Cancellable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This broker's part in the start of a shard's next generation. */
public final class GenerationInstaller {
  private static final Logger LOG = LoggerFactory.getLogger(GenerationInstaller.class);

  /** An interrupted transfer must not occupy the heap for good. */
  private static final long TRANSFER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private record Transfer(SnapshotHeader header, List<ByteString> chunks, Cancellable timer) {}

  private final ReplicaTable replicas;
  private final HostingContext context;
  private final Map<Integer, Transfer> transfersByShard = new HashMap<>();

  GenerationInstaller(ReplicaTable replicas) {
    this.replicas = replicas;
    context = replicas.getContext();
  }

  /** Describes the local replica, after fencing it if the request asks for that. */
  public ShardReplicaSummary.Builder surveyShard(SurveyShardRequest request) {
    int shardId = request.getShardId();
    var summary =
        ShardReplicaSummary.newBuilder()
            .setBroker(context.membership().getLocalMember().identity())
            .setFoundingTerm(replicas.getNewestFoundingTerm(shardId))
            .setStorageFailed(context.store().hasFailed());
    ShardReplica<?> replica = replicas.findReplica(shardId);
    if (replica != null && replica.findStopReason() == null) {
      RaftNode node = replica.getNode();
      summary
          .setLastPosition(node.getLastPosition())
          .addAllVoters(
              node.getConfiguration().getVotersList().stream()
                  .map(ShardPlacement::toBrokerIdentity)
                  .toList())
          .setCurrent(
              node.getRecoveryState() == RecoveryState.RECOVERED
                  && replicas.getWitness().hasSeenQuorumEnd(shardId))
          .setOutdated(node.mayBeOutdated())
          .setExpectsLeader(
              replica.hasLeader() || (node.canCampaign() && node.isQuorumReachable()));
    }
    describeSplits(shardId, summary);
    if (request.getFenceTerm() > summary.getFoundingTerm() && !summary.getExpectsLeader()) {
      replicas.getFences().raiseFence(shardId, request.getFenceTerm());
    }
    return summary.setFenceTerm(replicas.getFences().getFenceTerm(shardId));
  }

  /** Adds a chunk. The last one replaces the local replica, which only the fence's owner may do. */
  public void installChunk(InstallGenerationRequest request, Consumer<Result<Empty>> callback) {
    int shardId = request.getShardId();
    SnapshotChunk chunk = request.getChunk();
    long term = chunk.getHeader().getLastPosition().getTerm();
    Transfer previous = transfersByShard.get(shardId);
    List<ByteString> chunks =
        previous != null && previous.header().equals(chunk.getHeader())
            ? previous.chunks()
            : new ArrayList<>();
    if (!request.getReceiver().equals(context.membership().getLocalMember().identity())
        || context.store().hasFailed()
        || term != replicas.getFences().getFenceTerm(shardId)
        || term <= replicas.getLogFoundingTerm(shardId)
        || term < replicas.getNewestFoundingTerm(shardId)
        || chunk.getChunkIndex() != chunks.size()) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.SHARD_UNAVAILABLE,
              "broker %d has restarted, or takes part in another recovery of shard %d"
                  .formatted(context.localId().getBrokerId(), shardId)));
      return;
    }
    if (previous != null) {
      transfersByShard.remove(shardId);
      previous.timer().cancel();
    }
    replicas.getFences().raiseFence(shardId, term);
    chunks.add(chunk.getData());
    if (chunks.size() < chunk.getHeader().getChunkCount()) {
      Cancellable timer =
          context
              .environment()
              .eventLoop()
              .schedule(TRANSFER_TIMEOUT_NANOS, () -> transfersByShard.remove(shardId));
      transfersByShard.put(shardId, new Transfer(chunk.getHeader(), chunks, timer));
      callback.accept(Result.DONE);
    } else {
      LOG.warn("Starting generation {} of shard {}", FoundingTerms.getGeneration(term), shardId);
      replicas.foundGeneration(
          shardId,
          RaftSnapshot.fromHeader(chunk.getHeader(), chunks),
          () -> callback.accept(Result.DONE));
    }
  }

  private void describeSplits(int shardId, ShardReplicaSummary.Builder summary) {
    ShardInfo shard = context.shardMap().findShard(shardId);
    if (shard == null) {
      return;
    }
    summary.setShard(shard).addAllContainedChildIds(listContainedChildIds(shardId));
    shard.getSplitsList().stream()
        .map(ShardSplit::getChildId)
        .filter(childId -> findLog(childId).isPresent())
        .forEach(summary::addHostedChildIds);
    if (shard.hasParentShardId()
        && listContainedChildIds(shard.getParentShardId()).contains(shardId)) {
      summary.setParentPosition(
          findLog(shard.getParentShardId()).orElseThrow().getNode().getLastPosition());
    }
  }

  private List<Integer> listContainedChildIds(int shardId) {
    ShardInfo shard = context.shardMap().findShard(shardId);
    return findLog(shardId).filter(_ -> shard != null).stream()
        .flatMap(replica ->
            ShardIntervals.listSplitsAfter(
                Objects.requireNonNull(shard), replica.getShardInfo().getIntervalEpoch())
                .stream())
        .map(ShardSplit::getChildId)
        .toList();
  }

  private Optional<ShardReplica<?>> findLog(int shardId) {
    return Optional.<ShardReplica<?>>ofNullable(replicas.findReplica(shardId))
        .filter(
            replica -> replica.findStopReason() == null && replica.getNode().getLastIndex() > 1);
  }
}
