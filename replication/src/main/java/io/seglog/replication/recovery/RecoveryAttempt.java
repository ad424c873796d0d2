package io.seglog.replication.recovery;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ProducerCheckpoint;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.Seal;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.BlockedRecovery;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.peer.PeerRequests;
import io.seglog.replication.producer.ProducerSnapshots;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.runtime.loop.FanOut;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.StoredSegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One attempt to find the end of an active segment. It fences a quorum, extends the local replica
 * to the longest reply, and makes sure that a second broker holds as much. Any number of attempts
 * may run on different brokers, since the shard applies only one of the ends that they propose.
 */
final class RecoveryAttempt {

  private final Recoveries recoveries;
  private final PeerContext context;
  private final SegmentId segmentId;
  private final RangeState state;
  private final List<BrokerIdentity> replicas;
  private final boolean uncleanAllowed;
  private final Consumer<Result<SegmentEnd>> callback;
  private final FenceQuorum quorum;
  private final TailCopier copier;
  private int localIndex = -1;
  private int pendingFenceCount;
  private boolean awaitingQuorum = true;
  private boolean unclean;
  private List<UncleanRebuild.Source> unlistedCopies = List.of();

  RecoveryAttempt(
      Recoveries recoveries,
      SegmentId segmentId,
      RangeState state,
      boolean uncleanAllowed,
      Consumer<Result<SegmentEnd>> callback) {
    this.recoveries = recoveries;
    this.segmentId = segmentId;
    this.state = state;
    this.uncleanAllowed = uncleanAllowed;
    this.callback = callback;
    context = recoveries.context;
    SegmentInfo segment = state.getActiveSegment();
    replicas = segment.getReplicasList();
    quorum = new FenceQuorum(segment);
    copier = new TailCopier(context, recoveries.tails, segmentId, segment.getBaseOffset());
  }

  /** Sends no request if the local replica and the fence of its link make a quorum. */
  void fenceReplicas() {
    PeerRequests.FenceReply linkReply = recoveries.followers.takeLinkFenceReply(segmentId);
    var remoteIndexes = new ArrayList<Integer>(replicas.size());
    for (int i = 0; i < replicas.size(); i++) {
      int index = i;
      BrokerIdentity replica = replicas.get(index);
      if (context.loop().membership().isLost(replica)) {
        quorum.recordLoss(index);
      } else if (context.isLocalBroker(replica.getBrokerId())) {
        localIndex = index;
        recoveries.followers.fenceSegment(segmentId);
        recordReply(
            index,
            recoveries.tails.describeReplica(segmentId),
            recoveries.isDirectoryProvisional());
        if (recoveries.followers.isSoleFollower(segmentId)
            || recoveries.followers.isUnopenedSoleFollower(segmentId, state.getActiveSegment())) {
          quorum.recordSoleFollower(index);
        }
      } else if (linkReply != null && linkReply.broker().equals(replica)) {
        quorum.recordReply(index, linkReply);
      } else {
        remoteIndexes.add(index);
      }
    }
    if (linkReply == null || !quorum.isReached()) {
      for (int index : remoteIndexes) {
        pendingFenceCount++;
        context
            .requests()
            .fenceReplica(
                replicas.get(index).getBrokerId(),
                segmentId,
                result -> onFenceResult(index, result));
      }
    }
    checkQuorum();
  }

  private void onFenceResult(int index, Result<PeerRequests.FenceReply> result) {
    pendingFenceCount--;
    if (result.isSuccess()) {
      recordReply(index, result.getValue(), result.getValue().provisional());
    }
    checkQuorum();
  }

  /** Counting an unmounted disk as lost would use up the one loss that a segment tolerates. */
  private void recordReply(int index, PeerRequests.FenceReply reply, boolean provisional) {
    if (uncleanAllowed
        || !provisional
        || reply.broker().getStorageId() == replicas.get(index).getStorageId()) {
      quorum.recordReply(index, reply);
    }
  }

