package io.seglog.metadata.state;

import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AdvanceGroupEpoch;
import io.seglog.protocol.message.CommitOffsets;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.EndPendingOffsets;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupEpoch;
import io.seglog.protocol.message.GroupOffsets;
import io.seglog.protocol.message.GroupStarts;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.GroupTopicPage;
import io.seglog.protocol.message.GroupTopicSummary;
import io.seglog.protocol.message.ListGroupTopics;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.StartChange;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.shard.GroupRecord;
import io.seglog.protocol.message.shard.ShardRecord;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The committed offsets and start positions of all groups in a shard's topics. */
final class OffsetTable {
  /**
   * The first version in which initial offsets keep pending ones and follow markers and trims,
   * pending offsets have an allowance, and ended transactions have a share of the limit.
   */
  static final int PENDING_RULES_COMMAND_VERSION = 6;

  private static final int TOMBSTONE_EVICTION_COMMAND_VERSION = 4;

  private static final int START_COMMAND_VERSION = 5;

  /** Start positions take at most this fraction of the limit, so that commits keep the rest. */
  private static final int START_SHARE_DIVISOR = 4;

  private static final int MARKER_SHARE_DIVISOR = 8;

  private static final int ENDED_SHARE_DIVISOR = 8;

  /** Covers several retries of a refused commit. */
  private static final long REFUSAL_REPORT_MILLIS = 30_000;

  private static final TopicId MIN_TOPIC_ID = new TopicId(Long.MIN_VALUE, Long.MIN_VALUE);

  private static final Comparator<Key> KEY_ORDER =
      Comparator.comparing(Key::group).thenComparing(Key::topicId);

  private record Key(String group, TopicId topicId) {
    Key(GroupTopic key) {
      this(key.getGroup(), TopicId.fromKey(key.getTopicId()));
    }
  }

  private final NavigableMap<Key, GroupEntry> entriesInGroupOrder = new TreeMap<>(KEY_ORDER);
  private final Map<TopicId, Map<String, GroupEntry>> entriesByTopic = new HashMap<>();

  /** The entries that only show an earlier write, such as those of a deleted group. */
  private final NavigableMap<Long, GroupEntry> tombstonesByEpoch = new TreeMap<>();

  private final Set<Key> pendingKeys = new TreeSet<>(KEY_ORDER);

  /** The entries with the ended transactions of several producers, by their number. */
  private final NavigableSet<GroupEntry> entriesByEndedCount =
      new TreeSet<>(
          Comparator.<GroupEntry>comparingInt(entry -> entry.getPending().getEndedCount())
              .thenComparing(entry -> new Key(entry.getAdvance().getKey()), KEY_ORDER));

  private final ResetMarkers markers;
  private long lastEpoch;
  private long entryBytes;
  private long startBytes;
  private long encodingBytes;
  private long endedCount;

  /** Only for the status. It is not in snapshots, and no command depends on it. */
  private long refusalExpiryMillis;

  private boolean hasStartPositions;

  OffsetTable(ShardRecord record) {
    lastEpoch = record.getLastGroupEpoch();
    hasStartPositions = record.getHasStartPositions();
    markers = new ResetMarkers(record.getResetMarkersList());
  }

  long getSizeBytes() {
    return entryBytes + startBytes + markers.getSizeBytes();
  }

  /** Returns the size of the entries and markers whose name hash passes {@code filter}. */
  long sumSizeBytes(IntPredicate filter) {
    return markers.sumSizeBytes(filter)
        + entriesByTopic.entrySet().stream()
            .filter(topic -> filter.test(topic.getKey().getNameHash()))
            .flatMap(topic -> topic.getValue().values().stream())
            .mapToLong(entry -> entry.getSizeBytes() + entry.getStarts().getSizeBytes())
            .sum();
  }

  ResetMarkers getMarkers() {
    return markers;
  }

  void writeTo(ShardRecord.Builder record) {
    record
        .setLastGroupEpoch(lastEpoch)
        .setHasStartPositions(hasStartPositions)
        .setGroupCount(entriesInGroupOrder.size())
        .addAllResetMarkers(markers.listRecords());
  }

