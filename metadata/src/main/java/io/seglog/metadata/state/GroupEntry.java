package io.seglog.metadata.state;

import io.netty.buffer.ByteBufUtil;
import io.seglog.protocol.message.AdvanceGroupEpoch;
import io.seglog.protocol.message.CommitOffsets;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.EndPendingOffsets;
import io.seglog.protocol.message.GroupOffsets;
import io.seglog.protocol.message.PendingOffsets;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.shard.GroupRecord;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The epoch, the committed offsets and the start positions of one group in one topic. */
final class GroupEntry {
  /** Estimated heap of an entry with no offsets, including its keys. */
  static final int EMPTY_SIZE_BYTES = 512;

  private static final int OFFSET_SIZE_BYTES = 96;

  private final Map<Integer, CommittedOffset> offsetsByRange = new TreeMap<>();
  private final EntryStarts starts;
  private final PendingOffsetList pending;
  private AdvanceGroupEpoch advance;
  private long epoch;
  private long lastSequence;
  private long expiryMillis;
  private boolean hasMembers;
  private boolean coordinatorChanged;
  private long sizeBytes = EMPTY_SIZE_BYTES;
  private long encodingBytes;

  GroupEntry(GroupRecord record) {
    advance = record.getAdvance();
    epoch = record.getOffsets().getEpoch();
    lastSequence = record.getLastSequence();
    expiryMillis = record.getExpiryMillis();
    hasMembers = record.getOffsets().getHasMembers();
    coordinatorChanged = record.getOffsets().getCoordinatorChanged();
    record.getOffsets().getOffsetsList().forEach(this::storeOffset);
    pending = new PendingOffsetList(record);
    starts = new EntryStarts(record.getOffsets().getStarts());
  }

  long getEpoch() {
    return epoch;
  }

  long getLastSequence() {
    return lastSequence;
  }

  /** An entry with pending offsets does not expire. */
  long getExpiryMillis() {
    return pending.isEmpty() ? expiryMillis : Expiry.NEVER;
  }

  /** Returns the time since the last advance or commit, or 0 if the offsets never expire. */
  long computeIdleMillis(long timeMillis) {
    return expiryMillis == Expiry.NEVER
        ? 0
        : Math.max(0, timeMillis - (expiryMillis - advance.getRetentionMillis()));
  }

  /** Excludes the start positions. */
  long getSizeBytes() {
    return sizeBytes + pending.getSizeBytes();
  }

  /** Returns the heap, beyond {@link #getSizeBytes}, of non-ASCII metadata and its snapshot. */
  long getEncodingBytes() {
    return encodingBytes;
  }

  PendingOffsetList getPending() {
    return pending;
  }

  EntryStarts getStarts() {
    return starts;
  }

  /** KafkaJS commits a negative offset to request a reset, so that does not count. */
  boolean hasOffset(int rangeIndex) {
    return findOffset(rangeIndex).isPresent();
  }

  OptionalLong findOffset(int rangeIndex) {
    CommittedOffset offset = offsetsByRange.get(rangeIndex);
    return offset == null || offset.getOffset() < 0
        ? OptionalLong.empty()
        : OptionalLong.of(offset.getOffset());
  }

  /** Returns whether the entry holds nothing but its epoch. */
  boolean isEmpty() {
    return offsetsByRange.isEmpty() && !hasMembers && starts.isEmpty() && pending.isEmpty();
  }

  boolean hasMembers() {
    return hasMembers;
  }

  int getOffsetCount() {
    return offsetsByRange.size();
  }

  /** Returns the number of ranges with a committed or a pending offset. */
  int countUsedRanges() {
    return offsetsByRange.size()
        + (int)
            pending.listRangeIndexes().stream()
                .filter(index -> !offsetsByRange.containsKey(index))
                .count();
  }

  /** Returns the size of pending writes that needs no capacity: one transaction per offset. */
  long getPendingAllowanceBytes() {
    return sizeBytes
        + encodingBytes
        + (long) PendingOffsetList.TRANSACTION_SIZE_BYTES * offsetsByRange.size();
  }

  /** Returns the largest committed size to which the pending offsets and {@code offsets} lead. */
  long computeMaxCommittedBytes(List<CommittedOffset> offsets) {
    var growthBytesByRange = new TreeMap<Integer, Long>();
    Stream.concat(pending.streamOffsets(), offsets.stream())
        .forEach(offset ->
            growthBytesByRange.merge(
                offset.getRangeIndex(), computeGrowthBytes(offset), Math::max));
    return sizeBytes
        + growthBytesByRange.values().stream().mapToLong(bytes -> Math.max(0, bytes)).sum();
  }