  private void checkQuorum() {
    if (!awaitingQuorum) {
      return;
    }
    if (quorum.isReached() || (uncleanAllowed && quorum.hasAllReplies())) {
      awaitingQuorum = false;
      unclean = !quorum.isReached();
      if (unclean) {
        findUnlistedCopies();
      } else {
        extendLocalReplica();
      }
    } else if (pendingFenceCount == 0) {
      failAsBlocked();
    }
  }

  private void extendLocalReplica() {
    List<Integer> holderIndexes = quorum.listHolderIndexes();
    if (quorum.getEndOffset() == state.getSealedEndOffset()) {
      completeWithEmptySegment();
    } else if (!holderIndexes.contains(localIndex)) {
      failAttempt("this broker holds no usable replica");
    } else {
      int sourceIndex = holderIndexes.getFirst();
      copier.pullTail(
          replicas.get(sourceIndex),
          quorum.getEndOffset(),
          result -> onPullResult(sourceIndex, result));
    }
  }

  private void onPullResult(int sourceIndex, Result<Empty> result) {
    if (result.hasErrorCode(ErrorCode.DATA_DAMAGED)) {
      // As with a lost disk, every acknowledged batch is also on one of the other replicas.
      quorum.recordLoss(sourceIndex);
      awaitingQuorum = true;
      checkQuorum();
    } else if (result.isFailure()) {
      callback.accept(Result.ofFailure(result.getFailure()));

    } else {
      selectEnd();
    }
  }

  /**
   * Fails unless every unlisted broker answers or is lost. Only a seal lists the {@link SecondCopy}
   * on a spare broker, so any broker may hold batches that the listed replicas lack.
   */
  private void findUnlistedCopies() {
    Membership membership = context.loop().membership();
    FanOut.<Member, UncleanRebuild.Source>collectResults(
        membership.listMembers().stream()
            .filter(member -> !isListed(member.identity()) && !membership.isLost(member.identity()))
            .toList(),
        this::fenceUnlistedBroker,
        Result.forwardFailure(
            callback,
            sources -> {
              unlistedCopies =
                  sources.stream()
                      .filter(source -> source.endOffset() > state.getSealedEndOffset())
                      .toList();
              rebuildUncleanly();
            }));
  }

  private void fenceUnlistedBroker(Member member, Consumer<Result<UncleanRebuild.Source>> done) {
    int brokerId = member.getBrokerId();
    if (member.isDead()) {
      // The operator's request expires before a fence does, and its error would name no broker.
      done.accept(
          UncleanRebuild.createSourceFailure(
              brokerId, Failures.create(ErrorCode.UNREACHABLE, "gossip reports it as dead")));
      return;
    }
    context
        .requests()
        .fenceReplica(
            brokerId,
            segmentId,
            result ->
                done.accept(
                    UncleanRebuild.createSource(member.identity(), result, Long.MAX_VALUE)));
  }

  private boolean isListed(BrokerIdentity broker) {
    return replicas.stream().anyMatch(replica -> replica.getStorageId() == broker.getStorageId());
  }

  /** Collects in the local replica every batch that any broker can still serve. */
  private void rebuildUncleanly() {
    List<Integer> indexes = quorum.listNonEmptyIndexes();
    if (indexes.isEmpty() && unlistedCopies.isEmpty()) {
      completeWithEmptySegment();
      return;
    }
    if (!indexes.isEmpty() && !indexes.contains(localIndex)) {
      failAttempt("this broker holds no batch of the segment");
      return;
    }
    List<UncleanRebuild.Source> sources =
        Stream.concat(
                indexes.stream()
                    .sorted(Comparator.comparing(index -> index != localIndex))
                    .map(index ->
                        new UncleanRebuild.Source(
                            replicas.get(index), quorum.getReplicaEndOffset(index))),
                unlistedCopies.stream())
            .toList();
    if (!context.isStoreWritable()
        && !indexes.isEmpty()
        && sources.stream()
            .allMatch(source -> source.endOffset() <= quorum.getReplicaEndOffset(localIndex))) {
      // A full disk takes no second copy, and the longest replica needs none unless it is damaged.
      selectEnd();
      return;
    }
    new UncleanRebuild(
            context,
            copier,
            segmentId,
            state.getSealedEndOffset(),
            sources,
            Result.forwardFailure(callback, this::selectRebuiltEnd))
        .copyNextChunk();
  }

