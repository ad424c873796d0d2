package io.seglog.metadata.state;

import io.seglog.metadata.operation.TopicConfigs;
import io.seglog.protocol.Searches;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.CommitCompaction;
import io.seglog.protocol.message.Seal;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicConfig;
import io.seglog.protocol.message.shard.ChainRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sealed segments of one range, oldest first, at 48 bytes each. Pages have no spare capacity,
 * and all but the first and the last are full, so a change copies at most one page.
 */
final class SegmentChain {
  /** From the top: the 32-bit epoch, the gap flag, the milliseconds from opening to seal. */
  private static final int EPOCH_AND_DURATION = 0;

  private static final int END_OFFSET = 1;
  private static final int SIZE_BYTES = 2;
  private static final int MAX_TIMESTAMP = 3;
  private static final int SEALED_AT_MILLIS = 4;

  /** From the top: the unclean flag, the 3-bit complete replica mask, the packed replicas. */
  private static final int FLAGS_AND_REPLICAS = 5;

  private static final int WORDS_PER_SEGMENT = 6;
  private static final int WORDS_PER_PAGE = 32 * WORDS_PER_SEGMENT;
  private static final long UNCLEAN_FLAG = Long.MIN_VALUE;

  /** The next segment starts {@link Segments#MAX_RECORD_COUNT} offsets after this one's end. */
  private static final long GAP_FLAG = 1L << 31;

  private final StorageTable storages;
  private final List<long[]> pages;
  private int segmentCount;
  private long sizeBytes;
  private long baseOffset;
  private int gapCount;
  private int lastRemovedEpoch;

  /** The epochs of the outputs of compaction, by the epoch in their words. Never modified. */
  private Map<Integer, Integer> outputEpochs = Map.of();

  SegmentChain(StorageTable storages, ChainRecord record) {
    this.storages = storages;
    pages = new ArrayList<>(1);
    baseOffset = record.getBaseOffset();
    lastRemovedEpoch = record.getLastRemovedEpoch();
    if (record.getOutputEpochsCount() > 0) {
      outputEpochs = new TreeMap<>();
      for (int index = 0; index < record.getOutputEpochsCount(); index += 2) {
        outputEpochs.put(record.getOutputEpochs(index), record.getOutputEpochs(index + 1));
      }
    }
    long[] words = new long[WORDS_PER_SEGMENT];
    while (segmentCount * WORDS_PER_SEGMENT < record.getWordsCount()) {
      Arrays.setAll(words, field -> record.getWords(segmentCount * WORDS_PER_SEGMENT + field));
      appendWords(words);
    }
  }

  /** Creates a copy that shares the pages, which never change. */
  SegmentChain(StorageTable storages, SegmentChain source) {
    this.storages = storages;
    pages = new ArrayList<>(source.pages);
    segmentCount = source.segmentCount;
    sizeBytes = source.sizeBytes;
    baseOffset = source.baseOffset;
    gapCount = source.gapCount;
    lastRemovedEpoch = source.lastRemovedEpoch;
    outputEpochs = source.outputEpochs;
  }

  ChainRecord toRecord() {
    var record =
        ChainRecord.newBuilder().setBaseOffset(baseOffset).setLastRemovedEpoch(lastRemovedEpoch);
    pages.forEach(page -> Arrays.stream(page).forEach(record::addWords));
    outputEpochs.forEach(
        (firstEpoch, epoch) -> record.addOutputEpochs(firstEpoch).addOutputEpochs(epoch));
    return record.build();
  }

  boolean hasAnyGap() {
    return gapCount > 0;
  }

  /** Returns the exclusive end of each gap that follows a segment of the chain. */
  List<Long> listGapEndOffsets() {
    return IntStream.range(0, hasAnyGap() ? segmentCount : 0)
        .filter(this::hasGap)
        .mapToObj(index -> getBaseOffset(index + 1))
        .toList();
  }

  int getSegmentCount() {
    return segmentCount;
  }

  /** Returns the base offset of a segment or, for the segment count, the end of the chain. */
  long getBaseOffset(int index) {
    return index == 0
        ? baseOffset
        : getEndOffset(index - 1) + (hasGap(index - 1) ? Segments.MAX_RECORD_COUNT : 0);
  }