  /**
   * Before the first batch with start positions, stores the empty ranges of each entry with
   * members. These must join again after the upgrade, and an append may precede their join.
   */
  void upgradeEntries(TopicTable topics, CommandContext context) {
    if (hasStartPositions || context.version() < START_COMMAND_VERSION) {
      return;
    }
    hasStartPositions = true;
    StartChange change =
        StartChange.newBuilder().setHasKafkaReaders(true).setObservesEmptyRanges(true).build();
    for (GroupEntry entry : listEntries()) {
      Result<Topic> topic = topics.resolveTopic(entry.getAdvance().getKey().getTopicId());
      if (entry.hasMembers() && topic.isSuccess()) {
        long maxStartBytes = computeMaxStartBytes(entry, 0, context);
        countEntry(entry, -1);
        entry.getStarts().applyChange(topic.getValue(), entry, change, maxStartBytes);
        countEntry(entry, 1);
      }
    }
  }

  /** Supersedes the epoch of every entry, and the next {@code skippedCount} epochs. */
  void raiseEpochs(long skippedCount) {
    lastEpoch += skippedCount;
    for (GroupEntry entry : List.copyOf(listEntries())) {
      GroupRecord.Builder record = entry.toRecord().toBuilder();
      record.getOffsetsBuilder().setEpoch(++lastEpoch);
      record.getAdvanceBuilder().clearRequestId();
      removeEntry(entry);
      addEntry(record.build());
    }
  }

  /** Removes the entries and markers of the topics whose name hash fails {@code filter}. */
  void retainEntries(IntPredicate filter) {
    listEntries().stream()
        .filter(entry -> !filter.test(Operations.getNameHash(entry.getAdvance().getKey())))
        .toList()
        .forEach(this::removeEntry);
    markers.removeTopics(topicId -> !filter.test(topicId.getNameHash()));
  }

  Collection<GroupEntry> listEntries() {
    return entriesInGroupOrder.values();
  }

  GroupEntry addEntry(GroupRecord record) {
    var entry = new GroupEntry(record);
    var key = new Key(record.getAdvance().getKey());
    entriesInGroupOrder.put(key, entry);
    entriesByTopic.computeIfAbsent(key.topicId(), _ -> new TreeMap<>()).put(key.group(), entry);
    countEntry(entry, 1);
    indexTombstone(entry);
    return entry;
  }

  Result<Reply> advanceEpoch(Topic topic, AdvanceGroupEpoch advance, CommandContext context) {
    GroupEntry entry = findEntry(advance.getKey());
    boolean isRetry = entry != null && entry.getAdvance().getRequestId() == advance.getRequestId();
    if (!MembershipFence.admitsAdvance(entry == null ? null : entry.getAdvance(), advance)) {
      return Result.ofFailure(MembershipFence.OUTDATED);
    }
    var reply = GroupOffsets.newBuilder();
    if (entry != null && !isRetry) {
      reply
          .setIdleMillis(entry.computeIdleMillis(context.timeMillis()))
          .setPreviousEpoch(entry.getEpoch());
    }
    if (entry == null) {
      if (!reserveCapacity(GroupEntry.EMPTY_SIZE_BYTES, null, context)) {
        return createCapacityFailure(context);
      }
      entry = addEntry(GroupRecord.newBuilder().setAdvance(advance).build());
    }
    if (!isRetry) {
      tombstonesByEpoch.remove(entry.getEpoch());
      entry.startEpoch(advance, ++lastEpoch, context.timeMillis());
      context.listener().onExpirySet(topic.getId(), entry.getExpiryMillis());
    }
    // Built now: a lazy reply could hand out the epoch of a later advance in the same batch.
    GroupOffsets offsets = reply.mergeFrom(fetchOffsets(topic, advance.getKey())).build();
    return Result.ofValue(OperationResult.newBuilder().setGroupOffsets(offsets)::build);
  }

  Result<Reply> commitOffsets(Topic topic, CommitOffsets commit, CommandContext context) {
    return resolveEntry(commit.getWriter())
        .flatMap(entry -> applyCommit(topic, entry, commit, context));
  }

  Result<Reply> endPendingOffsets(EndPendingOffsets end, CommandContext context) {
    GroupEntry entry = findEntry(end.getKey());
    if (entry != null) {
      countEntry(entry, -1);
      entry.endTransaction(end, context.timeMillis());
      countEntry(entry, 1);
      indexTombstone(entry);
      trimEndedTransactions(context);
      context
          .listener()
          .onExpirySet(TopicId.fromKey(end.getKey().getTopicId()), entry.getExpiryMillis());
    }
    return Reply.EMPTY;
  }

  List<GroupTopic> listPendingEntries() {
    return pendingKeys.stream()
        .map(key ->
            GroupTopic.newBuilder().setGroup(key.group()).setTopicId(key.topicId().toKey()).build())
        .toList();
  }

  List<TransactionKey> listPendingTransactions(GroupTopic key) {
    GroupEntry entry = pendingKeys.isEmpty() ? null : findEntry(key);
    return entry == null ? List.of() : entry.getPending().listTransactions();
  }

