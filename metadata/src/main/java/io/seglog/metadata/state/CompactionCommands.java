package io.seglog.metadata.state;

import static java.util.Objects.requireNonNull;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommitCompaction;
import io.seglog.protocol.message.CompactionPass;
import io.seglog.protocol.message.CompactionState;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.StartCompaction;
import java.util.stream.IntStream;

/**
 * The commands of compaction. Each output epoch is given out once, so an output has one writer, and
 * only the lowest epoch can be committed, so a range has one pass at a time.
 */
final class CompactionCommands {
  /** The first version in which a start needs a compactor, and a last tombstone is recorded. */
  private static final int PASS_RULES_COMMAND_VERSION = 4;

  private CompactionCommands() {}

  static Result<Reply> startPass(Topic topic, StartCompaction request, CommandContext context) {
    int rangeIndex = request.getRange().getIndex();
    Range range = topic.getRange(rangeIndex);
    endPass(range);
    if (!request.hasCompactor() && context.version() >= PASS_RULES_COMMAND_VERSION) {
      return Reply.EMPTY;
    }
    long nowMillis = context.timeMillis();
    CompactionSchedule schedule = CompactionSchedule.findSchedule(topic, rangeIndex).orElse(null);
    if (schedule == null || schedule.computeDueMillis(request.getMaxEndOffset()) > nowMillis) {
      return Reply.EMPTY;
    }
    CompactionState state =
        allocateOutput(range.getCompaction(), context)
            .setCompactor(request.getCompactor())
            .setRemovesTombstones(schedule.computeTombstoneExpiryMillis() <= nowMillis)
            .build();
    range.setCompaction(state);
    var pass =
        CompactionPass.newBuilder()
            .setOutputEpoch(state.getOutputEpoch())
            .setCleanOffset(state.getCleanOffset())
            .setEndOffset(schedule.findEndOffset(request.getMaxEndOffset(), nowMillis))
            .setTombstoneOffset(state.getRemovesTombstones() ? state.getTombstoneOffset() : 0)
            .setLastOffset(schedule.findRecordEndOffset() - 1);
    return Result.ofValue(OperationResult.newBuilder().setCompactionPass(pass)::build);
  }

  static Result<Reply> commitOutput(
      Topic topic, CommitCompaction output, boolean hasLostReplica, CommandContext context) {
    RangeId rangeId = RangeId.fromKey(output.getRange());
    Range range = topic.getRange(rangeId.index());
    SegmentChain chain = range.getChain();
    if (chain != null && chain.findIndexByEpoch(output.getOutputEpoch()) >= 0) {
      return Reply.EMPTY;
    }
    if (chain == null || !isPendingOutput(range, output.getOutputEpoch())) {
      return createRefusal(output, "its pass has ended");
    }
    int firstIndex = chain.findIndexByEpoch(output.getFirstInputEpoch());
    int lastIndex = chain.findIndexByEpoch(output.getLastInputEpoch());
    if (firstIndex < 0 || lastIndex < firstIndex || hasLostReplica) {
      endPass(range);
      return createRefusal(
          output, hasLostReplica ? "a replica may be lost" : "an input is deleted");
    }
    IntStream.rangeClosed(firstIndex, lastIndex)
        .mapToObj(chain::getSegment)
        .forEach(context.createDeletionReporter(rangeId));
    context
        .rangeMemory()
        .updateRange(
            range,
            () -> {
              chain.replaceSegments(firstIndex, lastIndex, output);
              // A pass replaces the segments in offset order, from the range's start.
              range.removeAborts(chain.getEndOffset(firstIndex));
            });
    context.storages().toggleDigests(rangeId, chain.getSegment(firstIndex));
    if (output.hasCleanOffset()) {
      completePass(range, output, context);
      context.reportRangeExpiry(topic, rangeId.index());
    } else {
      range.setCompaction(allocateOutput(range.getCompaction(), context).build());
    }
    return Reply.EMPTY;
  }

  /** Makes the output that is being written, if any, deletable and impossible to commit. */
  static void endPass(Range range) {
    if (range.getCompaction().hasCompactor()) {
      range.setCompaction(
          range.getCompaction().toBuilder().clearCompactor().clearRemovesTombstones().build());
    }
  }

  static boolean isPendingOutput(Range range, int epoch) {
    return range.getCompaction().hasCompactor() && range.getCompaction().getOutputEpoch() == epoch;
  }

  /** A waiting tombstone keeps its time, or frequent passes would postpone its removal for ever. */
  private static void completePass(Range range, CommitCompaction output, CommandContext context) {
    CompactionState.Builder state =
        range.getCompaction().toBuilder().setCleanOffset(output.getCleanOffset());
    if (state.getRemovesTombstones()
        || state.getTombstoneOffset() <= requireNonNull(range.getChain()).getBaseOffset(0)) {
      boolean awaitsLaterRecord =
          output.getHasLastTombstone()
              && !output.getHasTombstones()
              && context.version() >= PASS_RULES_COMMAND_VERSION;
      state
          .setTombstoneOffset(
              output.getHasTombstones() || awaitsLaterRecord ? output.getCleanOffset() : 0)
          .setAwaitsLaterRecord(awaitsLaterRecord)
          .clearHasLaterTombstones()
          .setTombstoneMillis(context.timeMillis());
    } else if (context.version() >= PASS_RULES_COMMAND_VERSION
        && (output.getHasTombstones() || output.getHasLastTombstone())) {
      state.setHasLaterTombstones(true);
    }
    range.setCompaction(state.build());
    endPass(range);
  }

  private static CompactionState.Builder allocateOutput(
      CompactionState state, CommandContext context) {
    return state.toBuilder()
        .setOutputEpoch(
            Math.min(
                Math.decrementExact(state.getOutputEpoch()),
                -context.generation().getFirstEpoch()));
  }

  private static Result<Reply> createRefusal(CommitCompaction output, String reason) {
    return Result.ofFailure(
        ErrorCode.STALE_EPOCH,
        "output_epoch=%d cannot be committed, because %s"
            .formatted(output.getOutputEpoch(), reason));
  }
}
