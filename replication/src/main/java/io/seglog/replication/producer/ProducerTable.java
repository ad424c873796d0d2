package io.seglog.replication.producer;

import io.seglog.protocol.BatchView;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.record.Compression;
import io.seglog.protocol.record.RecordCursor;
import java.util.Arrays;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The last five batches of each producer of one range.
 *
 * <p>Every replica updates a table for every batch, and a broker has thousands of tables, so an
 * update misses the CPU cache. Entries are therefore 72 bytes each, inline in one open-addressed
 * array. Times are seconds on any monotonic clock.
 */
public final class ProducerTable {
  public static final int RETAINED_BATCH_COUNT = 5;

  /** Limit on the producers of one range. The largest snapshot of so many fits in a seal. */
  public static final int MAX_PRODUCER_COUNT = 150_000;

  /** From this count on, a range keeps idle producers only for the minimum retention. */
  public static final int SOFT_PRODUCER_LIMIT = 16_384;

  /** Only a table that replays batches without the leader's evictions grows to this count. */
  private static final int REPLAY_PRODUCER_LIMIT = MAX_PRODUCER_COUNT / 3 * 4;

  // Indexes within an entry. Batches are ordered newest first.
  private static final int PRODUCER_ID = 0;
  private static final int HEADER = 2;
  private static final int NEXT_SEQUENCE = 3;
  private static final int BASE_SEQUENCES = 4;
  private static final int NEWEST_OFFSET = 9;
  private static final int OFFSET_GAPS = 11;
  private static final int APPEND_SECONDS = 15;
  private static final int MAX_TIMESTAMP = 16;
  private static final int ENTRY_LENGTH = 18;

  // A header is OCCUPIED_BIT | batchCount << BATCH_COUNT_SHIFT | epoch.
  private static final int OCCUPIED_BIT = 1 << 24;
  private static final int BATCH_COUNT_SHIFT = 16;

  private static final int SEQUENCE_MASK = Integer.MAX_VALUE;
  private static final int NO_ENTRY = -1;
  private static final int[] NO_ENTRIES = {};

  private int[] entries = NO_ENTRIES;

  /** The capacity minus 1. With this copy, an entry can load before the array's header has. */
  private int slotMask;

  private int producerCount;
  private int maxProducerCount = MAX_PRODUCER_COUNT;
  private boolean incomplete;
  private @Nullable ProducerUsage usage;

  /** Null until the range has a transactional batch. */
  private @Nullable TransactionTable transactions;

  /** Counts this table, with all its later changes, in {@code newUsage} only. */
  public void attachUsage(ProducerUsage newUsage) {
    detachUsage();
    usage = newUsage;
    addUsage(producerCount, getHeapBytes());
  }

  public void detachUsage() {
    addUsage(-producerCount, -getHeapBytes());
    usage = null;
  }

  public @Nullable TransactionTable getTransactions() {
    return transactions;
  }

  /** Replaces the transactions, which {@link #truncateTo} and {@link #addBatches} do not change. */
  public void setTransactions(@Nullable TransactionTable newTransactions) {
    long oldHeapBytes = getHeapBytes();
    transactions = newTransactions;
    addUsage(0, getHeapBytes() - oldHeapBytes);
  }

  /** Frees what only a replica that knows the commit offset needs. */
  public void discardEndedTransactions() {
    if (transactions != null) {
      transactions.discardEndedTransactions();
    }
  }

  public int getProducerCount() {
    return producerCount;
  }

  /** Returns whether the range must admit no new producer. */
  public boolean isFull() {
    return producerCount >= maxProducerCount;
  }

  public boolean isNearlyFull() {
    return producerCount >= maxProducerCount - maxProducerCount / 10;
  }

  /** Applies the shard's limit on new producers, which is 0 if it has none. */
  public void setShardLimit(int producerLimit) {
    maxProducerCount =
        producerLimit == 0 ? MAX_PRODUCER_COUNT : Math.min(producerLimit, MAX_PRODUCER_COUNT);
  }

  /** Loads the producer's likely entry into the CPU cache. The result has no meaning. */
  public int prefetchEntry(long producerId) {
    int entry = getFirstProbedEntry(producerId);
    return producerCount == 0 ? 0 : entries[entry] + entries[entry + ENTRY_LENGTH - 1];
  }

  public boolean hasProducer(long producerId) {
    return findEntry(producerId) != NO_ENTRY;
  }

  /** Returns the epoch of the producer's last batch, or -1. */
  public int findEpoch(long producerId) {
    int entry = findEntry(producerId);
    return entry == NO_ENTRY ? -1 : getEpoch(entry);
  }