  Result<Reply> deleteOffsets(GroupEpoch writer) {
    if (findEntry(writer.getKey()) == null) {
      return Reply.EMPTY;
    }
    return resolveEntry(writer)
        .flatMap(entry -> {
          removeEntry(entry);
          return Reply.EMPTY;
        });
  }

  /** Returns the entry of {@code writer} if its epoch is current. */
  Result<GroupEntry> resolveEntry(GroupEpoch writer) {
    GroupEntry entry = findEntry(writer.getKey());
    return entry != null && entry.getEpoch() == writer.getEpoch()
        ? Result.ofValue(entry)
        : Result.ofFailure(
            ErrorCode.STALE_EPOCH,
            "epoch=%d of group %s is superseded or has expired"
                .formatted(writer.getEpoch(), Failures.quoteText(writer.getKey().getGroup())));
  }

  GroupOffsets fetchOffsets(Topic topic, GroupTopic key) {
    GroupEntry entry = findEntry(key);
    return entry == null
        ? GroupOffsets.getDefaultInstance()
        : entry
            .toOffsets()
            .addAllPendingRangeIndexes(entry.getPending().listRangeIndexes())
            .setStarts(describeStarts(topic, entry))
            .build();
  }

  GroupTopicPage listPage(ListGroupTopics request, int limit, TopicTable topics) {
    Key firstKey =
        request.hasAfter()
            ? new Key(request.getAfter())
            : new Key(request.getGroup(), MIN_TOPIC_ID);
    var page = GroupTopicPage.newBuilder();
    for (GroupEntry entry : entriesInGroupOrder.tailMap(firstKey, !request.hasAfter()).values()) {
      GroupTopic key = entry.getAdvance().getKey();
      if (!request.getGroup().isEmpty() && !request.getGroup().equals(key.getGroup())) {
        break;
      }
      if (request.getGroup().isEmpty() && tombstonesByEpoch.containsKey(entry.getEpoch())) {
        continue; // Deleted groups must not displace others from a bounded listing.
      }
      if (page.getEntriesCount() == limit) {
        return page.setHasMore(true).build();
      }
      String topicName = topics.resolveTopic(key.getTopicId()).getValue().getName();
      page.addEntries(
          GroupTopicSummary.newBuilder()
              .setKey(key)
              .setTopicName(topicName)
              .setHasMembers(entry.hasMembers())
              .setOffsetCount(entry.countUsedRanges()));
    }
    markers.findSummary(request.getGroup()).ifPresent(page::addEntries);
    return page.build();
  }

  long computeExpiryMillis(TopicId topicId) {
    return getEntriesByGroup(topicId).values().stream()
        .mapToLong(GroupEntry::getExpiryMillis)
        .min()
        .orElse(Expiry.NEVER);
  }

  void removeExpiredEntries(TopicId topicId, long timeMillis) {
    for (GroupEntry entry : List.copyOf(getEntriesByGroup(topicId).values())) {
      if (entry.getExpiryMillis() <= timeMillis) {
        removeEntry(entry);
      }
    }
  }

  void removeEntries(TopicId topicId) {
    List.copyOf(getEntriesByGroup(topicId).values()).forEach(this::removeEntry);
  }

  void removeTopic(Topic topic, CommandContext context) {
    for (GroupEntry entry : List.copyOf(getEntriesByGroup(topic.getId()).values())) {
      removeEntry(entry);
      if (entry.getStarts().hasKafkaReaders()) {
        markers.addMarker(
            entry.getAdvance().getKey(),
            topic.getName(),
            context.timeMillis(),
            context.maxOffsetBytes() / MARKER_SHARE_DIVISOR);
      }
    }
  }