  private void selectRebuiltEnd(StoredSegment rebuilt) {
    SegmentStore store = context.loop().store();
    StoredSegment original = store.findSegment(segmentId);
    boolean sealedElsewhere =
        original == null
            ? quorum.listNonEmptyIndexes().contains(localIndex)
            : original.getSealedEndOffset() != StoredSegment.NOT_SEALED;
    if (sealedElsewhere) {
      store.deleteSegment(rebuilt);
      failAttempt("another broker sealed the segment");
    } else if (rebuilt.getEndOffset() == rebuilt.getBaseOffset()) {
      store.deleteSegment(rebuilt);
      completeWithEmptySegment();
    } else {
      if (original != null && original.isDamaged()) {
        store.markDamaged(rebuilt);
      }
      store.publishReplacement(rebuilt);
      recoveries.followers.discardReplica(segmentId);
      recoveries.followers.reportUnresolved(segmentId);
      scanReplica(rebuilt, describeEnd(rebuilt), ProducerCheckpoint.getDefaultInstance());
    }
  }

  private Seal.Builder describeEnd(StoredSegment stored) {
    return Seal.newBuilder()
        .setEndOffset(stored.getEndOffset())
        .setSizeBytes(stored.getSizeBytes())
        .setMaxTimestamp(stored.getMaxTimestamp())
        .setUnclean(unclean);
  }

  private void completeWithEmptySegment() {
    SegmentEnd end = SegmentEnd.createEmpty(state, unclean, context.ticker().getSeconds());
    Seal.Builder seal = end.seal().toBuilder();
    BrokerIdentity local = context.loop().identity();
    if (unclean
        && quorum.listHolderIndexes().isEmpty()
        && !isListed(local)
        && replicas.size() == ReplicaSet.FULL_SIZE) {
      // The shard keeps this segment, and repairs only one that has a live replica.
      listReplica(seal, local);
    }
    callback.accept(Result.ofValue(new SegmentEnd(seal.build(), end.producers())));
  }

  /**
   * Lists the rebuilt replica as the only complete one. Any other may be damaged, and reports
   * itself once it has checked. If none does, {@link UncleanSegmentRebuilder} completes the
   * segment.
   */
  private void completeUncleanSeal(Seal.Builder seal, ProducerTable producers) {
    BrokerIdentity local = context.loop().identity();
    Optional<UncleanRebuild.Source> remoteCopy =
        unlistedCopies.stream()
            .filter(copy -> !context.isLocalBroker(copy.replica().getBrokerId()))
            .max(Comparator.comparingLong(UncleanRebuild.Source::endOffset));
    int listedIndex =
        ReplicaSet.fromSegment(state.getActiveSegment()).findIndex(local.getStorageId());
    if (listedIndex >= 0) {
      seal.setCompleteReplicaMask(1 << listedIndex);
    } else if (!context.loop().membership().isAdmitted() && remoteCopy.isPresent()) {
      // A new directory joins only once every sealed segment has a copy on a member.
      listReplica(seal, remoteCopy.get().replica());
    } else {
      int index = listReplica(seal, local);
      seal.setCompleteReplicaMask(index < 0 ? 0 : 1 << index);
    }
    callback.accept(Result.ofValue(new SegmentEnd(seal.build(), producers)));
  }

