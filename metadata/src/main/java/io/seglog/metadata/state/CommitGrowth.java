package io.seglog.metadata.state;

import io.seglog.protocol.message.CommitOffsets;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.PendingOffsets;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The memory that one commit needs in its entry.
 *
 * @param sizeBytes the most by which {@link GroupEntry#getSizeBytes} grows
 * @param requiredBytes the capacity that the shard must have for the commit
 * @param exceedsEntryLimit the entry's offsets could exceed {@link #MAX_ENTRY_BYTES}
 * @param exceedsPendingLimit the commit has to wait until other transactions of the entry end
 */
record CommitGrowth(
    long sizeBytes, long requiredBytes, boolean exceedsEntryLimit, boolean exceedsPendingLimit) {
  /** Keeps the reply to a fetch well below the frame limit. */
  static final int MAX_ENTRY_BYTES = 2 << 20;

  /** The first version whose limit counts metadata by its size in UTF-8. */
  static final int ENCODING_COMMAND_VERSION = 5;

  /** Pending offsets that only replace committed ones need no capacity within their allowance. */
  static CommitGrowth computeGrowth(GroupEntry entry, CommitOffsets commit, int version) {
    List<PendingOffsets> writes = commit.getPendingOffsetsList();
    List<CommittedOffset> offsets = commit.getOffsetsList();
    long plainBytes = sumGrowthBytes(offsets, entry::computeGrowthBytes);
    long encodingBytes =
        version >= ENCODING_COMMAND_VERSION
            ? sumGrowthBytes(offsets, entry::computeEncodingGrowthBytes)
            : 0;
    long writeBytes = writes.stream().mapToLong(PendingOffsetList::estimateSizeBytes).sum();
    long sizeBytes = plainBytes + writeBytes;
    if (version < OffsetTable.PENDING_RULES_COMMAND_VERSION) {
      long requiredBytes = sizeBytes + encodingBytes;
      boolean isOversized = requiredBytes > 0 && entry.getSizeBytes() + sizeBytes > MAX_ENTRY_BYTES;
      return new CommitGrowth(sizeBytes, requiredBytes, isOversized, false);
    }
    List<CommittedOffset> pendingOffsets =
        writes.stream().flatMap(write -> write.getOffsetsList().stream()).toList();
    long bytesAtOutcome =
        sumGrowthBytes(pendingOffsets, entry::computeGrowthBytes)
            + sumGrowthBytes(pendingOffsets, entry::computeEncodingGrowthBytes);
    long netWriteBytes =
        writes.isEmpty() ? 0 : writeBytes - entry.getPending().computeReplacedBytes(writes);
    long excessBytes =
        entry.getPending().getWriteBytes() + netWriteBytes - entry.getPendingAllowanceBytes();
    boolean isOversized =
        plainBytes + bytesAtOutcome > 0
            && entry.computeMaxCommittedBytes(
                    Stream.concat(offsets.stream(), pendingOffsets.stream()).toList())
                > MAX_ENTRY_BYTES;
    return new CommitGrowth(
        sizeBytes,
        plainBytes + encodingBytes + Math.max(bytesAtOutcome, Math.min(netWriteBytes, excessBytes)),
        isOversized,
        netWriteBytes > 0 && excessBytes > MAX_ENTRY_BYTES + bytesAtOutcome);
  }

  private static long sumGrowthBytes(
      List<CommittedOffset> offsets, ToLongFunction<CommittedOffset> growthFunction) {
    long sumBytes = 0;
    for (CommittedOffset offset : offsets) {
      sumBytes += Math.max(0, growthFunction.applyAsLong(offset));
    }
    return sumBytes;
  }
}