  private Result<Reply> applyCommit(
      Topic topic, GroupEntry entry, CommitOffsets commit, CommandContext context) {
    if (commit.getSequence() < Math.max(1, entry.getLastSequence())) {
      return Result.ofFailure(
          ErrorCode.OUT_OF_ORDER_SEQUENCE,
          "commit sequence=%d must exceed %d"
              .formatted(commit.getSequence(), entry.getLastSequence()));
    }
    if (commit.getSequence() > entry.getLastSequence()) {
      CommitOffsets expanded = addInitialOffsets(topic, entry, commit, context);
      Failure failure = validateRanges(topic, expanded);
      if (failure != null) {
        return Result.ofFailure(failure);
      }
      CommitGrowth growth = CommitGrowth.computeGrowth(entry, expanded, context.version());
      if (growth.exceedsEntryLimit()) {
        return Result.ofFailure(
            ErrorCode.INVALID_REQUEST,
            "committed offsets would exceed %d bytes for the group and topic"
                .formatted(CommitGrowth.MAX_ENTRY_BYTES));
      }
      if (growth.exceedsPendingLimit()) {
        return Result.ofFailure(
            ErrorCode.RANGE_UNAVAILABLE,
            "the group and topic have pendingBytes=%d, and take more once a transaction has ended"
                .formatted(entry.getPending().getWriteBytes()));
      }
      if (growth.requiredBytes() > 0 && !reserveCapacity(growth.requiredBytes(), entry, context)) {
        return createCapacityFailure(context);
      }
      // An initial offset precedes every pending one, which replaces it when it commits.
      List<CommittedOffset> supersedingOffsets =
          (context.version() >= PENDING_RULES_COMMAND_VERSION ? commit : expanded).getOffsetsList();
      changeEntry(topic, entry, expanded, supersedingOffsets, growth.sizeBytes(), context);
    }
    if (commit.getStartChangesCount() == 0) {
      return Reply.EMPTY;
    }
    boolean commitsRanges =
        commit.getStartChangesList().stream().anyMatch(StartChange::getCommitsRanges);
    return Result.ofValue(() -> {
      GroupOffsets.Builder reply =
          commitsRanges
              ? entry.toOffsets().addAllPendingRangeIndexes(entry.getPending().listRangeIndexes())
              : GroupOffsets.newBuilder();
      return OperationResult.newBuilder()
          .setGroupOffsets(reply.setStarts(describeStarts(topic, entry)))
          .build();
    });
  }