  long getEndOffset(int index) {
    return getWord(index, END_OFFSET);
  }

  /** Only an unclean seal leaves an empty segment in the chain. */
  boolean isEmpty(int index) {
    return getEndOffset(index) == getBaseOffset(index);
  }

  long getSealedAtMillis(int index) {
    return getWord(index, SEALED_AT_MILLIS);
  }

  long getOpenedAtMillis(int index) {
    return getSealedAtMillis(index) - (getWord(index, EPOCH_AND_DURATION) & Integer.MAX_VALUE);
  }

  long getTotalSizeBytes() {
    return sizeBytes;
  }

  long getSizeBytes(int index) {
    return getWord(index, SIZE_BYTES);
  }

  SegmentInfo getSegment(int index) {
    long flagsAndReplicas = getWord(index, FLAGS_AND_REPLICAS);
    ReplicaSet replicaSet = storages.unpackReplicaSet(flagsAndReplicas);
    var segment = SegmentInfo.newBuilder();
    if (getEpoch(index) < 0) {
      segment.setFirstEpoch(getFirstEpoch(index));
    }
    return segment
        .setEpoch(getEpoch(index))
        .setBaseOffset(getBaseOffset(index))
        .setEndOffset(getEndOffset(index))
        .setSizeBytes(getWord(index, SIZE_BYTES))
        .setMaxTimestamp(getMaxTimestamp(index))
        .setOpenedAtMillis(getOpenedAtMillis(index))
        .setSealedAtMillis(getSealedAtMillis(index))
        .addAllReplicas(replicaSet.replicas())
        .setCompleteReplicaMask(replicaSet.completeMask())
        .setUnclean(isUnclean(index))
        .build();
  }

  /** Returns the argument for {@link StorageTable#unpackReplicaSet}. */
  long getPackedReplicaSet(int index) {
    return getWord(index, FLAGS_AND_REPLICAS) & ~UNCLEAN_FLAG;
  }

  /** Changes the replicas of the segment with {@code epoch}, which must exist. */
  void setReplicaSet(int epoch, ReplicaSet replicaSet) {
    int index = findIndexByEpoch(epoch);
    setWord(
        index,
        FLAGS_AND_REPLICAS,
        (getWord(index, FLAGS_AND_REPLICAS) & UNCLEAN_FLAG) | storages.packReplicaSet(replicaSet));
  }

  /** Marks the segment with {@code epoch}, which must exist, as unclean, and changes its size. */
  void markRebuiltUncleanly(int epoch, long rebuiltBytes) {
    int index = findIndexByEpoch(epoch);
    sizeBytes += rebuiltBytes - getSizeBytes(index);
    setWord(index, SIZE_BYTES, rebuiltBytes);
    setWord(index, FLAGS_AND_REPLICAS, getWord(index, FLAGS_AND_REPLICAS) | UNCLEAN_FLAG);
  }

  boolean isUnclean(int index) {
    return (getWord(index, FLAGS_AND_REPLICAS) & UNCLEAN_FLAG) != 0;
  }

  long computeMaxSealMillis() {
    return IntStream.range(0, segmentCount).mapToLong(this::getSealedAtMillis).max().orElse(0);
  }

  /** Lowers the seal times above {@code limitMillis} to it. Returns whether there were any. */
  boolean limitSealTimes(long limitMillis) {
    boolean changed = false;
    for (int index = 0; index < segmentCount; index++) {
      if (getSealedAtMillis(index) > limitMillis) {
        setWord(index, SEALED_AT_MILLIS, limitMillis);
        changed = true;
      }
    }
    return changed;
  }

  long getMaxTimestamp(int index) {
    return getWord(index, MAX_TIMESTAMP);
  }

  @Nullable SegmentInfo findSegment(int epoch) {
    int index = findIndexByEpoch(epoch);
    return index >= 0 ? getSegment(index) : null;
  }

  /** Returns the index of the segment with {@code epoch}, or -1. */
  int findIndexByEpoch(int epoch) {
    int firstEpoch =
        epoch >= 0
            ? epoch
            : outputEpochs.entrySet().stream()
                .filter(entry -> entry.getValue() == epoch)
                .mapToInt(Map.Entry::getKey)
                .findFirst()
                .orElse(epoch);
    int index = countSegmentsThrough(firstEpoch) - 1;
    return index >= 0 && getEpoch(index) == epoch ? index : -1;
  }

