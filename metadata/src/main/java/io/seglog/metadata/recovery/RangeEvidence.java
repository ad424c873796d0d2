package io.seglog.metadata.recovery;

import io.seglog.metadata.recovery.ShardInventory.Copy;
import io.seglog.metadata.state.Generations;
import io.seglog.metadata.state.Range;
import io.seglog.metadata.state.RecoveredState;
import io.seglog.metadata.state.RecoveredState.Chain;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.CompactionState;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.ShardGeneration;
import io.seglog.protocol.message.StoredReplica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Compares one range of the source with its data replicas, and selects the segments to keep. */
final class RangeEvidence {
  private final Chain source;
  private final int sourceEpoch;
  private final ShardGeneration sourceGeneration;
  private final CompactionState compaction;
  private final ReplicaLists lists;
  private final long nowMillis;
  private final NavigableMap<Integer, List<Copy>> copiesByEpoch = new TreeMap<>();
  private final Map<Integer, SegmentInfo> knownByEpoch = new HashMap<>();
  private final RecoveryGaps recoveryGaps;

  RangeEvidence(
      Range range,
      ShardGeneration sourceGeneration,
      List<Copy> copies,
      ReplicaLists lists,
      long nowMillis) {
    this.sourceGeneration = sourceGeneration;
    this.lists = lists;
    this.nowMillis = nowMillis;
    source = RecoveredState.describeChain(range);
    sourceEpoch = range.getEpoch();
    compaction = range.getCompaction();
    source.sealed().forEach(segment -> knownByEpoch.put(segment.getEpoch(), segment));
    for (Copy copy : copies) {
      if (!isObsolete(copy.replica())) {
        copiesByEpoch.computeIfAbsent(copy.replica().getEpoch(), _ -> new ArrayList<>()).add(copy);
      }
    }
    recoveryGaps = new RecoveryGaps(sourceEpoch, streamCopies().map(Copy::replica).toList());
  }

  Chain getSource() {
    return source;
  }

  int getSourceEpoch() {
    return sourceEpoch;
  }

  boolean isKnown(SegmentInfo segment) {
    return knownByEpoch.containsKey(segment.getEpoch()) || isSourceActive(segment.getEpoch());
  }

  List<Copy> listCopies(int epoch) {
    return copiesByEpoch.getOrDefault(epoch, List.of());
  }

  Stream<Copy> streamCopies() {
    return copiesByEpoch.values().stream().flatMap(List::stream);
  }

  /** Returns whether {@code replica} has offsets that an earlier recovery has skipped. */
  boolean overlapsRecoveryGap(StoredReplica replica) {
    return recoveryGaps.limitEndOffset(replica.getBaseOffset(), replica.getEndOffset())
        < replica.getEndOffset();
  }

  /** Returns whether the replicas prove a committed change that the source lacks. */
  boolean showsLaterChange() {
    return showsLaterSegment() || source.sealed().stream().anyMatch(this::isDeleted);
  }

  /** Returns whether all copies of {@code segment} are gone, and at least one by a deletion. */
  boolean isDeleted(SegmentInfo segment) {
    return listCopies(segment.getEpoch()).isEmpty()
        && lists.wasDeletedSomewhere(segment, List.of());
  }

  /**
   * Returns the source's active segment if its replicas should recover it as usual. One that only
   * missing directories hold waits for them, since nothing of it could be served. With {@code
   * mayLag}, one that two replicas lack may have been sealed and deleted. One that its running
   * leader lacks was deleted or never opened.
   */
  Optional<SegmentInfo> findActiveSegment(boolean mayLag) {
    return source
        .active()
        .filter(segment -> !showsEndOf(segment))
        .filter(segment ->
            listCopies(segment.getEpoch()).isEmpty()
                ? !lists.inventory().isRunning(segment.getReplicas(0))
                    && (!mayLag || countReplicas(segment, lists.inventory()::isExamined) < 2)
                    && (!isFullyExamined(segment) || canRecoverItself(segment))
                : canRecoverItself(segment));
  }

  /**
   * Returns whether the leader's seal, or a fence quorum, is possible without the missing
   * directories.
   */
  private boolean canRecoverItself(SegmentInfo active) {
    ShardInventory inventory = lists.inventory();
    return inventory.isRunning(active.getReplicas(0))
        || countReplicas(active, inventory::isRunning) >= active.getReplicasCount() - 1
        || (isFullyExamined(active) && !isBlockedByRestore(active));
  }