  /** Adds {@code broker} to {@code seal}. Returns its index, or -1 if the shard cannot list it. */
  private int listReplica(Seal.Builder seal, BrokerIdentity broker) {
    // A set names each broker once, so a new directory must replace its broker's previous one.
    int previousIndex =
        replicas.stream().map(BrokerIdentity::getBrokerId).toList().indexOf(broker.getBrokerId());
    boolean hasVacancy = replicas.size() < ReplicaSet.FULL_SIZE;
    if (hasVacancy && previousIndex >= 0) {
      return -1;
    }
    seal.setAddedReplica(broker.toBuilder().clearIncarnation());
    if (hasVacancy) {
      return replicas.size();
    }
    seal.setReplacedReplicaIndex(Math.max(0, previousIndex));
    return seal.getReplacedReplicaIndex();
  }

  /**
   * Takes the end of the local replica. A concurrent recovery may have made it longer than every
   * reply, which is as safe, and the size and producer state are known only at this end.
   */
  private void selectEnd() {
    StoredSegment stored = context.loop().store().findSegment(segmentId);
    if (stored == null || stored.isDamaged()) {
      failAttempt("the local replica is deleted or damaged");
      return;
    }
    Seal.Builder seal = describeEnd(stored);
    ProducerTable followedState = recoveries.followers.computeProducerState(segmentId);
    ProducerCheckpoint local = recoveries.getCheckpoints().getLoadedCheckpoint(segmentId);
    if (followedState != null) {
      syncLocalReplica(seal, followedState);
    } else if (quorum.listHolderIndexes().contains(0)) {
      recoveries
          .getCheckpoints()
          .fetchCheckpoint(
              segmentId,
              replicas.getFirst().getBrokerId(),
              checkpoint ->
                  scanReplica(
                      stored,
                      seal,
                      local.getEndOffset() > checkpoint.getEndOffset() ? local : checkpoint));
    } else {
      scanReplica(stored, seal, local);
    }
  }

  private void scanReplica(StoredSegment stored, Seal.Builder seal, ProducerCheckpoint checkpoint) {
    int nowSeconds = context.ticker().getSeconds();
    long offset = checkpoint.getEndOffset();
    boolean usable = offset > stored.getBaseOffset() && offset <= seal.getEndOffset();
    ProducerTable table =
        usable
            ? ProducerSnapshots.restoreCheckpoint(checkpoint, nowSeconds)
            : ProducerSnapshots.restoreTable(state, nowSeconds);
    recoveries.scans.submitScan(
        new ProducerScans.Scan(
            stored,
            usable ? offset : stored.getBaseOffset(),
            seal.getEndOffset(),
            table,
            Result.forwardFailure(callback, _ -> syncLocalReplica(seal, table))));
  }

  private void syncLocalReplica(Seal.Builder seal, ProducerTable producers) {
    recoveries.awaitDurability(
        Result.forwardFailure(callback, _ -> ensureSecondCopy(seal, producers)));
  }

  private void ensureSecondCopy(Seal.Builder seal, ProducerTable producers) {
    if (unclean) {
      recoveries.lostMarkers.restoreCommits(
          producers.getTransactions(),
          Result.forwardFailure(callback, _ -> completeUncleanSeal(seal, producers)));
      return;
    }
    new SecondCopy(
            context,
            segmentId,
            state.getSealedEndOffset(),
            replicas,
            localIndex,
            quorum,
            copier,
            seal,
            result ->
                callback.accept(
                    result.map(completeSeal -> new SegmentEnd(completeSeal, producers))),
            this::failAsBlocked)
        .ensureSecondCopy();
  }

  private void failAsBlocked() {
    BlockedRecovery blockedRecovery =
        quorum.describeBlockedRecovery(state.getTopicName(), segmentId);
    recoveries.recordBlockedRecovery(blockedRecovery);
    failAttempt(
        "too few replicas are usable: awaitedBrokerIds=%s, lostBrokerIds=%s"
            .formatted(blockedRecovery.awaitedBrokerIds(), blockedRecovery.lostBrokerIds()));
  }

  private void failAttempt(String reason) {
    callback.accept(Result.ofFailure(ErrorCode.RANGE_UNAVAILABLE, reason));
  }
}