  private static @Nullable Failure validateRanges(Topic topic, CommitOffsets commit) {
    return Stream.concat(
            commit.getOffsetsList().stream(),
            commit.getPendingOffsetsList().stream()
                .flatMap(write -> write.getOffsetsList().stream()))
        .map(offset -> topic.validateRangeIndex(offset.getRangeIndex()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Puts the ranges of each change with {@code commits_ranges} before the commit's own offsets. */
  private CommitOffsets addInitialOffsets(
      Topic topic, GroupEntry entry, CommitOffsets commit, CommandContext context) {
    List<CommittedOffset> initialOffsets =
        entry.getStarts().selectInitialOffsets(topic, entry, commit.getStartChangesList());
    if (initialOffsets.isEmpty()) {
      return commit;
    }
    if (context.version() >= PENDING_RULES_COMMAND_VERSION) {
      initialOffsets =
          EntryStarts.limitInitialOffsets(initialOffsets, topic, hasResetMarker(topic, entry));
    }
    return commit.toBuilder()
        .clearOffsets()
        .addAllOffsets(initialOffsets)
        .addAllOffsets(commit.getOffsetsList())
        .build();
  }

  private void changeEntry(
      Topic topic,
      GroupEntry entry,
      CommitOffsets commit,
      List<CommittedOffset> supersedingOffsets,
      long growthBytes,
      CommandContext context) {
    long maxStartBytes = computeMaxStartBytes(entry, growthBytes, context);
    String group = entry.getAdvance().getKey().getGroup();
    countEntry(entry, -1);
    if (context.version() >= START_COMMAND_VERSION && entry.getOffsetCount() == 0) {
      entry
          .getStarts()
          .initializeRangeCount(
              markers.hasMarker(group, topic.getName()) ? 0 : topic.getRangeCount());
    }
    for (StartChange change : commit.getStartChangesList()) {
      if (change.getClearsResetMarker()) {
        markers.removeMarker(group, topic.getName());
      }
      entry.getStarts().applyChange(topic, entry, change, maxStartBytes);
    }
    boolean hadPendingOffsets = !entry.getPending().isEmpty();
    entry.applyCommit(commit, supersedingOffsets, context.timeMillis());
    if (hadPendingOffsets) {
      context.listener().onExpirySet(topic.getId(), entry.getExpiryMillis());
    }
    if (entry.isEmpty()) {
      entry.getStarts().clearRangeCount();
    }
    countEntry(entry, 1);
    indexTombstone(entry);
    trimEndedTransactions(context);
  }

  /**
   * Keeps the ended transactions within their share of the limit, at the cost of the entries with
   * the most producers. Each entry keeps its last one.
   */
  private void trimEndedTransactions(CommandContext context) {
    long maxCount =
        context.maxOffsetBytes() / ENDED_SHARE_DIVISOR / PendingOffsetList.TRANSACTION_SIZE_BYTES;
    while (context.version() >= PENDING_RULES_COMMAND_VERSION
        && endedCount > maxCount
        && !entriesByEndedCount.isEmpty()) {
      GroupEntry entry = entriesByEndedCount.last();
      countEntry(entry, -1);
      entry.getPending().removeOldestEnded();
      countEntry(entry, 1);
    }
  }

  /** Returns the limit for the starts of {@code entry}, whose offsets need {@code growthBytes}. */
  private long computeMaxStartBytes(GroupEntry entry, long growthBytes, CommandContext context) {
    return entry.getStarts().getSizeBytes()
        + Math.min(
            context.maxOffsetBytes() / START_SHARE_DIVISOR - startBytes,
            context.maxOffsetBytes() - getSizeBytes() - growthBytes);
  }

  private GroupStarts describeStarts(Topic topic, GroupEntry entry) {
    return entry.getStarts().describeStarts(topic, entry, hasResetMarker(topic, entry));
  }

  private boolean hasResetMarker(Topic topic, GroupEntry entry) {
    return markers.hasMarker(entry.getAdvance().getKey().getGroup(), topic.getName());
  }

  private void indexTombstone(GroupEntry entry) {
    if (entry.isEmpty() && entry.getLastSequence() > 0) {
      tombstonesByEpoch.put(entry.getEpoch(), entry);
    } else {
      tombstonesByEpoch.remove(entry.getEpoch());
    }
  }

  /**
   * Evicts the oldest tombstones, except {@code growingEntry}, until {@code growthBytes} fit.
   * Returns whether they do.
   */
  private boolean reserveCapacity(
      long growthBytes, @Nullable GroupEntry growingEntry, CommandContext context) {
    trimEndedTransactions(context);
    long maxBytes =
        context.maxOffsetBytes()
            - (context.version() >= CommitGrowth.ENCODING_COMMAND_VERSION ? encodingBytes : 0);
    while (getSizeBytes() + growthBytes > maxBytes) {
      Optional<GroupEntry> tombstone =
          tombstonesByEpoch.values().stream()
              .filter(entry -> !entry.equals(growingEntry))
              .findFirst();
      if (tombstone.isEmpty() || context.version() < TOMBSTONE_EVICTION_COMMAND_VERSION) {
        return false;
      }
      removeEntry(tombstone.get());
    }
    return true;
  }

  private @Nullable GroupEntry findEntry(GroupTopic key) {
    return getEntriesByGroup(TopicId.fromKey(key.getTopicId())).get(key.getGroup());
  }

  List<TopicId> listTopicIds() {
    return List.copyOf(entriesByTopic.keySet());
  }

  Map<String, GroupEntry> getEntriesByGroup(TopicId topicId) {
    return entriesByTopic.getOrDefault(topicId, Map.of());
  }

  private void removeEntry(GroupEntry entry) {
    var key = new Key(entry.getAdvance().getKey());
    entriesInGroupOrder.remove(key);
    tombstonesByEpoch.remove(entry.getEpoch());
    Map<String, GroupEntry> entriesByGroup = getEntriesByGroup(key.topicId());
    entriesByGroup.remove(key.group());
    if (entriesByGroup.isEmpty()) {
      entriesByTopic.remove(key.topicId());
    }
    countEntry(entry, -1);
  }

  private void countEntry(GroupEntry entry, int sign) {
    entryBytes += sign * entry.getSizeBytes();
    encodingBytes += sign * entry.getEncodingBytes();
    startBytes += sign * entry.getStarts().getSizeBytes();
    endedCount += (long) sign * entry.getPending().getEndedCount();
    if (entry.getPending().getEndedCount() > 1) {
      if (sign > 0) {
        entriesByEndedCount.add(entry);
      } else {
        entriesByEndedCount.remove(entry);
      }
    }
    if (!entry.getPending().isEmpty()) {
      var key = new Key(entry.getAdvance().getKey());
      if (sign > 0) {
        pendingKeys.add(key);
      } else {
        pendingKeys.remove(key);
      }
    }
  }

  /** A router would retry {@code OVERLOADED}, and so hold the session's other commits. */
  boolean hasRecentRefusal(long nowMillis) {
    return nowMillis < refusalExpiryMillis;
  }

  private Result<Reply> createCapacityFailure(CommandContext context) {
    refusalExpiryMillis = context.timeMillis() + REFUSAL_REPORT_MILLIS;
    return Result.ofFailure(
        ErrorCode.RANGE_UNAVAILABLE,
        "committed offsets would exceed %d bytes for the shard, which follows from metadata.shard.max.offset.bytes and metadata.state.bytes; delete unused groups, or raise those"
            .formatted(context.maxOffsetBytes()));
  }
}