  private boolean isFullyExamined(SegmentInfo segment) {
    return countReplicas(segment, lists.inventory()::isExamined) == segment.getReplicasCount();
  }

  /** A fence quorum counts a restored replica as lost, like a damaged one, and tolerates one. */
  private boolean isBlockedByRestore(SegmentInfo active) {
    long outdatedCount = countReplicas(active, lists::isOutdated);
    return outdatedCount > 1
        || (outdatedCount == 1
            && listCopies(active.getEpoch()).stream()
                .anyMatch(
                    copy -> copy.replica().getDamaged() && !lists.isOutdated(copy.storage())));
  }

  private static long countReplicas(SegmentInfo segment, Predicate<BrokerIdentity> filter) {
    return segment.getReplicasList().stream().filter(filter).count();
  }

  /** Returns the highest offset at which any segment is known to have begun. */
  long findMaxBaseOffset() {
    return streamCopies()
        .mapToLong(copy -> copy.replica().getBaseOffset())
        .reduce(source.endOffset(), Math::max);
  }

  /**
   * Returns sealed segments in offset order that do not overlap, with uncorrected replicas. The
   * newest outputs of compaction take precedence, since their inputs are deleted or outdated.
   */
  List<SegmentInfo> selectSegments(boolean includesSourceActive) {
    List<SegmentInfo> outputs = listNewOutputs();
    // A pass commits each output before it writes the next, so only the newest can be uncommitted.
    if (!outputs.isEmpty()) {
      List<SegmentInfo> earlier =
          selectSegments(outputs.subList(1, outputs.size()), includesSourceActive);
      if (hasIntactInputs(outputs.getFirst(), earlier)) {
        return earlier;
      }
    }
    return selectSegments(outputs, includesSourceActive);
  }

  /** Returns whether {@code segments} cover {@code output}, and show no sign of its commit. */
  private boolean hasIntactInputs(SegmentInfo output, List<SegmentInfo> segments) {
    long nextOffset = output.getBaseOffset();
    for (SegmentInfo input : segments) {
      if (input.getBaseOffset() == nextOffset && nextOffset < output.getEndOffset()) {
        List<Copy> copies = listCopies(input.getEpoch());
        boolean isIntact =
            output.getEpoch() == compaction.getOutputEpoch()
                ? !lists.wasDeletedSomewhere(input, copies)
                : copies.size() >= ReplicaSet.FULL_SIZE;
        if (!isIntact || !lists.isReadable(lists.correctReplicas(input, copies))) {
          return false;
        }
        nextOffset = input.getEndOffset();
      }
    }
    return nextOffset >= output.getEndOffset();
  }

  private List<SegmentInfo> selectSegments(
      List<SegmentInfo> outputs, boolean includesSourceActive) {
    var segmentsByBase = new TreeMap<Long, SegmentInfo>();
    outputs.forEach(output -> addUnlessOverlapping(segmentsByBase, output));
    var segments = new ArrayList<>(source.sealed());
    segments.replaceAll(segment ->
        segment.getEpoch() < 0 || isSuperseded(segment.getEpoch())
            ? segment
            : applySealMark(segment));
    copiesByEpoch.tailMap(0, true).keySet().stream()
        .filter(epoch -> !knownByEpoch.containsKey(epoch))
        .filter(epoch -> includesSourceActive || !isSourceActive(epoch))
        .forEach(epoch -> segments.add(describeCopies(epoch)));
    // A successor's base offset is the applied end, which an uncommitted suffix may exceed.
    long nextBaseOffset = Long.MAX_VALUE;
    for (SegmentInfo segment : segments.reversed()) {
      long endOffset =
          recoveryGaps.limitEndOffset(
              segment.getBaseOffset(), Math.min(segment.getEndOffset(), nextBaseOffset));
      nextBaseOffset = Math.min(nextBaseOffset, segment.getBaseOffset());
      if (endOffset > segment.getBaseOffset()
          || Objects.equals(segment, knownByEpoch.get(segment.getEpoch()))) {
        addUnlessOverlapping(segmentsByBase, segment.toBuilder().setEndOffset(endOffset).build());
      }
    }
    return List.copyOf(segmentsByBase.values());
  }

  private boolean showsLaterSegment() {
    return source.active().filter(this::showsEndOf).isPresent()
        || copiesByEpoch.keySet().stream()
            .anyMatch(epoch ->
                !knownByEpoch.containsKey(epoch)
                    && !isSourceActive(epoch)
                    && epoch != compaction.getOutputEpoch());
  }

