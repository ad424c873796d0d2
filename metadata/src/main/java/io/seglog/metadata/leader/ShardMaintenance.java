package io.seglog.metadata.leader;

import io.seglog.metadata.hosting.FoundingTerms;
import io.seglog.metadata.register.RegisterMaintenance;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.metadata.state.ShardListener;
import io.seglog.metadata.state.ShardState;
import io.seglog.metadata.state.Topic;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.DeleteReplicasRequest;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentKey;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.Cancellable;
import java.util.concurrent.TimeUnit;

/**
 * Turns applied changes into the leader's background work. It scans the state once, when leadership
 * starts; afterwards a tick with nothing due takes constant time.
 */
final class ShardMaintenance implements ShardListener {
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final RangeChangeNotifier changeNotifier;
  private final ReplicaBatcher<SegmentKey> deletionNotices;
  private final TombstoneSender tombstoneSender;
  private final TopicDeleter deleter;
  private final RetentionScheduler retention;
  private final SealTimeCorrector sealTimeCorrector;
  private final FallbackRecoveryScanner fallbackScanner;
  private final RepairPlanner repairPlanner;
  private final ProducerStateEvictor evictor;
  private final CompactionPlanner compactionPlanner;
  private final GroupStateExpirer groupStateExpirer;
  private final OrphanedGroupScanner orphanScanner;
  private final RegisterMaintenance registerMaintenance;
  private final PendingOffsetResolver pendingOffsets;
  private final IdleTransactionScanner idleTransactions;
  private final Cancellable timer;

  ShardMaintenance(
      ShardContext context,
      ShardInfo shard,
      ShardState state,
      CommandProposer proposer,
      RangeBudget budget,
      RangeLeaderAssigner assigner,
      PendingOffsetResolver pendingOffsets) {
    this.pendingOffsets = pendingOffsets;
    changeNotifier = new RangeChangeNotifier(context);
    deletionNotices =
        ReplicaBatcher.ofNotices(
            context,
            ReplicaMethods.DELETE_REPLICAS,
            segments ->
                DeleteReplicasRequest.newBuilder()
                    .addAllSegments(segments)
                    .setShardGeneration(state.getGeneration().getNumber())
                    .build());
    tombstoneSender = new TombstoneSender(context, state, shard.getVoterIdsList());
    deleter = new TopicDeleter(context, proposer);
    retention = new RetentionScheduler(context, proposer);
    sealTimeCorrector = new SealTimeCorrector(state.getSealTimes(), proposer);
    fallbackScanner =
        new FallbackRecoveryScanner(
            context, state.getTopics(), state.getGeneration().getFirstEpoch());
    repairPlanner = new RepairPlanner(context, state.getTopics());
    idleTransactions = new IdleTransactionScanner(context, state.getTopics(), assigner);
    evictor = new ProducerStateEvictor(context, state.getTopics(), budget, proposer);
    compactionPlanner = new CompactionPlanner(context, state.getTopics(), proposer.getClock());
    orphanScanner = new OrphanedGroupScanner(context, state.getGroupStates());
    groupStateExpirer = new GroupStateExpirer(state.getGroupStates(), proposer);
    registerMaintenance =
        new RegisterMaintenance(
            context.registers().get(),
            new RegisterMaintenance.LocalShard(
                shard.getShardId(),
                FoundingTerms.getFoundingTerm(shard.getTerm()),
                state.getRegisters(),
                proposer::proposeRegisterOperation,
                callback ->
                    proposer
                        .getClock()
                        .takeSample(sample -> {
                          if (sample != null) {
                            callback.accept(sample.getEarliestMillis());
                          }
                        })));
    for (Topic topic : state.getTopics().listTopics()) {
      retention.scheduleTopic(topic.getId(), state.computeExpiryMillis(topic));
      if (topic.isDeleting()) {
        deleter.startDeletion(topic);
      }
    }
    timer = context.getEventLoop().scheduleRepeating(TICK_NANOS, this::runTick);
  }

  @Override
  public void onSegmentOpened(BrokerIdentity leader) {
    fallbackScanner.checkLeader(leader);
  }

  @Override
  public void onReplicasListed(ReplicaSet replicaSet) {
    repairPlanner.checkReplicas(replicaSet);
  }

  @Override
  public void onSegmentDeleted(RangeId rangeId, SegmentInfo segment) {
    SegmentKey key = new SegmentId(rangeId, segment.getEpoch()).toKey();
    segment
        .getReplicasList()
        .forEach(replica -> deletionNotices.addItem(replica.getBrokerId(), rangeId, key));
  }

  @Override
  public void onRangeChanged(RangeId rangeId, int leaderId) {
    changeNotifier.reportChange(leaderId, rangeId, 0);
  }

  @Override
  public void onRetentionApplied(RangeId rangeId, int leaderId, long startOffset) {
    changeNotifier.reportChange(leaderId, rangeId, startOffset);
  }

  @Override
  public void onTopicMarked(Topic topic) {
    deleter.startDeletion(topic);
  }

  @Override
  public void onTopicDeleted(Topic topic) {
    tombstoneSender.sendTombstone(topic);
  }

  @Override
  public void onTopicRemoved(TopicId topicId) {
    deleter.endDeletion(topicId);
    retention.cancelTopic(topicId);
  }

  @Override
  public void onExpirySet(TopicId topicId, long expiryMillis) {
    retention.scheduleTopic(topicId, expiryMillis);
  }

  @Override
  public void onCompactedRangeChanged(RangeId rangeId) {
    compactionPlanner.scheduleCheck(rangeId);
  }

  void onMemberChange() {
    fallbackScanner.scheduleScan();
    orphanScanner.scheduleScan();
    repairPlanner.scheduleScan();
  }

  int getDegradedSetCount() {
    return repairPlanner.getDegradedSetCount();
  }

  int getBlockedRecoveryCount() {
    return fallbackScanner.getBlockedCount();
  }

  void close() {
    timer.cancel();
    retention.close();
    repairPlanner.close();
    pendingOffsets.close();
  }

  private void runTick() {
    changeNotifier.retryNotices();
    deleter.retryDeletions();
    sealTimeCorrector.runTick();
    retention.runTick(TICK_NANOS);
    fallbackScanner.runTick();
    repairPlanner.runTick();
    evictor.runTick();
    compactionPlanner.runTick();
    orphanScanner.runTick();
    groupStateExpirer.runTick(TICK_NANOS);
    registerMaintenance.runTick();
    pendingOffsets.runTick();
    idleTransactions.runTick();
  }
}
