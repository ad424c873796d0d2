package io.seglog.metadata.state;

import com.google.protobuf.ByteString;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.AbortedInterval;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.CompactionState;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.RangeTransactions;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.Seal;
import io.seglog.protocol.message.SealAndOpen;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.protocol.message.TopicConfig;
import io.seglog.protocol.message.shard.ChainRecord;
import io.seglog.protocol.message.shard.RangeRecord;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of one range. A range that never opened a segment is this object alone. */
public final class Range {
  /**
   * Idle time after which producer state may be evicted to free memory. It is five times the
   * default delivery timeout of the native and the Kafka producer.
   */
  public static final int MIN_PRODUCER_RETENTION_SECONDS = 600;

  /** A page of segments ends once it has this many aborts. */
  private static final int MAX_PAGE_ABORT_COUNT = 16_384;

  private int epoch;
  private int leaderId;
  private long startOffset;
  private @Nullable ActiveSegment activeSegment;
  private @Nullable SegmentChain chain;
  private ByteString producerState = ByteString.EMPTY;
  private long producerStateExpiryMillis;
  private CompactionState compaction = CompactionState.getDefaultInstance();
  private SealedTransactions transactions = SealedTransactions.NONE;

  Range(int epoch, int leaderId) {
    this.epoch = epoch;
    this.leaderId = leaderId;
  }

  Range(StorageTable storages, RangeRecord record) {
    this(record.getEpoch(), record.getLeaderId());
    startOffset = record.getStartOffset();
    if (record.hasActiveSegment()) {
      SegmentInfo segment = record.getActiveSegment();
      activeSegment =
          new ActiveSegment(
              storages,
              segment.getReplicasList(),
              segment.getOpensWithSoleFollower(),
              segment.getOpenedAtMillis());
    }
    if (record.hasChain()) {
      chain = new SegmentChain(storages, record.getChain());
    }
    producerState = record.getProducerState();
    producerStateExpiryMillis = record.getProducerStateExpiryMillis();
    compaction = record.getCompaction();
    transactions = SealedTransactions.fromRecord(record.getTransactions());
  }

  /** Creates a copy that later changes of {@code source} do not affect. */
  Range(StorageTable storages, Range source) {
    this(source.epoch, source.leaderId);
    startOffset = source.startOffset;
    activeSegment =
        source.activeSegment == null ? null : source.activeSegment.withStorages(storages);
    chain = source.chain == null ? null : new SegmentChain(storages, source.chain);
    producerState = source.producerState;
    producerStateExpiryMillis = source.producerStateExpiryMillis;
    compaction = source.compaction;
    transactions = source.transactions;
  }

  public int getEpoch() {
    return epoch;
  }

  public int getLeaderId() {
    return leaderId;
  }

  /** Returns whether the range has no active segment. */
  public boolean isIdle() {
    return activeSegment == null;
  }

  /** Returns the incarnation of the active segment's leader. The range must not be idle. */
  public long getLeaderIncarnation() {
    return Objects.requireNonNull(activeSegment).getLeaderIncarnation();
  }

  public int getSealedSegmentCount() {
    return chain == null ? 0 : chain.getSegmentCount();
  }

  public int getProducerStateBytes() {
    return producerState.size() + transactions.getClosedEntryBytes();
  }

  /** Returns whether a transaction is open, and no broker is known to have loaded the range. */
  public boolean isIdleWithOpenTransaction() {
    return isIdle() && transactions.hasOpenEntries();
  }

  /** Returns the transactions at the sealed end, without their aborts. */
  public RangeTransactions getTransactionEntries() {
    return transactions.toState();
  }

  SealedTransactions getTransactions() {
    return transactions;
  }

  /** {@code offset} is the start offset, or the end of a prefix that has no aborted batch. */
  void removeAborts(long offset) {
    transactions = transactions.removeAborts(offset);
  }

  public CompactionState getCompaction() {
    return compaction;
  }

  void setCompaction(CompactionState compaction) {
    this.compaction = compaction;
  }

  /** Returns whether a pass of compaction has ever started. */
  boolean hasCompactionState() {
    return compaction.getOutputEpoch() != 0;
  }

  public Optional<SegmentInfo> findActiveSegment() {
    return Optional.ofNullable(activeSegment)
        .map(segment -> segment.toInfo(epoch, getSealedEndOffset()));
  }