  /** Classifies a batch without changing the table. */
  public SequenceStatus checkSequence(BatchView batch, long commitOffset) {
    long producerId = batch.getProducerId();
    if (producerId == BatchView.NO_PRODUCER_ID) {
      return SequenceStatus.NEXT;
    }
    int sequence = batch.getBaseSequence();
    int entry = findEntry(producerId);
    if (entry == NO_ENTRY) {
      // Accepting a nonzero sequence would lose an earlier pipelined batch that was refused.
      if (sequence == 0) {
        return SequenceStatus.NEW_PRODUCER;
      }
      return incomplete ? SequenceStatus.UNKNOWN_PRODUCER : SequenceStatus.OUT_OF_ORDER;
    }
    short epoch = batch.getProducerEpoch();
    if (epoch < getEpoch(entry)) {
      return SequenceStatus.STALE_EPOCH;
    }
    if (epoch > getEpoch(entry)) {
      if (sequence != 0) {
        return SequenceStatus.OUT_OF_ORDER;
      }
      return getBatchCount(entry) == 0 ? SequenceStatus.NEXT : SequenceStatus.NEW_EPOCH;
    }
    if (sequence != getNextSequence(entry)) {
      return classifyUnexpectedSequence(entry, batch);
    }
    boolean windowFull =
        getBatchCount(entry) == RETAINED_BATCH_COUNT
            && getBaseOffset(entry, RETAINED_BATCH_COUNT - 1) >= commitOffset;
    return windowFull ? SequenceStatus.WINDOW_FULL : SequenceStatus.NEXT;
  }

  /** Returns whether a known producer has skipped sequences of its epoch before {@code batch}. */
  public boolean followsGap(BatchView batch) {
    int entry = findEntry(batch.getProducerId());
    if (entry == NO_ENTRY || batch.getProducerEpoch() != getEpoch(entry)) {
      return false;
    }
    int skippedCount = (batch.getBaseSequence() - getNextSequence(entry)) & SEQUENCE_MASK;
    return skippedCount > 0 && skippedCount <= SEQUENCE_MASK / 2;
  }

  /** Returns whether a known producer's epoch has already passed the sequence of {@code batch}. */
  public boolean repeatsSequence(BatchView batch) {
    int entry = findEntry(batch.getProducerId());
    return entry != NO_ENTRY
        && batch.getProducerEpoch() == getEpoch(entry)
        && batch.getBaseSequence() != getNextSequence(entry)
        && !followsGap(batch);
  }

