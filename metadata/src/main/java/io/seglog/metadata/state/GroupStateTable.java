package io.seglog.metadata.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupStateKey;
import io.seglog.protocol.message.GroupStatePage;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ReadGroupState;
import io.seglog.protocol.message.WriteGroupState;
import io.seglog.protocol.message.shard.GroupStateRecord;
import io.seglog.protocol.message.shard.ShardRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The members of the groups whose names hash to a shard. Removing an entry is always safe: its
 * coordinator stores it again, and without one the members join again.
 */
public final class GroupStateTable {
  /** The size of the parts in which records are written and read. */
  public static final int PART_SIZE_BYTES = 1 << 20;

  /** The {@code expected_epoch} of an unconditional claim. */
  public static final long ANY_EPOCH = -1;

  /** In the order of their last write. */
  private final SequencedMap<GroupStateKey, GroupStateEntry> entries = new LinkedHashMap<>();

  private long lastWrite;
  private long sizeBytes;

  GroupStateTable(ShardRecord record) {
    lastWrite = record.getLastGroupStateWrite();
  }

  /** Returns the number of the last write. Writes are numbered from 1. */
  public long getLastWrite() {
    return lastWrite;
  }

  /** Returns whether an entry has had no write after the one with {@code writeNumber}. */
  public boolean hasIdleEntry(long writeNumber) {
    return !entries.isEmpty() && entries.firstEntry().getValue().getLastWrite() <= writeNumber;
  }

  /** Returns the groups whose writer's process is none of {@code liveIncarnations}. */
  public List<String> listOrphanedGroups(Set<Long> liveIncarnations) {
    return entries.values().stream()
        .filter(entry -> !entry.getKey().getIsOutageMarker())
        .filter(entry -> !liveIncarnations.contains(entry.getCoordinatorIncarnation()))
        .map(entry -> entry.getKey().getGroup())
        .toList();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the size of the entries whose name hash passes {@code filter}. */
  long sumSizeBytes(IntPredicate filter) {
    return entries.values().stream()
        .filter(entry -> filter.test(Operations.getNameHash(entry.getKey())))
        .mapToLong(GroupStateEntry::getSizeBytes)
        .sum();
  }

  void writeTo(ShardRecord.Builder record) {
    record.setLastGroupStateWrite(lastWrite).setGroupStateCount(entries.size());
  }

  List<GroupStateRecord> captureEntries() {
    return entries.values().stream().map(GroupStateEntry::toRecord).toList();
  }

  void addEntry(GroupStateRecord record) throws InvalidProtocolBufferException {
    putEntry(new GroupStateEntry(record));
  }

  /**
   * A write that is malformed, or would exceed {@code maxBytes} for all entries, removes its entry,
   * whose records are then outdated.
   */
  Result<Reply> applyWrite(WriteGroupState write, long maxBytes) {
    GroupStateEntry entry = entries.get(write.getKey());
    if (entry != null && entry.getWriterId() == write.getWriterId()) {
      if (write.getSequence() <= entry.getLastSequence()) {
        return write.getSequence() == entry.getLastSequence()
            ? createReply(entry)
            : createFailure(ErrorCode.OUT_OF_ORDER_SEQUENCE, write, "has a later write");
      }
    } else if (entry == null && (!write.hasExpectedEpoch() || write.getExpectedEpoch() > 0)) {
      return createFailure(ErrorCode.UNKNOWN_GROUP, write, "is absent");
    } else if (entry != null
        && write.getExpectedEpoch() != ANY_EPOCH
        && write.getExpectedEpoch() != entry.getEpoch()) {
      return createFailure(ErrorCode.STALE_EPOCH, write, "has another writer");
    }
    removeEntry(write.getKey());
    return write.getRemovesEntry() ? Reply.EMPTY : storeChanges(entry, write, maxBytes);
  }

  GroupStatePage readPage(ReadGroupState read) {
    GroupStateEntry entry = entries.get(read.getKey());
    if (entry == null) {
      return GroupStatePage.getDefaultInstance();
    }
    GroupStatePage.Builder page = entry.createPage();
    if (read.hasOffsetBytes()) {
      ByteString records = entry.encodeRecords();
      int start = Math.min(read.getOffsetBytes(), records.size());
      int end = start + Math.min(PART_SIZE_BYTES, records.size() - start);
      page.setRecords(records.substring(start, end)).setHasMore(end < records.size());
    }
    return page.build();
  }

  /** Removes the entries that have had no write after the one with {@code writeNumber}. */
  Result<Reply> expireEntries(long writeNumber) {
    while (hasIdleEntry(writeNumber)) {
      removeEntry(entries.firstEntry().getKey());
    }
    return Reply.EMPTY;
  }

  /** Removes the entries whose name hash fails {@code filter}. */
  void retainEntries(IntPredicate filter) {
    entries.keySet().stream()
        .filter(key -> !filter.test(Operations.getNameHash(key)))
        .toList()
        .forEach(this::removeEntry);
  }

  /** Removes the least recently written entries until the others fit in {@code maxBytes}. */
  void evictEntries(long maxBytes) {
    while (sizeBytes > maxBytes && !entries.isEmpty()) {
      removeEntry(entries.firstEntry().getKey());
    }
  }

  /**
   * For a state that may lack writes: removes all entries, and continues above {@code minEpoch}.
   */
  void removeEntries(long minEpoch) {
    evictEntries(0);
    lastWrite = Math.max(lastWrite, minEpoch);
  }

  private Result<Reply> storeChanges(
      @Nullable GroupStateEntry removedEntry, WriteGroupState write, long maxBytes) {
    GroupStateEntry entry;
    try {
      entry =
          removedEntry != null
              ? removedEntry
              : new GroupStateEntry(GroupStateRecord.newBuilder().setKey(write.getKey()).build());
      entry.applyWrite(write, ++lastWrite);
    } catch (InvalidProtocolBufferException _) {
      return createFailure(ErrorCode.INVALID_REQUEST, write, "has malformed changes");
    }
    if (sizeBytes + entry.getSizeBytes() > maxBytes) {
      return createFailure(
          ErrorCode.INVALID_REQUEST,
          write,
          "has sizeBytes=%d, which exceeds the %d that are free of metadata.shard.max.offset.bytes and metadata.state.bytes"
              .formatted(entry.getSizeBytes(), Math.max(0, maxBytes - sizeBytes)));
    }
    putEntry(entry);
    return createReply(entry);
  }

  private void putEntry(GroupStateEntry entry) {
    entries.put(entry.getKey(), entry);
    sizeBytes += entry.getSizeBytes();
  }

  private void removeEntry(GroupStateKey key) {
    GroupStateEntry entry = entries.remove(key);
    if (entry != null) {
      sizeBytes -= entry.getSizeBytes();
    }
  }

  private static Result<Reply> createReply(GroupStateEntry entry) {
    return Result.ofValue(OperationResult.newBuilder().setGroupState(entry.createPage())::build);
  }

  private static Result<Reply> createFailure(ErrorCode code, WriteGroupState write, String reason) {
    return Result.ofFailure(
        code,
        "the stored state of group "
            + Failures.quoteText(write.getKey().getGroup())
            + " "
            + reason);
  }
}
