package io.seglog.metadata.leader;

import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.state.Topic;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.FenceRequest;
import io.seglog.protocol.message.SegmentDescription;
import io.seglog.protocol.message.shard.Command;
import io.seglog.runtime.rpc.Endpoint;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/**
 * Fences the active segments of marked topics, then proposes their removal. No segment opens in a
 * marked topic, so no append can commit after the removal.
 */
final class TopicDeleter {
  /** The progress of fencing one segment. Bit i of each mask stands for replica i. */
  private static final class SegmentFence {
    final SegmentId segmentId;
    final List<BrokerIdentity> replicas;
    int fencedMask;
    int lostMask;

    SegmentFence(SegmentDescription description) {
      segmentId =
          new SegmentId(
              RangeId.fromKey(description.getRange()), description.getSegment().getEpoch());
      replicas = description.getSegment().getReplicasList();
    }

    /** A commit needs two replicas. A lost one may still run, so then all others must be fenced. */
    boolean isComplete() {
      return Integer.bitCount(fencedMask) >= replicas.size() - 1
          || Integer.bitCount(fencedMask | lostMask) == replicas.size();
    }
  }

  private static final class Deletion {
    final Topic topic;
    final Set<SegmentFence> openFences = new LinkedHashSet<>();
    boolean removalProposed;

    Deletion(Topic topic) {
      this.topic = topic;
      topic.listActiveSegments().forEach(segment -> openFences.add(new SegmentFence(segment)));
    }
  }

  private record FenceTarget(Deletion deletion, SegmentFence fence, int replicaIndex) {}

  private final ShardContext context;
  private final CommandProposer proposer;
  private final ReplicaBatcher<FenceTarget> fenceRequests;
  private final LongAdder fencedDeletionCount;
  private final Map<TopicId, Deletion> deletionsByTopic = new LinkedHashMap<>();

  TopicDeleter(ShardContext context, CommandProposer proposer) {
    this.context = context;
    this.proposer = proposer;
    fenceRequests = new ReplicaBatcher<>(context, this::sendFences);
    fencedDeletionCount =
        context.registerCounter(
            "topic_delete_fences", "Started or resumed deletes of topics with active segments.");
  }

  void startDeletion(Topic topic) {
    fencedDeletionCount.increment();
    var deletion = new Deletion(topic);
    deletionsByTopic.put(topic.getId(), deletion);
    requestFences(deletion);
  }

  void endDeletion(TopicId topicId) {
    deletionsByTopic.remove(topicId);
  }

  void retryDeletions() {
    deletionsByTopic.values().forEach(this::requestFences);
  }

  private void requestFences(Deletion deletion) {
    for (SegmentFence fence : deletion.openFences) {
      for (int index = 0; index < fence.replicas.size(); index++) {
        BrokerIdentity replica = fence.replicas.get(index);
        if (context.membership().isLost(replica)) {
          fence.lostMask |= 1 << index;
        } else if ((fence.fencedMask & (1 << index)) == 0) {
          fenceRequests.addItem(
              replica.getBrokerId(),
              fence.segmentId.rangeId(),
              new FenceTarget(deletion, fence, index));
        }
      }
    }
    // A seal that applied after the mark has stopped its segment as well.
    deletion.openFences.removeIf(fence ->
        fence.isComplete() || deletion.topic.getRange(fence.segmentId.rangeId().index()).isIdle());
    proposeRemovalIfFenced(deletion);
  }

  private void sendFences(Endpoint endpoint, List<FenceTarget> targets) {
    var request = FenceRequest.newBuilder().setClientWaits(true);
    targets.forEach(target -> request.addSegments(target.fence().segmentId.toKey()));
    context.callReplica(
        endpoint,
        ReplicaMethods.FENCE,
        request.build(),
        result -> {
          if (result.isSuccess()) {
            targets.forEach(target -> recordFence(target, result.getValue().getBroker()));
          }
        });
  }

  /** Any incarnation on the replica's storage counts, because a restart is itself a fence. */
  private void recordFence(FenceTarget target, BrokerIdentity responder) {
    SegmentFence fence = target.fence();
    if (responder.getStorageId() == fence.replicas.get(target.replicaIndex()).getStorageId()) {
      fence.fencedMask |= 1 << target.replicaIndex();
    }
    if (fence.isComplete() && target.deletion().openFences.remove(fence)) {
      proposeRemovalIfFenced(target.deletion());
    }
  }

  private void proposeRemovalIfFenced(Deletion deletion) {
    if (deletion.openFences.isEmpty() && !deletion.removalProposed) {
      deletion.removalProposed = true;
      proposer.proposeCommand(
          OperationClass.TOPIC_CHANGE,
          Command.newBuilder().setRemoveTopic(deletion.topic.getId().toKey()).build(),
          _ -> deletion.removalProposed = false);
    }
  }
}
