package io.seglog.replication.compaction;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.placement.FailureDomains;
import io.seglog.metadata.operation.TopicConfigs;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.Searches;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.CommitCompaction;
import io.seglog.protocol.message.CompactionPass;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicConfig;
import io.seglog.replication.read.AbortFilter;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One pass over a range: it indexes the dirty keys, and then replaces the segments in offset order,
 * from the range's start. Each replacement is valid by itself, so a pass may fail at any step.
 */
final class RangePass {
  /** A resumed pass may add one input to each output for this many that it has replaced. */
  private static final int REPLACED_COUNT_PER_MERGE = 4;

  private final CompactionContext context;
  private final RangeId rangeId;
  private final RecordSelector selector;
  private final Consumer<Result<Empty>> callback;
  private final long startOffset;
  private TopicConfig config;
  private List<SegmentInfo> segments;
  private int outputEpoch;
  private boolean isIndexComplete;
  private boolean isResumed;

  /** The index of the oldest segment that the current step needs. */
  private int firstInputIndex;

  /** {@code segments} are those that start below the end of the pass. There is at least one. */
  RangePass(
      CompactionContext context,
      RangeId rangeId,
      TopicConfig config,
      CompactionPass pass,
      List<SegmentInfo> segments,
      BiConsumer<RangePass, Result<Empty>> onEnd) {
    this.context = context;
    this.rangeId = rangeId;
    this.config = config;
    this.segments = segments;
    outputEpoch = pass.getOutputEpoch();
    // A gap would use up the selector's window of offsets.
    startOffset =
        segments.stream()
            .filter(segment ->
                segment.getEndOffset() > Math.max(pass.getCleanOffset(), segment.getBaseOffset()))
            .findFirst()
            .map(segment -> Math.max(pass.getCleanOffset(), segment.getBaseOffset()))
            .orElse(pass.getCleanOffset());
    selector =
        context
            .resources()
            .createSelector(pass, startOffset, context.loop().environment().random().nextLong());
    callback =
        result -> {
          selector.closeBatch();
          onEnd.accept(this, result);
        };
  }

  void startPass() {
    indexSegment(
        Searches.findFirstIndex(
            segments.size(), index -> segments.get(index).getEndOffset() > startOffset));
  }

  /**
   * Returns whether retention or a trim has deleted the input of the failed step, and thus all that
   * the pass has read or written, but has left later inputs.
   */
  boolean isOvertaken(long rangeStartOffset) {
    return rangeStartOffset >= segments.get(firstInputIndex).getEndOffset()
        && rangeStartOffset < selector.getEndOffset();
  }

  /**
   * Continues an {@linkplain #isOvertaken overtaken} pass as {@code newPass}, if its index is valid
   * for that. Retention would overtake a pass that built a new index again.
   */
  boolean tryResumePass(TopicConfig newConfig, CompactionPass newPass, List<SegmentInfo> inputs) {
    if (inputs.stream()
            .noneMatch(input ->
                input.getBaseOffset() < Math.min(input.getEndOffset(), selector.getEndOffset()))
        || !selector.tryAdoptPass(newPass)) {
      return false;
    }
    config = newConfig;
    segments = inputs;
    outputEpoch = newPass.getOutputEpoch();
    isResumed = true;
    if (isIndexComplete) {
      startOutput(0);
    } else {
      startPass();
    }
    return true;
  }

  private void indexSegment(int index) {
    if (isWithinPass(index)) {
      firstInputIndex = index;
      scanSegment(index, new Indexer(), () -> indexSegment(index + 1));
    } else {
      isIndexComplete = true;
      context.runTask(selector::finishIndex, Result.forwardFailure(callback, _ -> startOutput(0)));
    }
  }

  private void startOutput(int minIndex) {
    int index = skipEmptySegments(minIndex);
    if (!isWithinPass(index)) {
      callback.accept(Result.ofFailure(ErrorCode.STALE_EPOCH, "no input with records remains"));
      return;
    }
    SegmentInfo input = segments.get(index);
    firstInputIndex = index;
    selectSpreadReplicas(
        Result.forwardFailure(
            callback,
            replicas ->
                copySegment(
                    index,
                    new OutputSegment(
                        context,
                        new SegmentId(rangeId, outputEpoch--),
                        input,
                        replicas,
                        selector))));
  }