  /** Returns the index of the first segment that ends after {@code offset}, or the count. */
  int findIndexByOffset(long offset) {
    return Searches.findFirstIndex(segmentCount, index -> getEndOffset(index) > offset);
  }

  /** As {@link #findIndexByOffset}, but does not skip an empty segment at {@code offset}. */
  int findResumeIndex(long offset) {
    return Searches.findFirstIndex(
        segmentCount, index -> getEndOffset(index) > offset || getBaseOffset(index) >= offset);
  }

  /**
   * Returns the end of the sealed segment with {@code epoch}, also if it was empty or is the last
   * one removed. Returns nothing once a later segment has been removed or compacted.
   */
  OptionalLong findEndOffset(int epoch) {
    if (epoch < lastRemovedEpoch) {
      return OptionalLong.empty();
    }
    int count = countSegmentsThrough(epoch);
    return OptionalLong.of(
        count > 0 && getFirstEpoch(count - 1) == epoch
            ? getEndOffset(count - 1)
            : getBaseOffset(count));
  }

  /** Returns when the oldest segment is past the retention of {@code config}. */
  long computeExpiryMillis(TopicConfig config) {
    if (segmentCount == 0) {
      return Expiry.NEVER;
    }
    long retentionBytes = config.getRetentionBytes();
    if (retentionBytes != TopicConfigs.UNLIMITED
        && sizeBytes - getWord(0, SIZE_BYTES) >= retentionBytes) {
      return Expiry.IMMEDIATELY;
    }
    return Expiry.computeExpiryMillis(getWord(0, SEALED_AT_MILLIS), config.getRetentionMillis());
  }

  void appendSegment(SegmentInfo activeSegment, Seal seal, boolean leavesGap, long sealedAtMillis) {
    var replicas = new ArrayList<>(activeSegment.getReplicasList());
    if (seal.hasAddedReplica() && replicas.size() < ReplicaSet.FULL_SIZE) {
      replicas.add(seal.getAddedReplica());
    } else if (seal.hasAddedReplica()) {
      replicas.set(seal.getReplacedReplicaIndex(), seal.getAddedReplica());
    }

    long[] words = new long[WORDS_PER_SEGMENT];
    words[EPOCH_AND_DURATION] =
        packEpochAndDuration(
                activeSegment.getEpoch(), sealedAtMillis - activeSegment.getOpenedAtMillis())
            | (leavesGap ? GAP_FLAG : 0);
    words[END_OFFSET] = seal.getEndOffset();
    words[SIZE_BYTES] = seal.getSizeBytes();
    words[MAX_TIMESTAMP] = seal.getMaxTimestamp();
    words[SEALED_AT_MILLIS] = sealedAtMillis;
    words[FLAGS_AND_REPLICAS] =
        (seal.getUnclean() ? UNCLEAN_FLAG : 0)
            | storages.packReplicaSet(new ReplicaSet(replicas, seal.getCompleteReplicaMask()));
    appendWords(words);
  }

  SegmentInfo removeFirstSegment() {
    SegmentInfo segment = getSegment(0);
    // After a gap, baseOffset does not tell where the removed segment ended.
    lastRemovedEpoch = Math.max(lastRemovedEpoch, getFirstEpoch(0) + (hasGap(0) ? 1 : 0));
    baseOffset = getBaseOffset(1);
    gapCount -= hasGap(0) ? 1 : 0;
    long[] firstPage = pages.getFirst();
    if (firstPage.length == WORDS_PER_SEGMENT) {
      pages.removeFirst();
    } else {
      pages.set(0, Arrays.copyOfRange(firstPage, WORDS_PER_SEGMENT, firstPage.length));
    }
    segmentCount--;
    sizeBytes -= segment.getSizeBytes();

    if (segment.hasFirstEpoch()) {
      outputEpochs = new TreeMap<>(outputEpochs);
      outputEpochs.remove(segment.getFirstEpoch());
    }
    return segment;
  }

