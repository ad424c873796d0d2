package io.seglog.metadata.recovery;

import com.google.protobuf.ByteString;
import io.seglog.membership.ShardIntervals;
import io.seglog.metadata.hosting.CapturedLog;
import io.seglog.metadata.recovery.ShardInventory.Copy;
import io.seglog.metadata.state.Range;
import io.seglog.metadata.state.RecoveredState;
import io.seglog.metadata.state.RecoveredState.Chain;
import io.seglog.metadata.state.ShardListener;
import io.seglog.metadata.state.ShardState;
import io.seglog.metadata.state.Topic;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.ShardGeneration;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardRecoveryReport;
import io.seglog.protocol.message.shard.RangeRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes the first state of a generation. The constructor rebuilds every chain, the caller then
 * runs the {@link ProducerReplay}s, and {@link #encodeSnapshot} ends the work. Both block.
 */
public final class ShardRebuilder {
  /** Exceeds the epochs that one range can have used without leaving a replica behind. */
  public static final int EPOCH_MARGIN = 1_000_000;

  /** Two directories suffice to acknowledge a record. */
  private static final int MIN_COPY_COUNT = 2;

  /**
   * The inputs beside the source and the inventory.
   *
   * @param shard the shard's id and interval, the number of the new generation, and the first epoch
   *     of the previous one
   * @param storages data directories that count as missing unless the inventory has them
   * @param outdatedStorages restored directories, which count as missing beside their replicas
   */
  public record Inputs(
      ShardInfo shard, List<BrokerIdentity> storages, List<BrokerIdentity> outdatedStorages) {}

  private final ShardState state;
  private final ShardInventory inventory;
  private final Inputs inputs;
  private final long timeMillis;
  private final ReplicaLists lists;
  private final RecoveredState recovered;
  private final ShardGeneration.Builder generation = ShardGeneration.newBuilder();
  private final ShardRecoveryReport.Builder report = generation.getReportBuilder();
  private final Set<Long> unexaminedIds = new TreeSet<>();
  private final Map<TopicId, Integer> foundRangeCounts = new TreeMap<>();
  private final Map<Topic, List<RangeRecord.Builder>> rangesByTopic = new LinkedHashMap<>();
  private final List<ProducerReplay> replays = new ArrayList<>();

  public ShardRebuilder(RecoverySource source, ShardInventory inventory, Inputs inputs) {
    this.inventory = inventory;
    this.inputs = inputs;
    state = source.stateLoader().get();
    // The source may predate a split.
    state.retainInterval(
        inputs.shard().getFirstHash(), inputs.shard().getLastHash(), ShardListener.NONE);
    new UnprovenCommands(state, inventory)
        .applyBatches(
            source.unprovenCommands().stream().map(CapturedLog::parseBatch).toList(), report);
    timeMillis = inventory.getMaxTimeMillis();
    lists = new ReplicaLists(inventory, listMissingStorages());
    lists.missingStorages().forEach(storage -> unexaminedIds.add(storage.getStorageId()));
    unexaminedIds.addAll(state.getGeneration().getUnexaminedStorageIdsList());
    generation.setNumber(inputs.shard().getGeneration()).setFirstEpoch(computeFirstEpoch());
    recovered = new RecoveredState(state, generation.build());
    // So may the shard map of a broker that listed its replicas.
    inventory.getRangeIds().stream()
        .filter(
            rangeId -> ShardIntervals.ownsHash(inputs.shard(), rangeId.getTopicId().getNameHash()))
        .forEach(rangeId -> foundRangeCounts.put(rangeId.getTopicId(), rangeId.index() + 1));
    inventory
        .getNamesByTopic()
        .forEach((topicId, observed) ->
            foundRangeCounts.computeIfPresent(
                topicId, (_, count) -> Math.max(count, observed.getRangeCount())));
    Set<TopicId> deletedIds =
        inventory.listDeletedTopics(
            Math.max(inputs.shard().getFirstEpoch(), state.getGeneration().getFirstEpoch()));
    removeDeletedTopics(deletedIds);
    var existingIds = new TreeSet<>(foundRangeCounts.keySet());
    existingIds.removeAll(deletedIds);
    new TopicAdopter(state, inventory, recovered, report)
        .addUnknownTopics(existingIds, inventory.getNamesByTopic());
    List<Topic> topics = List.copyOf(state.getTopics().listTopics());
    boolean mayLag =
        source.mayLag()
            || report.getDeletedTopicCount() > 0
            || topics.stream().anyMatch(this::showsLaterChange);
    if (mayLag) {
      protectDeletedTopics();
    }
    // No survivor can prove that it received the last commit, which may have opened a segment.
    var findings =
        new ChainBuilder.Findings(
            mayLag,
            lists.missingStorages().size() >= MIN_COPY_COUNT,
            source.mayLag(),
            countMissedRecoveries(),
            inputs.shard().getFirstEpoch());
    generation.setLeavesGaps(findings.mayHideSegments() || state.hasPendingGaps());
    topics.forEach(topic -> rebuildTopic(topic, findings));
    report
        .setSource(source.description())
        .setSourceMayLag(mayLag)
        .setTopicCount(topics.size())
        .addAllMissingBrokerIds(
            lists.missingStorages().stream()
                .map(BrokerIdentity::getBrokerId)
                .distinct()
                .sorted()
                .toList());
  }

  public int getFirstEpoch() {
    return generation.getFirstEpoch();
  }

  /**
   * Returns the time from which the rebuilt state ages. It is the latest of the brokers' clocks, so
   * no wrong one expires anything early. The new leader lowers seal times that lie in the future.
   */
  public long getTimeMillis() {
    return timeMillis;
  }

  public List<ProducerReplay> listProducerReplays() {
    return replays;
  }

  public List<ByteString> encodeSnapshot() {
    rangesByTopic.forEach((topic, ranges) ->
        recovered.replaceRanges(topic, ranges, topic.isDeleting() && !isRevived(topic)));
    recovered.renewOffsets(timeMillis);
    return recovered.encodeSnapshot(generation.addAllUnexaminedStorageIds(unexaminedIds).build());
  }

  private void removeDeletedTopics(Set<TopicId> deletedIds) {
    for (Topic topic : List.copyOf(state.getTopics().listTopics())) {
      if (deletedIds.contains(topic.getId())) {
        recovered.removeTopic(topic, timeMillis);
        report.setDeletedTopicCount(report.getDeletedTopicCount() + 1);
      }
    }
  }

  private List<BrokerIdentity> listMissingStorages() {
    var storages = new LinkedHashSet<BrokerIdentity>();
    Consumer<BrokerIdentity> addStorage =
        replica -> {
          if (!inventory.isExamined(replica)) {
            storages.add(replica.toBuilder().clearIncarnation().build());
          }
        };
    inputs.storages().forEach(addStorage);
    for (Topic topic : state.getTopics().listTopics()) {
      for (int index = 0; index < topic.getRangeCount(); index++) {
        Chain chain = RecoveredState.describeChain(topic.getRange(index));
        Stream.concat(chain.sealed().stream(), chain.active().stream())
            .forEach(segment -> segment.getReplicasList().forEach(addStorage));
      }
    }
    storages.addAll(inputs.outdatedStorages());
    return List.copyOf(storages);
  }

  /** Each skipped generation may have used a margin of its own. */
  private int computeFirstEpoch() {
    int maxEpoch =
        inventory.getRangeIds().stream()
            .flatMap(rangeId -> inventory.listCopies(rangeId).stream())
            .mapToInt(copy -> Math.abs(copy.replica().getEpoch()))
            .reduce(RecoveredState.findMaxEpoch(state), Math::max);
    int generationCount = inputs.shard().getGeneration() - state.getGeneration().getNumber();
    return Math.addExact(maxEpoch, Math.multiplyExact(generationCount, EPOCH_MARGIN));
  }

  /** Returns an upper bound, because a failed attempt can use a number without a first epoch. */
  private int countMissedRecoveries() {
    ShardGeneration known = state.getGeneration();
    return inputs.shard().getFirstEpoch() > known.getFirstEpoch()
        ? inputs.shard().getGeneration() - known.getNumber() - 1
        : 0;
  }

  private int countRanges(Topic topic) {
    return Math.max(topic.getRangeCount(), foundRangeCounts.getOrDefault(topic.getId(), 0));
  }

  private boolean showsLaterChange(Topic topic) {
    return countRanges(topic) > topic.getRangeCount()
        || IntStream.range(0, topic.getRangeCount())
            .anyMatch(index -> collectEvidence(topic, index).showsLaterChange());
  }

  /** No segment opens in a marked topic, unless a recovery from an older source has revived it. */
  private boolean isRevived(Topic topic) {
    return IntStream.range(0, countRanges(topic))
        .anyMatch(index ->
            inventory.listCopies(topic.getId().getRangeId(index)).stream()
                .anyMatch(copy -> copy.replica().getEpoch() > getRange(topic, index).getEpoch()));
  }

  private Range getRange(Topic topic, int index) {
    return index < topic.getRangeCount()
        ? topic.getRange(index)
        : RecoveredState.createRange(topic, selectLeaderId(topic.getId().getRangeId(index)));
  }

  private int selectLeaderId(RangeId rangeId) {
    return inventory.listCopies(rangeId).stream()
        .max(Comparator.comparingInt(copy -> copy.replica().getEpoch()))
        .map(Copy::storage)
        .orElse(inventory.getFirstStorage())
        .getBrokerId();
  }

  private RangeEvidence collectEvidence(Topic topic, int index) {
    return new RangeEvidence(
        getRange(topic, index),
        state.getGeneration(),
        inventory.listCopies(topic.getId().getRangeId(index)),
        lists,
        timeMillis);
  }

  private void rebuildTopic(Topic topic, ChainBuilder.Findings findings) {
    var ranges = new ArrayList<RangeRecord.Builder>();
    for (int index = 0; index < countRanges(topic); index++) {
      RangeEvidence evidence = collectEvidence(topic, index);
      var builder = new ChainBuilder(evidence, lists, findings, timeMillis);
      Chain chain = builder.buildChain(topic.getFirstEpoch());
      ranges.add(recovered.encodeRange(getRange(topic, index), chain));
      planProducerReplay(topic.getId().getRangeId(index), ranges.getLast(), evidence, chain);
      protectUnlistedRecords(topic.getName() + "/" + index, evidence, chain);
      countSegments(evidence, chain);
      report.setGapRangeCount(report.getGapRangeCount() + (builder.hasNewGap() ? 1 : 0));
    }
    if (topic.getRangeCount() > 0) {
      report.setAddedRangeCount(
          report.getAddedRangeCount() + ranges.size() - topic.getRangeCount());
    }
    rangesByTopic.put(topic, ranges);
  }

  private void planProducerReplay(
      RangeId rangeId, RangeRecord.Builder record, RangeEvidence evidence, Chain chain) {
    long nextOffset = evidence.getSource().endOffset();
    var segments = new ArrayList<ProducerReplay.Scan>();
    for (SegmentInfo segment : chain.sealed()) {
      if (segment.getEndOffset() > Math.max(nextOffset, segment.getBaseOffset())) {
        OptionalInt brokerId =
            segment.getEpoch() >= 0 && lists.isReadable(segment)
                ? OptionalInt.of(lists.findHolder(segment).orElseThrow().getBrokerId())
                : OptionalInt.empty();
        segments.add(
            new ProducerReplay.Scan(segment, segment.getBaseOffset() - nextOffset, brokerId));
        nextOffset = segment.getEndOffset();
      }
    }
    if (!segments.isEmpty()) {
      replays.add(new ProducerReplay(rangeId, record, segments));
    }
  }

  /** Keeps a replica with offsets that no readable segment covers, also if it seems deleted. */
  private void protectUnlistedRecords(String rangeName, RangeEvidence evidence, Chain chain) {
    List<SegmentInfo> unreadable =
        chain.sealed().stream().filter(segment -> !lists.isReadable(segment)).toList();
    protectCopies(
        rangeName,
        evidence
            .streamCopies()
            .filter(copy ->
                (hasRecords(copy) && copy.replica().getEndOffset() <= chain.startOffset())
                    || evidence.overlapsRecoveryGap(copy.replica())
                    || unreadable.stream()
                        .anyMatch(segment ->
                            segment.getEpoch() != copy.replica().getEpoch()
                                && segment.getBaseOffset() < copy.replica().getEndOffset()
                                && copy.replica().getBaseOffset() < segment.getEndOffset()))
            .toList());
  }

  /** A recovery since the source may have revived a topic that counts as deleted or replaced. */
  private void protectDeletedTopics() {
    foundRangeCounts.forEach((topicId, rangeCount) -> {
      if (state.getTopics().resolveTopic(topicId.toKey()).isFailure()) {
        for (int index = 0; index < rangeCount; index++) {
          protectCopies(
              topicId + "/" + index,
              inventory.listCopies(topicId.getRangeId(index)).stream()
                  .filter(ShardRebuilder::hasRecords)
                  .toList());
        }
      }
    });
  }

  private void protectCopies(String rangeName, List<Copy> copies) {
    copies.forEach(copy -> unexaminedIds.add(copy.storage().getStorageId()));
    if (!copies.isEmpty()) {
      report.setUnlistedRangeCount(report.getUnlistedRangeCount() + 1);
      if (report.getUnlistedRangeNamesCount() < TopicAdopter.MAX_REPORTED_NAME_COUNT) {
        report.addUnlistedRangeNames(rangeName);
      }
    }
  }

  private static boolean hasRecords(Copy copy) {
    return copy.replica().getBaseOffset() < copy.replica().getEndOffset();
  }

  private void countSegments(RangeEvidence evidence, Chain chain) {
    for (SegmentInfo segment : chain.sealed()) {
      if (segment.getEndOffset() > segment.getBaseOffset() && !lists.isReadable(segment)) {
        report.setMissingSegmentCount(report.getMissingSegmentCount() + 1);
      } else if (!evidence.isKnown(segment) && lists.isReadable(segment)) {
        report.setAddedSegmentCount(report.getAddedSegmentCount() + 1);
      }
    }
  }
}
