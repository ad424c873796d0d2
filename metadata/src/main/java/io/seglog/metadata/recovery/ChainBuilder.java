package io.seglog.metadata.recovery;

import io.seglog.metadata.recovery.ShardInventory.Copy;
import io.seglog.metadata.state.RecoveredState.Chain;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.SegmentInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Joins the surviving segments of one range into a chain that covers each of its offsets once. */
final class ChainBuilder {
  /**
   * What holds for the whole shard.
   *
   * @param mayLag the source may lack more than the last moments of the lost log
   * @param mayHideSegments the missing directories may hold a segment of which nothing is known
   * @param mayMissMoves a replica that the source lists may be absent because a repair moved it
   * @param missedRecoveryCount how many recoveries can have followed the source
   * @param previousFirstEpoch the first epoch of the last of those
   */
  record Findings(
      boolean mayLag,
      boolean mayHideSegments,
      boolean mayMissMoves,
      int missedRecoveryCount,
      int previousFirstEpoch) {}

  private static final long GAP_SIZE = Segments.MAX_RECORD_COUNT;

  private final RangeEvidence evidence;
  private final Chain source;
  private final ReplicaLists lists;
  private final Findings findings;
  private final long nowMillis;
  private final List<SegmentInfo> sealed = new ArrayList<>();
  private long endOffset;
  private int lastEpoch;
  private boolean gapAdded;

  ChainBuilder(RangeEvidence evidence, ReplicaLists lists, Findings findings, long nowMillis) {
    this.evidence = evidence;
    this.lists = lists;
    this.findings = findings;
    this.nowMillis = nowMillis;
    source = evidence.getSource();
  }

  /** Call it once. {@code topicFirstEpoch} precedes the epoch of every segment. */
  Chain buildChain(int topicFirstEpoch) {
    // The seal of an active segment leaves at most one gap.
    Optional<SegmentInfo> active =
        evidence.findActiveSegment(findings.mayLag()).filter(_ -> countMissedGaps() == 0);
    List<SegmentInfo> selected = evidence.selectSegments(active.isEmpty());
    long minEndOffset = active.isPresent() ? source.endOffset() : evidence.findMaxBaseOffset();
    List<SegmentInfo> segments =
        selected.subList(countDeletedPrefix(selected, minEndOffset), selected.size());
    lastEpoch = topicFirstEpoch;
    endOffset =
        source.sealed().isEmpty() ? source.endOffset() : source.sealed().getFirst().getBaseOffset();
    long startOffset = source.startOffset();
    long firstOffset = segments.isEmpty() ? minEndOffset : segments.getFirst().getBaseOffset();
    boolean hasDeletedPrefix = segments.size() < selected.size();
    if (firstOffset < endOffset || hasDeletedPrefix || !findings.mayHideSegments()) {
      // Retention or a trim has removed the earlier offsets.
      startOffset = firstOffset > endOffset ? Math.max(startOffset, firstOffset) : startOffset;
      endOffset = firstOffset;
    }
    int lastEpochLimit = active.map(SegmentInfo::getEpoch).orElse(Integer.MAX_VALUE);
    int[] epochLimits = computeEpochLimits(segments, lastEpochLimit);
    for (int index = 0; index < segments.size(); index++) {
      fillOffsets(segments.get(index).getBaseOffset(), epochLimits[index]);
      addSegment(segments.get(index));
    }
    fillOffsets(minEndOffset, lastEpochLimit);
    gapAdded = findings.mayHideSegments() || (active.isEmpty() && mayLackTail(startOffset));
    if (active.isEmpty()) {
      // A trim can precede the seal, so the lost records may reach beyond every replica.
      startOffset = Math.min(startOffset, endOffset);
      int gapCount = countMissedGaps() + (gapAdded ? 1 : 0);
      gapAdded = gapCount > 0;
      fillOffsets(endOffset + gapCount * GAP_SIZE, lastEpochLimit);
    }
    sealed.replaceAll(
        segment -> lists.correctReplicas(segment, evidence.listCopies(segment.getEpoch())));
    return new Chain(startOffset, sealed, endOffset, active);
  }

  /** Only a later segment shows the gap of a recovery, which consumers cross without one. */
  private int countMissedGaps() {
    return evidence
            .streamCopies()
            .anyMatch(copy -> copy.replica().getEpoch() >= findings.previousFirstEpoch())
        ? 0
        : findings.missedRecoveryCount();
  }