  /**
   * Replaces the segments from {@code firstIndex} through {@code lastIndex} by {@code output}. It
   * has the seal time of the last one, so that retention removes no record early.
   */
  void replaceSegments(int firstIndex, int lastIndex, CommitCompaction output) {
    long[] words = getWords(lastIndex);
    words[EPOCH_AND_DURATION] =
        packEpochAndDuration(
                getFirstEpoch(firstIndex), words[SEALED_AT_MILLIS] - getOpenedAtMillis(firstIndex))
            | (words[EPOCH_AND_DURATION] & GAP_FLAG);
    words[SIZE_BYTES] = output.getSizeBytes();
    words[MAX_TIMESTAMP] = output.getMaxTimestamp();
    words[FLAGS_AND_REPLICAS] =
        (words[FLAGS_AND_REPLICAS] & UNCLEAN_FLAG)
            | storages.packReplicaSet(
                new ReplicaSet(output.getReplicasList(), ReplicaSet.FULL_MASK));
    lastRemovedEpoch = Math.max(lastRemovedEpoch, getFirstEpoch(lastIndex));
    var newOutputEpochs = new TreeMap<>(outputEpochs);
    newOutputEpochs.subMap(getFirstEpoch(firstIndex), true, getFirstEpoch(lastIndex), true).clear();
    newOutputEpochs.put(getFirstEpoch(firstIndex), output.getOutputEpoch());
    outputEpochs = newOutputEpochs;

    var segments =
        new ArrayList<>(IntStream.range(0, segmentCount).mapToObj(this::getWords).toList());
    segments.subList(firstIndex, lastIndex + 1).clear();
    segments.add(firstIndex, words);
    pages.clear();
    segmentCount = 0;
    gapCount = 0;
    sizeBytes = 0;
    segments.forEach(this::appendWords);
  }

  private static long packEpochAndDuration(int epoch, long durationMillis) {
    return ((long) epoch << Integer.SIZE) | Math.clamp(durationMillis, 0, Integer.MAX_VALUE);
  }

  private long[] getWords(int index) {
    return IntStream.range(0, WORDS_PER_SEGMENT)
        .mapToLong(field -> getWord(index, field))
        .toArray();
  }

  private void appendWords(long[] words) {
    boolean needsPage = pages.isEmpty() || pages.getLast().length == WORDS_PER_PAGE;
    long[] oldPage = needsPage ? new long[0] : pages.removeLast();
    long[] newPage = Arrays.copyOf(oldPage, oldPage.length + WORDS_PER_SEGMENT);
    System.arraycopy(words, 0, newPage, oldPage.length, WORDS_PER_SEGMENT);
    pages.add(newPage);
    segmentCount++;
    sizeBytes += words[SIZE_BYTES];
    gapCount += hasGap(segmentCount - 1) ? 1 : 0;
  }

  private boolean hasGap(int index) {
    return (getWord(index, EPOCH_AND_DURATION) & GAP_FLAG) != 0;
  }

  /** Returns the epoch that identifies a segment. */
  int getEpoch(int index) {
    int firstEpoch = getFirstEpoch(index);
    return outputEpochs.isEmpty() ? firstEpoch : outputEpochs.getOrDefault(firstEpoch, firstEpoch);
  }

  private int getFirstEpoch(int index) {
    return (int) (getWord(index, EPOCH_AND_DURATION) >>> Integer.SIZE);
  }

  private long getWord(int index, int field) {
    int wordIndex = index * WORDS_PER_SEGMENT + field;
    return pages.get(getPageIndex(wordIndex))[getIndexInPage(wordIndex)];
  }

  private void setWord(int index, int field, long value) {
    int wordIndex = index * WORDS_PER_SEGMENT + field;
    long[] page = pages.get(getPageIndex(wordIndex)).clone();
    pages.set(getPageIndex(wordIndex), page);
    page[getIndexInPage(wordIndex)] = value;
  }

  private int getPageIndex(int wordIndex) {
    int firstLength = pages.getFirst().length;
    return wordIndex < firstLength ? 0 : 1 + (wordIndex - firstLength) / WORDS_PER_PAGE;
  }

  private int getIndexInPage(int wordIndex) {
    int firstLength = pages.getFirst().length;
    return wordIndex < firstLength ? wordIndex : (wordIndex - firstLength) % WORDS_PER_PAGE;
  }

  private int countSegmentsThrough(int epoch) {
    return Searches.findFirstIndex(segmentCount, index -> getFirstEpoch(index) > epoch);
  }
}