  Optional<SegmentInfo> findSegment(int segmentEpoch) {
    return segmentEpoch == epoch
        ? findActiveSegment()
        : Optional.ofNullable(chain).map(segments -> segments.findSegment(segmentEpoch));
  }

  @Nullable SegmentChain getChain() {
    return chain;
  }

  long getStartOffset() {
    return startOffset;
  }

  long getSealedEndOffset() {
    return chain == null ? 0 : chain.getBaseOffset(chain.getSegmentCount());
  }

  /** Returns the end of a segment, unless it is active or its end is no longer known. */
  OptionalLong findEndOffset(int segmentEpoch) {
    return chain == null || segmentEpoch >= epoch
        ? OptionalLong.empty()
        : chain.findEndOffset(segmentEpoch);
  }

  /** Returns the earliest time at which {@link #applyRetention} has an effect. */
  long computeExpiryMillis(TopicConfig config) {
    return Math.min(
        chain == null ? Expiry.NEVER : chain.computeExpiryMillis(config),
        getProducerStateExpiryMillis());
  }

  /** Returns the earliest time at which retention or compaction could remove a record. */
  long computeCleanupMillis(TopicConfig config) {
    if (chain == null) {
      return Expiry.NEVER;
    }
    return Math.min(
        chain.computeExpiryMillis(config),
        config.hasCompaction()
            ? new CompactionSchedule(config.getCompaction(), this, chain).computeOrderMillis()
            : Expiry.NEVER);
  }

  /** Makes the next epoch at least {@code minEpoch}. A call that starts it must follow. */
  void skipEpochsBelow(int minEpoch) {
    epoch = Math.max(epoch, minEpoch - 1);
  }

  /** Seals the active segment. A call that starts the next epoch must follow. */
  void sealSegment(
      StorageTable storages,
      Seal seal,
      boolean leavesGap,
      long timeMillis,
      Consumer<SegmentInfo> onDeleted) {
    SegmentInfo segment = findActiveSegment().orElseThrow();
    activeSegment = null;
    if (chain == null) {
      chain = new SegmentChain(storages, ChainRecord.getDefaultInstance());
    }
    if (seal.getEndOffset() > segment.getBaseOffset() || seal.getUnclean() || leavesGap) {
      chain.appendSegment(segment, seal, leavesGap, timeMillis);
    } else {
      onDeleted.accept(segment);
    }
    // An unclean seal without a gap can end below a start offset that was once committed.
    startOffset = Math.min(startOffset, getSealedEndOffset());
    producerState = seal.getProducerState();
    if (seal.hasTransactions()) {
      transactions = transactions.applySeal(seal.getTransactions());
    }
    producerStateExpiryMillis =
        Expiry.computeExpiryMillis(timeMillis, seal.getProducerStateLifetimeMillis());
  }

  void startActiveEpoch(StorageTable storages, SealAndOpen request, long timeMillis) {
    List<BrokerIdentity> replicas = request.getSuccessorReplicasList();
    startIdleEpoch(replicas.getFirst().getBrokerId());
    activeSegment =
        new ActiveSegment(storages, replicas, request.getOpensWithSoleFollower(), timeMillis);
  }

  void startIdleEpoch(int newLeaderId) {
    epoch = Math.incrementExact(epoch);
    leaderId = newLeaderId;
  }

  /** Raises the start offset, and removes the sealed segments that lie below it. */
  void advanceStartOffset(long offset, Consumer<SegmentInfo> onDeleted) {
    startOffset = Math.max(startOffset, offset);
    removeAborts(startOffset);
    while (chain != null && chain.getSegmentCount() > 0 && chain.getEndOffset(0) <= startOffset) {
      onDeleted.accept(chain.removeFirstSegment());
    }
  }

  void applyRetention(TopicConfig config, long timeMillis, Consumer<SegmentInfo> onDeleted) {
    while (chain != null && chain.computeExpiryMillis(config) <= timeMillis) {
      // A position in the gap that follows has missed no record, so it stays valid.
      advanceStartOffset(chain.getEndOffset(0), onDeleted);
    }
    if (getProducerStateExpiryMillis() <= timeMillis) {
      clearProducerState();
    }
  }

  void clearProducerState() {
    transactions = transactions.removeClosedEntries();
    producerState = ByteString.EMPTY;
  }

  /** Returns the segments that {@code request} selects, without regard to its limit. */
  Stream<SegmentInfo> streamSegments(ListSegments request) {
    if (chain == null) {
      return findActiveSegment().stream();
    }
    return Stream.concat(streamSealedSegments(chain, request), findActiveSegment().stream());
  }