  /** Returns the request that set the current epoch. */
  AdvanceGroupEpoch getAdvance() {
    return advance;
  }

  void startEpoch(AdvanceGroupEpoch newAdvance, long newEpoch, long timeMillis) {
    coordinatorChanged = advance.getCoordinatorId() != newAdvance.getCoordinatorId();
    advance = newAdvance;
    epoch = newEpoch;
    applyCommit(CommitOffsets.getDefaultInstance(), List.of(), timeMillis);
  }

  /** Returns by how much {@link #getSizeBytes} changes when {@code offset} is committed. */
  long computeGrowthBytes(CommittedOffset offset) {
    return estimateSizeBytes(offset)
        - estimateSizeBytes(offsetsByRange.get(offset.getRangeIndex()));
  }

  /** As {@link #computeGrowthBytes}, for {@link #getEncodingBytes}. */
  long computeEncodingGrowthBytes(CommittedOffset offset) {
    return estimateEncodingBytes(offset)
        - estimateEncodingBytes(offsetsByRange.get(offset.getRangeIndex()));
  }

  /** Only {@code supersedingOffsets} drop the pending offsets of their ranges. */
  void applyCommit(
      CommitOffsets commit, List<CommittedOffset> supersedingOffsets, long timeMillis) {
    applyOffsets(commit.getOffsetsList());
    pending.removeRanges(supersedingOffsets);
    for (PendingOffsets write : commit.getPendingOffsetsList()) {
      for (TransactionKey predecessor : pending.listCommittedPredecessors(write)) {
        applyOffsets(pending.endTransaction(predecessor, /* commits= */ true));
      }
      pending.addWrite(write);
    }
    if (commit.hasHasMembers()) {
      hasMembers = commit.getHasMembers();
    }
    if (commit.getOutageCount() > advance.getMembership().getOutageCount()) {
      AdvanceGroupEpoch.Builder raised = advance.toBuilder();
      raised.getMembershipBuilder().setOutageCount(commit.getOutageCount());
      advance = raised.build();
    }
    lastSequence = commit.getSequence();
    expiryMillis = Expiry.computeExpiryMillis(timeMillis, advance.getRetentionMillis());
  }

  void endTransaction(EndPendingOffsets end, long timeMillis) {
    applyOffsets(pending.endTransaction(end.getTransaction(), end.getCommits()));
    if (expiryMillis <= timeMillis) {
      expiryMillis = Expiry.computeExpiryMillis(timeMillis, advance.getRetentionMillis());
    }
  }

  GroupOffsets.Builder toOffsets() {
    return GroupOffsets.newBuilder()
        .setEpoch(epoch)
        .setHasMembers(hasMembers)
        .setCoordinatorChanged(coordinatorChanged)
        .addAllOffsets(offsetsByRange.values());
  }

  GroupRecord toRecord() {
    return pending
        .writeTo(GroupRecord.newBuilder())
        .setAdvance(advance)
        .setOffsets(toOffsets().setStarts(starts.toRecord()))
        .setLastSequence(lastSequence)
        .setExpiryMillis(expiryMillis)
        .build();
  }

  private void applyOffsets(List<CommittedOffset> offsets) {
    for (CommittedOffset offset : offsets) {
      storeOffset(offset);
      starts.removeRange(offset.getRangeIndex());
    }
  }

  private void storeOffset(CommittedOffset offset) {
    sizeBytes += computeGrowthBytes(offset);
    encodingBytes += computeEncodingGrowthBytes(offset);
    if (offset.hasOffset()) {
      offsetsByRange.put(offset.getRangeIndex(), offset);
    } else {
      offsetsByRange.remove(offset.getRangeIndex());
    }
  }

  static long estimateEncodingBytes(@Nullable CommittedOffset offset) {
    return offset == null || !offset.hasOffset()
        ? 0
        : 2L * (ByteBufUtil.utf8Bytes(offset.getMetadata()) - offset.getMetadata().length());
  }

  static long estimateSizeBytes(@Nullable CommittedOffset offset) {
    return offset == null || !offset.hasOffset()
        ? 0
        : OFFSET_SIZE_BYTES + 2L * offset.getMetadata().length();
  }
}