  private boolean showsEndOf(SegmentInfo active) {
    List<Copy> copies = listCopies(active.getEpoch());
    ReplicaSet listed = ReplicaSet.fromSegment(active);
    // A repair has moved the segment, which follows its seal.
    boolean hasOtherReplicas =
        !copies.isEmpty()
            && copies.stream()
                .allMatch(copy -> listed.findIndex(copy.storage().getStorageId()) < 0);
    return hasOtherReplicas
        || copiesByEpoch.higherKey(active.getEpoch()) != null
        || streamCopies()
            .anyMatch(copy ->
                copy.replica().getEpoch() == active.getEpoch()
                    ? copy.replica().hasSealedEndOffset()
                    : copy.replica().getEpoch() < 0
                        && copy.replica().getEndOffset() > active.getBaseOffset());
  }

  private boolean isSourceActive(int epoch) {
    return epoch == sourceEpoch && source.active().isPresent();
  }

  /**
   * Returns whether an earlier recovery has decided the offsets of {@code epoch}. A replica that
   * has returned since may reach into that recovery's gap.
   */
  private boolean isSuperseded(int epoch) {
    return Generations.predatesRecovery(sourceGeneration, epoch)
        && !Generations.predatesRecovery(sourceGeneration, sourceEpoch);
  }

  /** Returns whether the source knows that the replica's segment is deleted or was abandoned. */
  private boolean isObsolete(StoredReplica replica) {
    int epoch = replica.getEpoch();
    if (knownByEpoch.containsKey(epoch) || isSourceActive(epoch)) {
      return false;
    }
    if (isSuperseded(epoch)) {
      return true;
    }
    if (epoch < 0) {
      return epoch > compaction.getOutputEpoch()
          || (epoch == compaction.getOutputEpoch() && !compaction.hasCompactor());
    }
    return epoch <= sourceEpoch && replica.getSealedEndOffset() <= source.endOffset();
  }

  /** Returns the outputs that were written to their end, newest first. */
  private List<SegmentInfo> listNewOutputs() {
    return copiesByEpoch.headMap(0).entrySet().stream()
        .filter(entry -> !knownByEpoch.containsKey(entry.getKey()))
        .filter(entry ->
            entry.getValue().stream()
                .map(Copy::replica)
                .anyMatch(replica -> isWhole(replica) && !overlapsRecoveryGap(replica)))
        .map(entry -> describeCopies(entry.getKey()))
        .toList();
  }

  private static boolean isWhole(StoredReplica replica) {
    return replica.hasSealedEndOffset()
        && replica.getEndOffset() >= replica.getSealedEndOffset()
        && !replica.getDamaged();
  }

  /** Takes the end from a replica that knows the applied seal, or else from the longest. */
  private SegmentInfo describeCopies(int epoch) {
    StoredReplica longest =
        listCopies(epoch).stream()
            .map(Copy::replica)
            .max(Comparator.comparingLong(StoredReplica::getEndOffset))
            .orElseThrow();
    var segment =
        SegmentInfo.newBuilder()
            .setEpoch(epoch)
            .setBaseOffset(longest.getBaseOffset())
            .setEndOffset(longest.getEndOffset())
            .setSizeBytes(longest.getSizeBytes())
            .setMaxTimestamp(longest.getMaxTimestamp())
            .setOpenedAtMillis(nowMillis)
            .setSealedAtMillis(nowMillis);
    if (isSourceActive(epoch)) {
      for (BrokerIdentity replica : source.active().orElseThrow().getReplicasList()) {
        segment.addReplicas(replica.toBuilder().clearIncarnation());
      }
    }
    return applySealMark(segment.build());
  }

  private SegmentInfo applySealMark(SegmentInfo segment) {
    return listCopies(segment.getEpoch()).stream()
        .map(Copy::replica)
        .filter(StoredReplica::hasSealedEndOffset)
        .findFirst()
        .map(replica -> segment.toBuilder().setEndOffset(replica.getSealedEndOffset()).build())
        .orElse(segment);
  }

  private static void addUnlessOverlapping(
      NavigableMap<Long, SegmentInfo> segmentsByBase, SegmentInfo segment) {
    var previous =
        segmentsByBase.lowerEntry(Math.max(segment.getEndOffset(), segment.getBaseOffset() + 1));
    if (segment.getEndOffset() >= segment.getBaseOffset()
        && (previous == null || previous.getValue().getEndOffset() <= segment.getBaseOffset())) {
      segmentsByBase.put(segment.getBaseOffset(), segment);
    }
  }
}