  /**
   * Returns the base offset of the retained batch that contains the base sequence of {@code batch}.
   * Requires {@link #repeatsSequence}.
   */
  public OptionalLong findOverlappedOffset(BatchView batch) {
    int entry = findEntry(batch.getProducerId());
    for (int i = 0; i < getBatchCount(entry); i++) {
      int distance =
          (batch.getBaseSequence() - entries[entry + BASE_SEQUENCES + i]) & SEQUENCE_MASK;
      if (distance < getRecordCount(entry, i)) {
        return OptionalLong.of(getBaseOffset(entry, i));
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the base offset of the original of a {@link SequenceStatus#RETRY}. */
  public long getOriginalOffset(BatchView batch) {
    int entry = findEntry(batch.getProducerId());
    return getBaseOffset(entry, findBatchIndex(entry, batch));
  }

  /** As {@link RetainedBatches#getNewestOffset}. */
  public long getNewestOffset(long producerId) {
    int entry = findEntry(producerId);
    return entry == NO_ENTRY || getBatchCount(entry) == 0
        ? RetainedBatches.NO_OFFSET
        : getBaseOffset(entry, 0);
  }

  public RetainedBatches describeRetainedBatches(long producerId, int nowSeconds) {
    int entry = findEntry(producerId);
    if (entry == NO_ENTRY) {
      return new RetainedBatches(new long[0], 0, RetainedBatches.UNKNOWN_TIMESTAMP);
    }
    var offsets = new long[getBatchCount(entry)];
    Arrays.setAll(offsets, index -> getBaseOffset(entry, offsets.length - 1 - index));
    return new RetainedBatches(
        offsets, nowSeconds - getAppendSeconds(entry), getMaxTimestamp(entry));
  }

  /** Records a batch that has its offset. */
  public void recordBatch(BatchView batch, int nowSeconds) {
    if (batch.isTransactional()) {
      recordTransactionalBatch(batch, nowSeconds);
      if (batch.isControl()) {
        // It has no sequence, and would reset those of a version 1 producer.
        return;
      }
    }
    long producerId = batch.getProducerId();
    if (producerId != BatchView.NO_PRODUCER_ID) {
      int entry =
          prepareEntry(producerId, batch.getProducerEpoch(), batch.getBaseSequence(), nowSeconds);
      addBatch(entry, batch.getRecordCount(), batch.getBaseOffset());
      raiseMaxTimestamp(entry, findMaxCreateTimestamp(batch));
      if (producerCount >= REPLAY_PRODUCER_LIMIT) {
        evictExcessProducers();
      }
    }
  }

  /** Adds the batches of {@code newer}, which covers the offsets after those of this table. */
  public void addBatches(ProducerTable newer) {
    if (newer.incomplete) {
      // An entry may belong to a producer whose later batches the newer table has evicted.
      evictIdleProducers(Integer.MAX_VALUE);
      markIncomplete();
    }
    ensureCapacity(producerCount + newer.producerCount);
    for (int source : newer.listEntries()) {
      int batchCount = newer.getBatchCount(source);
      int entry =
          prepareEntry(
              newer.getProducerId(source),
              newer.getEpoch(source),
              newer.entries[source + NEXT_SEQUENCE + batchCount],
              newer.getAppendSeconds(source));
      for (int i = batchCount - 1; i >= 0; i--) {
        addBatch(entry, newer.getRecordCount(source, i), newer.getBaseOffset(source, i));
      }
      raiseMaxTimestamp(entry, newer.getMaxTimestamp(source));
    }
  }

  /** Removes the batches from {@code endOffset} on, so that their retries are stored. */
  public void truncateTo(long endOffset) {
    for (int entry : listEntries()) {
      while (getBatchCount(entry) > 0 && getBaseOffset(entry, 0) >= endOffset) {
        removeNewestBatch(entry);
      }
    }
  }

  /** Removes the producers whose last append was before {@code limitSeconds}. */
  public void evictIdleProducers(int limitSeconds) {
    retainEntries(
        Arrays.stream(listEntries()).filter(entry -> getAppendSeconds(entry) >= limitSeconds));
  }

  /**
   * Removes all but the {@link #MAX_PRODUCER_COUNT} producers that appended last. This needs no
   * append times, which a scan lacks: a leader never holds more producers, and evicts them in the
   * order of their last appends, so it had already evicted each of the others as idle.
   */
  public void evictExcessProducers() {
    if (producerCount > MAX_PRODUCER_COUNT) {
      retainEntries(
          Arrays.stream(listEntries())
              .boxed()
              .sorted(
                  Comparator.comparingInt(this::getAppendSeconds)
                      .thenComparingLong(
                          entry -> getBatchCount(entry) == 0 ? -1 : getBaseOffset(entry, 0)))
              .skip(producerCount - MAX_PRODUCER_COUNT)
              .mapToInt(Integer::intValue));
    }
  }

  /**
   * Must precede insertions in the order of another table. They would otherwise fill a part of the
   * smaller array completely, and take quadratic time.
   */
  void ensureCapacity(int entryCount) {
    if (entryCount > 0 && computeArrayLength(entryCount) > entries.length) {
      rebuildTable(listEntries(), entryCount);
    }
  }

  boolean isIncomplete() {
    return incomplete;
  }

  void markIncomplete() {
    incomplete = true;
  }

  /** Returns the start index of each entry. The indexes are valid until the next insertion. */
  int[] listEntries() {
    var startIndexes = new int[producerCount];
    int count = 0;
    for (int entry = 0; entry < entries.length; entry += ENTRY_LENGTH) {
      if (entries[entry + HEADER] != 0) {
        startIndexes[count++] = entry;
      }
    }
    return startIndexes;
  }

  /** Returns the producer's entry, which is reset unless it expects this epoch and sequence. */
  int prepareEntry(long producerId, short epoch, int sequence, int appendSeconds) {
    int entry = findEntry(producerId);
    if (entry == NO_ENTRY) {
      entry = insertEntry(producerId);
    }
    int wrappedSequence = sequence & SEQUENCE_MASK;
    if (getEpoch(entry) != epoch || getNextSequence(entry) != wrappedSequence) {
      setHeader(entry, epoch, 0);
      entries[entry + NEXT_SEQUENCE] = wrappedSequence;
      setLong(entry + MAX_TIMESTAMP, Long.MIN_VALUE);
    }
    entries[entry + APPEND_SECONDS] = appendSeconds;
    return entry;
  }

  void addBatch(int entry, int recordCount, long baseOffset) {
    long gap = baseOffset - getLong(entry + NEWEST_OFFSET);
    // A batch that is more than 2^31 records old is no longer in flight, so it can be dropped.
    int olderCount =
        gap > Integer.MAX_VALUE ? 0 : Math.min(getBatchCount(entry), RETAINED_BATCH_COUNT - 1);
    shiftUp(entry + NEXT_SEQUENCE, RETAINED_BATCH_COUNT);
    shiftUp(entry + OFFSET_GAPS, RETAINED_BATCH_COUNT - 2);
    entries[entry + NEXT_SEQUENCE] = (getNextSequence(entry) + recordCount) & SEQUENCE_MASK;
    entries[entry + OFFSET_GAPS] = (int) gap;
    setLong(entry + NEWEST_OFFSET, baseOffset);
    setHeader(entry, getEpoch(entry), olderCount + 1);
  }

  /** For so few elements, the call of {@link System#arraycopy} costs more than the copy. */
  private void shiftUp(int startIndex, int count) {
    for (int i = count; i > 0; i--) {
      entries[startIndex + i] = entries[startIndex + i - 1];
    }
  }

  long getMaxTimestamp(int entry) {
    return getLong(entry + MAX_TIMESTAMP);
  }

  void raiseMaxTimestamp(int entry, long timestamp) {
    setLong(entry + MAX_TIMESTAMP, Math.max(getMaxTimestamp(entry), timestamp));
  }

  /**
   * {@code LogAppendTime} overwrites the greatest timestamp in the header. Compressed records are
   * not read, because a replica's append must not depend on a codec.
   */
  private static long findMaxCreateTimestamp(BatchView batch) {
    if (!batch.hasAppendTime()) {
      return batch.getMaxTimestamp();
    }
    if (Compression.fromAttributes(batch.getAttributes()) != Compression.NONE) {
      return RetainedBatches.UNKNOWN_TIMESTAMP;
    }
    long maxTimestamp = Long.MIN_VALUE;
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      while (cursor.nextRecord()) {
        maxTimestamp = Math.max(maxTimestamp, cursor.getCreateTimestamp());
      }
    }
    return maxTimestamp;
  }

  long getProducerId(int entry) {
    return getLong(entry + PRODUCER_ID);
  }

  short getEpoch(int entry) {
    return (short) entries[entry + HEADER];
  }

  int getBatchCount(int entry) {
    return (entries[entry + HEADER] & ~OCCUPIED_BIT) >>> BATCH_COUNT_SHIFT;
  }

  int getNextSequence(int entry) {
    return entries[entry + NEXT_SEQUENCE];
  }

  int getAppendSeconds(int entry) {
    return entries[entry + APPEND_SECONDS];
  }

  int getRecordCount(int entry, int batchIndex) {
    int index = entry + BASE_SEQUENCES + batchIndex;
    return (entries[index - 1] - entries[index]) & SEQUENCE_MASK;
  }

  long getBaseOffset(int entry, int batchIndex) {
    long offset = getLong(entry + NEWEST_OFFSET);
    for (int i = 0; i < batchIndex; i++) {
      offset -= entries[entry + OFFSET_GAPS + i];
    }
    return offset;
  }

  private void recordTransactionalBatch(BatchView batch, int nowSeconds) {
    long oldHeapBytes = getHeapBytes();
    if (transactions == null) {
      transactions = new TransactionTable();
    }
    transactions.recordBatch(batch, nowSeconds);
    addUsage(0, getHeapBytes() - oldHeapBytes);
  }

  private SequenceStatus classifyUnexpectedSequence(int entry, BatchView batch) {
    if (findBatchIndex(entry, batch) >= 0) {
      return SequenceStatus.RETRY;
    }
    int oldestSequence = entries[entry + NEXT_SEQUENCE + getBatchCount(entry)];
    long distance = (long) oldestSequence - batch.getBaseSequence();
    // A greater distance is a gap across the wrap of the sequence.
    boolean older = distance >= batch.getRecordCount() && distance <= SEQUENCE_MASK / 2;
    return older ? SequenceStatus.OLD_RETRY : SequenceStatus.OUT_OF_ORDER;
  }

  private int findBatchIndex(int entry, BatchView batch) {
    for (int i = 0; i < getBatchCount(entry); i++) {
      if (entries[entry + BASE_SEQUENCES + i] == batch.getBaseSequence()
          && getRecordCount(entry, i) == batch.getRecordCount()) {
        return i;
      }
    }
    return -1;
  }

  private void removeNewestBatch(int entry) {
    setLong(entry + NEWEST_OFFSET, getBaseOffset(entry, 1));
    System.arraycopy(
        entries, entry + BASE_SEQUENCES, entries, entry + NEXT_SEQUENCE, RETAINED_BATCH_COUNT);
    System.arraycopy(
        entries, entry + OFFSET_GAPS + 1, entries, entry + OFFSET_GAPS, RETAINED_BATCH_COUNT - 2);
    setHeader(entry, getEpoch(entry), getBatchCount(entry) - 1);
  }

  private int findEntry(long producerId) {
    if (producerCount == 0) {
      return NO_ENTRY;
    }
    int entry = probeEntries(producerId);
    return entries[entry + HEADER] == 0 ? NO_ENTRY : entry;
  }

  /** Returns the producer's entry, or the free entry at which it would be inserted. */
  private int probeEntries(long producerId) {
    int entry = getFirstProbedEntry(producerId);
    while (entries[entry + HEADER] != 0 && getProducerId(entry) != producerId) {
      entry = entry + ENTRY_LENGTH == entries.length ? 0 : entry + ENTRY_LENGTH;
    }
    return entry;
  }

  private int insertEntry(long producerId) {
    ensureCapacity(producerCount + 1);
    int entry = probeEntries(producerId);
    setLong(entry + PRODUCER_ID, producerId);
    entries[entry + HEADER] = OCCUPIED_BIT;
    setLong(entry + MAX_TIMESTAMP, Long.MIN_VALUE);
    producerCount++;
    addUsage(1, 0);
    return entry;
  }

  private void retainEntries(IntStream retained) {
    int[] retainedEntries = retained.toArray();
    if (retainedEntries.length < producerCount) {
      incomplete = true;
      rebuildTable(retainedEntries, retainedEntries.length + 1);
    }
  }

  /** Moves {@code retainedEntries} to a new array for {@code capacity} entries. */
  private void rebuildTable(int[] retainedEntries, int capacity) {
    var rebuilt = new ProducerTable();
    rebuilt.transactions = transactions;
    rebuilt.entries = new int[computeArrayLength(capacity)];
    rebuilt.slotMask = rebuilt.entries.length / ENTRY_LENGTH - 1;
    for (int entry : retainedEntries) {
      int rebuiltEntry = rebuilt.probeEntries(getProducerId(entry));
      System.arraycopy(entries, entry, rebuilt.entries, rebuiltEntry, ENTRY_LENGTH);
    }
    addUsage(retainedEntries.length - producerCount, rebuilt.getHeapBytes() - getHeapBytes());
    entries = rebuilt.entries;
    slotMask = rebuilt.slotMask;
    producerCount = retainedEntries.length;
  }

  private long getHeapBytes() {
    return (long) entries.length * Integer.BYTES
        + (transactions == null ? 0 : transactions.getHeapBytes());
  }

  private void addUsage(long addedProducerCount, long addedHeapBytes) {
    if (usage != null) {
      usage.addUsage(addedProducerCount, addedHeapBytes);
    }
  }

  private int getFirstProbedEntry(long producerId) {
    return ((int) Hashes.mixBits(producerId) & slotMask) * ENTRY_LENGTH;
  }

  /** Returns a power of two that keeps the load factor near or below 0.8, and one entry free. */
  private static int computeArrayLength(int entryCount) {
    return Integer.highestOneBit(entryCount + entryCount / 4) * 2 * ENTRY_LENGTH;
  }

  private void setHeader(int entry, short epoch, int batchCount) {
    entries[entry + HEADER] =
        OCCUPIED_BIT | (batchCount << BATCH_COUNT_SHIFT) | Short.toUnsignedInt(epoch);
  }

  private long getLong(int index) {
    return ((long) entries[index] << Integer.SIZE) | Integer.toUnsignedLong(entries[index + 1]);
  }

  private void setLong(int index, long value) {
    entries[index] = (int) (value >>> Integer.SIZE);
    entries[index + 1] = (int) value;
  }

  /** Returns the lowest retained offset of the producers that appended since {@code minSeconds}. */
  public OptionalLong findOldestRetainedOffset(int minSeconds) {
    return Arrays.stream(listEntries())
        .filter(entry -> getAppendSeconds(entry) >= minSeconds && getBatchCount(entry) > 0)
        .mapToLong(entry -> getBaseOffset(entry, getBatchCount(entry) - 1))
        .min();
  }
}