  SegmentPage.Builder listPage(ListSegments request, int limit) {
    if (request.hasBackwardFromOffset()) {
      return listPageBackward(request.getBackwardFromOffset(), limit);
    }
    List<SegmentInfo> segments = streamSegments(request).limit(limit + 1L).toList();
    var page = SegmentPage.newBuilder();
    if (chain != null) {
      // The first segment can follow the gap of a deleted one, and one more for each recovery.
      long baseOffset = chain.getBaseOffset(0);
      long gapCount = Math.ceilDiv(baseOffset - startOffset, Segments.MAX_RECORD_COUNT);
      for (long index = gapCount - 1; index >= 0; index--) {
        page.addGapEndOffsets(baseOffset - index * Segments.MAX_RECORD_COUNT);
      }
      page.addAllGapEndOffsets(chain.listGapEndOffsets());
    }
    int abortCount = 0;
    for (SegmentInfo segment : segments) {
      // Compaction lists pages that overlap by one segment, so each must have two.
      if (page.getSegmentsCount() == limit
          || (abortCount >= MAX_PAGE_ABORT_COUNT && page.getSegmentsCount() > 1)) {
        break;
      }
      List<AbortedInterval> aborts =
          request.getIncludesAborts() ? transactions.listAborts(segment, startOffset) : List.of();
      abortCount += aborts.size();
      page.addSegments(
          aborts.isEmpty() ? segment : segment.toBuilder().addAllAborts(aborts).build());
    }
    return page.setRoute(toRoute())
        .setStartOffset(startOffset)
        .setSealedEndOffset(getSealedEndOffset())
        .setHasMore(segments.size() > page.getSegmentsCount());
  }

  private SegmentPage.Builder listPageBackward(long endOffset, int limit) {
    SegmentPage.Builder page =
        listPage(ListSegments.getDefaultInstance(), /* limit= */ 0).clearHasMore();
    if (chain != null) {
      int endIndex = chain.findIndexByOffset(endOffset);
      int startIndex = Math.max(0, endIndex - limit);
      IntStream.range(startIndex, endIndex).mapToObj(chain::getSegment).forEach(page::addSegments);
      page.setHasMore(startIndex > 0);
    }
    findActiveSegment().ifPresent(page::addSegments);
    return page;
  }

  Route toRoute() {
    var route = Route.newBuilder().setEpoch(epoch).setLeaderId(leaderId);
    if (activeSegment != null) {
      activeSegment
          .listFollowers()
          .forEach(follower -> route.addFollowerIds(follower.getBrokerId()));
    }

    return route.build();
  }

  RangeState.Builder toState() {
    var state =
        RangeState.newBuilder()
            .setEpoch(epoch)
            .setLeaderId(leaderId)
            .setStartOffset(startOffset)
            .setSealedEndOffset(getSealedEndOffset())
            .setProducerState(producerState);
    findActiveSegment().ifPresent(state::setActiveSegment);
    if (transactions.isPresent()) {
      state.setTransactions(transactions.toState());
    }

    return state;
  }

  RangeRecord toRecord() {
    var record =
        RangeRecord.newBuilder()
            .setEpoch(epoch)
            .setLeaderId(leaderId)
            .setStartOffset(startOffset)
            .setProducerState(producerState)
            .setProducerStateExpiryMillis(producerStateExpiryMillis);
    findActiveSegment().ifPresent(record::setActiveSegment);
    if (transactions.isPresent()) {
      record.setTransactions(transactions.toRecord());
    }
    if (chain != null) {
      record.setChain(chain.toRecord());
    }
    if (hasCompactionState()) {
      record.setCompaction(compaction);
    }
    return record.build();
  }

  private static Stream<SegmentInfo> streamSealedSegments(
      SegmentChain segments, ListSegments request) {
    long minTimestamp = request.hasMinTimestamp() ? request.getMinTimestamp() : Long.MIN_VALUE;
    return IntStream.range(
            segments.findIndexByOffset(request.getFromOffset()), segments.getSegmentCount())
        .filter(index -> segments.getMaxTimestamp(index) >= minTimestamp)
        .mapToObj(segments::getSegment);
  }

  /** The state does not expire under an active segment, whose recovery builds on it. */
  private long getProducerStateExpiryMillis() {
    return isIdle() && getProducerStateBytes() > 0 ? producerStateExpiryMillis : Expiry.NEVER;
  }
}