  /**
   * A broker whose failure domain is isolated finds followers only there. Nothing moves a sealed
   * segment, so that domain's next outage would make the output unreadable.
   */
  private void selectSpreadReplicas(Consumer<Result<List<Member>>> onSelected) {
    context.selectReplicas(result ->
        onSelected.accept(
            result.flatMap(replicas ->
                isNeedlesslyColocated(replicas)
                    ? Result.ofFailure(
                        ErrorCode.REPLICA_UNAVAILABLE,
                        "an output needs a live broker in another failure domain")
                    : result)));
  }

  private boolean isNeedlesslyColocated(List<Member> replicas) {
    Membership membership = context.loop().membership();
    FailureDomains domains = FailureDomains.of(membership);
    Predicate<Member> isRemote =
        member -> !domains.sharesDomain(replicas.getFirst().getBrokerId(), member.getBrokerId());
    return replicas.stream().noneMatch(isRemote)
        && membership.listMembers().stream()
            .filter(isRemote)
            .anyMatch(member ->
                member.state() == BrokerState.ACTIVE
                    && !member.load().getRefusesSegments()
                    && !membership.isLost(member.identity()));
  }

  private void copySegment(int index, OutputSegment output) {
    scanSegment(
        index,
        output,
        () -> {
          if (isWithinPass(index + 1)
              && hasTimeToMerge(index + 1)
              && canMerge(output, segments.get(index + 1))) {
            copySegment(index + 1, output);
          } else {
            output.finishOutput(
                segments.get(index),
                Result.forwardFailure(callback, commit -> commitOutput(commit, index + 1)));
          }
        });
  }

  /** An output must be committed before retention deletes its first input. */
  private boolean hasTimeToMerge(int index) {
    return !isResumed || index - firstInputIndex <= firstInputIndex / REPLACED_COUNT_PER_MERGE;
  }

  /**
   * An output expires with its last input. Fixed intervals of seal times keep repeated merges from
   * postponing the expiry of a record by more than the retention margin.
   */
  private boolean canMerge(OutputSegment output, SegmentInfo next) {
    SegmentInfo first = output.getFirstInput();
    long marginMillis = TopicConfigs.computeRetentionMarginMillis(config);
    return output.getSizeBytes() <= config.getSegmentBytes() / 2
        && !first.getUnclean()
        && !next.getUnclean()
        && first.getSealedAtMillis() / marginMillis == next.getSealedAtMillis() / marginMillis;
  }

  private void commitOutput(CommitCompaction.Builder commit, int nextIndex) {
    boolean isLast = !isWithinPass(skipEmptySegments(nextIndex));
    if (isLast) {
      commit
          .setCleanOffset(selector.getEndOffset())
          .setHasTombstones(selector.hasTombstones())
          .setHasLastTombstone(selector.hasLastTombstone());
    }
    context.callShard(
        Operation.newBuilder().setCommitCompaction(commit),
        Result.forwardFailure(
            callback,
            _ -> {
              context.writtenBytes().add(commit.getSizeBytes());
              if (isLast) {
                context.indexedRecords().add(selector.getIndexedRecordCount());
                callback.accept(Result.DONE);
              } else {
                startOutput(nextIndex);
              }
            }));
  }

  /** An unclean seal can leave an empty segment, which no output replaces. */
  private int skipEmptySegments(int minIndex) {
    int index = minIndex;
    while (index < segments.size()
        && segments.get(index).getBaseOffset() == segments.get(index).getEndOffset()) {
      index++;
    }
    return index;
  }

  private boolean isWithinPass(int index) {
    return index < segments.size() && segments.get(index).getBaseOffset() < selector.getEndOffset();
  }

  private void scanSegment(int index, SegmentScan.Handler handler, Runnable onSuccess) {
    SegmentInfo segment = segments.get(index);
    Consumer<Result<Empty>> done = Result.forwardFailure(callback, _ -> onSuccess.run());
    // A segment without survivors completes inline, so a direct call could recurse once per
    // segment.
    context
        .reader()
        .getAbortScanner()
        .findAborts(
            rangeId,
            segment,
            segment.getBaseOffset(),
            segment.getEndOffset(),
            Result.forwardFailure(
                callback,
                aborts ->
                    context
                        .getEventLoop()
                        .execute(
                            new SegmentScan(
                                    context,
                                    rangeId,
                                    segment,
                                    new AbortFilter(aborts),
                                    handler,
                                    done)
                                ::runStep)));
  }

  private final class Indexer implements SegmentScan.Handler {
    @Override
    public long skipOffsets(long offset) {
      return Math.max(offset, startOffset) < selector.getEndOffset()
          ? Math.max(offset, startOffset)
          : Long.MAX_VALUE;
    }

    @Override
    public boolean processBatch(BatchView batch) {
      selector.indexBatch(batch);
      return true;
    }
  }
}
