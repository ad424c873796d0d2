package io.seglog.metadata.state;

import com.google.protobuf.ByteString;
import io.seglog.protocol.Segments;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.Seal;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.ShardGeneration;
import io.seglog.protocol.message.shard.ChainRecord;
import io.seglog.protocol.message.shard.GroupRecord;
import io.seglog.protocol.message.shard.RangeRecord;
import io.seglog.protocol.message.shard.TopicRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Turns a temporary copy of a shard's last known state into the first state of a generation. */
public final class RecoveredState {
  /** Exceeds the number of commands in any lost log. */
  private static final long COUNTER_MARGIN = 1L << 40;

  /**
   * The offsets of one range. A base offset, or {@code endOffset}, that exceeds the previous
   * segment's end does so by one gap.
   *
   * @param endOffset the base offset of the active or next segment
   */
  public record Chain(
      long startOffset, List<SegmentInfo> sealed, long endOffset, Optional<SegmentInfo> active) {}

  private final ShardState state;
  private final ShardGeneration generation;
  private final long counterIncrement;

  /** Takes over {@code state}. Only the number and the first epoch of {@code generation} count. */
  public RecoveredState(ShardState state, ShardGeneration generation) {
    this.state = state;
    this.generation = generation;
    counterIncrement =
        COUNTER_MARGIN * (generation.getNumber() - state.getGeneration().getNumber());
  }

  public static Chain describeChain(Range range) {
    SegmentChain chain = range.getChain();
    return new Chain(
        range.getStartOffset(),
        chain == null
            ? List.of()
            : IntStream.range(0, chain.getSegmentCount()).mapToObj(chain::getSegment).toList(),
        range.getSealedEndOffset(),
        range.findActiveSegment());
  }

  /** Returns an epoch that no range of {@code state} has exceeded, and no output undercut. */
  public static int findMaxEpoch(ShardState state) {
    int maxEpoch = state.getTopics().findMaxEpochFloor();
    for (Topic topic : state.getTopics().listTopics()) {
      for (int index = 0; index < topic.getRangeCount(); index++) {
        Range range = topic.getRange(index);
        maxEpoch =
            Math.max(maxEpoch, Math.max(range.getEpoch(), -range.getCompaction().getOutputEpoch()));
      }
    }
    return maxEpoch;
  }

  /** Adds a topic without ranges that keeps all its records. */
  public Topic addTopic(String name, TopicId topicId, int firstEpoch) {
    return state
        .getTopics()
        .addTopic(
            TopicRecord.newBuilder()
                .setName(name)
                .setTopicId(topicId.toKey())
                .setFirstEpoch(firstEpoch)
                .addConfigOverrides(ConfigEntry.newBuilder().setKey("retention.ms").setValue("-1"))
                .addRequestedKeys("retention.ms"));
  }

  /** Removes a topic that is known to be deleted, with its committed offsets. */
  public void removeTopic(Topic topic, long timeMillis) {
    state.removeDeletedTopic(topic, timeMillis);
  }

  /** Returns {@code source} with {@code chain}, in an epoch that no earlier generation used. */
  public RangeRecord.Builder encodeRange(Range source, Chain chain) {
    RangeRecord.Builder record =
        source.toRecord().toBuilder()
            .setStartOffset(chain.startOffset())
            .setEpoch(chain.active().map(SegmentInfo::getEpoch).orElse(generation.getFirstEpoch()))
            .clearChain();
    if (chain.active().isEmpty()) {
      record.clearActiveSegment();
    }
    if (source.hasCompactionState()) {
      record.getCompactionBuilder().clearCompactor().clearRemovesTombstones();
    }
    return chain.endOffset() == 0 ? record : record.setChain(encodeChain(chain));
  }

  /** Gives {@code topic} the {@code ranges}, and suspends its retention and compaction. */
  public void replaceRanges(Topic topic, List<RangeRecord.Builder> ranges, boolean isDeleting) {
    TopicRecord.Builder record =
        topic.toRecord().toBuilder()
            .setVersion(topic.getVersion() + counterIncrement)
            .setCleanupSuspended(true)
            .clearRanges();
    ranges.forEach(record::addRanges);
    if (!isDeleting) {
      record.clearDeleteRequestId();
    }
    state.getTopics().removeTopic(topic);
    state.getTopics().addTopic(record);
  }

  /** Returns a range that has never had a segment. */
  public static Range createRange(Topic topic, int leaderId) {
    return new Range(topic.getFirstEpoch(), leaderId);
  }

  /** Restarts the retention of each group's offsets, since the lost log may have later commits. */
  public void renewOffsets(long timeMillis) {
    OffsetTable offsets = state.getOffsets();
    List<GroupRecord> records = offsets.listEntries().stream().map(GroupEntry::toRecord).toList();
    offsets.listTopicIds().forEach(offsets::removeEntries);
    for (GroupRecord record : records) {
      long expiryMillis =
          Expiry.computeExpiryMillis(timeMillis, record.getAdvance().getRetentionMillis());
      offsets.addEntry(
          record.toBuilder()
              .setExpiryMillis(Math.max(record.getExpiryMillis(), expiryMillis))
              .build());
    }
  }

  /** Fences the groups' coordinators, and encodes the state. Call it once, and last. */
  public List<ByteString> encodeSnapshot(ShardGeneration completeGeneration) {
    state.startGeneration(completeGeneration, counterIncrement);
    return ShardSnapshots.captureState(state).get();
  }

  private ChainRecord encodeChain(Chain chain) {
    List<SegmentInfo> sealed = chain.sealed();
    long baseOffset = sealed.isEmpty() ? chain.endOffset() : sealed.getFirst().getBaseOffset();
    var segments =
        new SegmentChain(
            state.getTopics().getStorages(),
            ChainRecord.newBuilder().setBaseOffset(baseOffset).build());
    var outputEpochs = new ArrayList<Integer>();
    for (int index = 0; index < sealed.size(); index++) {
      SegmentInfo segment = sealed.get(index);
      long nextOffset =
          index + 1 < sealed.size() ? sealed.get(index + 1).getBaseOffset() : chain.endOffset();
      segments.appendSegment(
          segment.toBuilder().setEpoch(Segments.getFirstEpoch(segment)).build(),
          Seal.newBuilder()
              .setEndOffset(segment.getEndOffset())
              .setSizeBytes(segment.getSizeBytes())
              .setMaxTimestamp(segment.getMaxTimestamp())
              .setCompleteReplicaMask(segment.getCompleteReplicaMask())
              .setUnclean(segment.getUnclean())
              .build(),
          nextOffset > segment.getEndOffset(),
          segment.getSealedAtMillis());
      if (segments.getBaseOffset(index + 1) != nextOffset) {
        throw new AssertionError(
            "epoch=%d has endOffset=%d, and nextOffset=%d does not follow it"
                .formatted(segment.getEpoch(), segment.getEndOffset(), nextOffset));
      }
      if (segment.hasFirstEpoch()) {
        outputEpochs.addAll(List.of(segment.getFirstEpoch(), segment.getEpoch()));
      }
    }
    return segments.toRecord().toBuilder().addAllOutputEpochs(outputEpochs).build();
  }
}