  /**
   * Counts the oldest segments that retention or a trim has removed. A broker that missed this
   * still has some, which would otherwise precede offsets at which every consumer stops.
   */
  private int countDeletedPrefix(List<SegmentInfo> segments, long minEndOffset) {
    int count = 0;
    for (int index = 0; index < segments.size(); index++) {
      SegmentInfo segment = segments.get(index);
      List<Copy> copies = evidence.listCopies(segment.getEpoch());
      if (copies.size() >= ReplicaSet.FULL_SIZE
          || (segment.getEpoch() < 0 && !evidence.isKnown(segment))
          || (findings.mayHideSegments()
              && !copies.isEmpty()
              && (findings.mayMissMoves() || !showsDeletion(index, segment)))) {
        break;
      }
      long nextOffset =
          index + 1 < segments.size()
              ? segments.get(index + 1).getBaseOffset()
              : Math.max(minEndOffset, segment.getEndOffset());
      boolean precedesHole = (nextOffset - segment.getEndOffset()) % GAP_SIZE != 0;
      if (evidence.isDeleted(segment)
          || (precedesHole && (!findings.mayHideSegments() || showsDeletion(index, segment)))) {
        count = index + 1;
      }
    }
    return count;
  }

  /**
   * Returns whether an examined replica of the segment at {@code index} is absent. Deletion starts
   * with the oldest segment, which must therefore have had that replica.
   */
  private boolean showsDeletion(int index, SegmentInfo segment) {
    List<Copy> copies = evidence.listCopies(segment.getEpoch());
    return index == 0
        ? lists.wasDeletedSomewhere(segment, copies)
        : lists.isAbsentSomewhere(segment, copies);
  }

  /** Returns whether the range continues after a new gap, now or after its active segment. */
  boolean hasNewGap() {
    return gapAdded;
  }

  /**
   * Returns whether later segments may have come and gone, or damage may hide the last records.
   * Deletion proceeds in offset order, so an undeleted last segment excludes the former.
   */
  private boolean mayLackTail(long startOffset) {
    if (sealed.isEmpty() || startOffset > endOffset) {
      return findings.mayLag() || source.active().isPresent();
    }
    SegmentInfo last = sealed.getLast();
    List<Copy> copies = evidence.listCopies(last.getEpoch());
    boolean hasKnownEnd =
        source.sealed().contains(last)
            ? source.active().isEmpty()
            : copies.stream().anyMatch(copy -> copy.replica().hasSealedEndOffset());
    long damagedCount = copies.stream().filter(copy -> copy.replica().getDamaged()).count();
    return hasKnownEnd
        ? findings.mayLag() && lists.wasDeletedSomewhere(last, copies)
        : damagedCount + lists.missingStorages().size() > 1;
  }

  /** Returns for each segment the highest first epoch that leaves one to each later segment. */
  private static int[] computeEpochLimits(List<SegmentInfo> segments, int lastEpochLimit) {
    int[] limits = new int[segments.size()];
    int limit = lastEpochLimit;
    for (int index = segments.size() - 1; index >= 0; index--) {
      int firstEpoch = Segments.getFirstEpoch(segments.get(index));
      limit = firstEpoch < 0 ? limit - 1 : firstEpoch;
      limits[index] = limit;
    }
    return limits;
  }

  /** An output gets the lowest possible first epoch, which reports no truncation to a consumer. */
  private void addSegment(SegmentInfo segment) {
    SegmentInfo added =
        Segments.getFirstEpoch(segment) < 0
            ? segment.toBuilder().setFirstEpoch(lastEpoch + 1).build()
            : segment;
    sealed.add(added);
    lastEpoch = Segments.getFirstEpoch(added);
    endOffset = added.getEndOffset();
  }

  /**
   * Covers the offsets up to {@code nextOffset}, with epochs below {@code epochLimit}. Whole
   * multiples of the gap size stem from unclean seals, and the rest is a segment without a replica.
   */
  private void fillOffsets(long nextOffset, int epochLimit) {
    long lostCount = (nextOffset - endOffset) % GAP_SIZE;
    if (lostCount > 0) {
      addLostSegment(endOffset + lostCount, epochLimit);
    }
    while (endOffset < nextOffset) {
      if (!sealed.isEmpty() && sealed.getLast().getEndOffset() < endOffset) {
        // A segment has at most one gap after it.
        addLostSegment(endOffset, epochLimit);
      }
      endOffset += GAP_SIZE;
    }
  }

  /** Guesses the epoch, so that a broker which returns with that segment completes it. */
  private void addLostSegment(long lostEndOffset, int epochLimit) {
    int sourceEpoch = evidence.getSourceEpoch() - (source.active().isPresent() ? 1 : 0);
    int epoch = 1 + Math.max(lastEpoch, endOffset >= source.endOffset() ? sourceEpoch : 0);
    // A replica with that epoch belongs to other offsets.
    while (!evidence.listCopies(epoch).isEmpty()) {
      epoch++;
    }
    if (epoch < epochLimit) {
      addSegment(
          SegmentInfo.newBuilder()
              .setEpoch(epoch)
              .setBaseOffset(endOffset)
              .setEndOffset(lostEndOffset)
              .setMaxTimestamp(-1)
              .setOpenedAtMillis(nowMillis)
              .setSealedAtMillis(nowMillis)
              .build());
    } else {
      // The last segment was longer than its examined replicas.
      if (!sealed.isEmpty()) {
        sealed.add(sealed.removeLast().toBuilder().setEndOffset(lostEndOffset).build());
      }
      endOffset = lostEndOffset;
    }
  }
}
