package io.seglog.groups.coordinator;

import static java.util.Objects.requireNonNull;

import io.seglog.protocol.message.MemberSnapshot;
import io.seglog.runtime.memory.MemoryAccount;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** What the coordinator knows about each member in addition to the state machine. */
final class GroupMembers {
  private static final int MEMBER_SIZE_BYTES = 2048;
  private static final int SUBSCRIBED_TOPIC_SIZE_BYTES = 256;

  /**
   * The topics that a member requests.
   *
   * @param pattern an RE2 expression, or empty
   * @param sizeBytes the estimated heap of a member with this subscription
   */
  record Subscription(Set<String> topics, String pattern, long sizeBytes) {
    static final Subscription NONE = new Subscription(Set.of(), "", 0);

    /** {@code opaqueBytes} is the size of the ids and metadata that the state machine keeps. */
    static Subscription estimateSubscription(
        Collection<String> topics, String pattern, long opaqueBytes) {
      long topicBytes =
          topics.stream().mapToLong(name -> SUBSCRIBED_TOPIC_SIZE_BYTES + 2L * name.length()).sum();
      return new Subscription(
          new TreeSet<>(topics),
          pattern,
          MEMBER_SIZE_BYTES + topicBytes + 2 * (pattern.length() + opaqueBytes));
    }
  }

  /** The mutable state of one member. */
  static final class MemberState {
    private final MemoryAccount memory;
    private Subscription subscription = Subscription.NONE;

    /** When the member joined, or arrived from another coordinator. */
    final long createdAtNanos;

    /** The subscribed topics that a classic member's last assignment had to omit. */
    Set<String> unassignableTopics = Set.of();

    /**
     * The topics that were deleted since a classic member's last assignment. The member knows them
     * only by name, so it would use its positions in a new topic of that name.
     */
    final Set<String> deletedTopics = new TreeSet<>();

    /** Whether the member has received an assignment in the classic protocol. */
    boolean hasClassicAssignment;

    /** Whether the classic member fails on an assignment from which a topic was removed. */
    boolean needsUnmodifiedAssignment;

    /**
     * Whether the member was answered {@code ILLEGAL_GENERATION} since its last join. Kafka Streams
     * may then drop its member id without a LeaveGroup.
     */
    boolean isFenced;

    /** Whether the member has sent no KIP-848 heartbeat since it came from another coordinator. */
    boolean awaitsFirstHeartbeat;

    /** The topics that a classic member kept at its last join, or null if they are unknown. */
    @Nullable Set<String> ownedTopics;

    /**
     * From a cooperative member's join until its sync: its ranges that have to keep their owner.
     */
    Map<String, Set<Integer>> retainedRanges = Map.of();

    /** Whether the classic member keeps its ranges and positions while it joins. */
    boolean isCooperative;

    /** The subscribed topics of which a classic leader has assigned no range. */
    Set<String> unassignedTopics = Set.of();

    /** How many heartbeat responses have reported {@link #unassignedTopics}. */
    int omissionReportCount;

    /** The generation that a classic leader must leave because its range count was outdated. */
    @Nullable Integer outdatedGeneration;

    /**
     * The lowest index of an absent or unavailable range that was removed from a classic member's
     * last assignment.
     */
    final Map<String, Integer> absentIndexesByTopic = new LinkedHashMap<>();

    /** How many consecutive syncs have lacked a Streams input although no shard was down. */
    int missingInputCount;

    /** Null unless the member is a Kafka client that uses KIP-848. */
    @Nullable AssignmentHistory assignmentHistory;

    /**
     * The broker on which a Kafka member last joined, or null if that is unknown. A heartbeat of
     * Java, librdkafka or KIP-848 counts too, because those members follow a move without a join.
     */
    @Nullable Integer joinBrokerId;

    /** Whether the member is a native client that starts at {@code LATEST}. */
    boolean startsAtLatest;

    /** The subscribed topics for which a Kafka member has applied {@code latest}. */
    final Set<String> latestTopics = new TreeSet<>();

    /** Whether the classic member's last heartbeat since its assignment may make it join again. */
    boolean mayRejoin;

    /** Whether the Kafka member has fetched offsets here since it was last assigned ranges. */
    boolean hasFetchedOffsets;

    /** Whether a topic has grown since a classic follower was made to refresh its metadata. */
    boolean needsMetadataRefresh;

    long lastCommitSequence;
    final MemberCommitOrder commitOrder = new MemberCommitOrder();

    private MemberState(MemoryAccount memory, long createdAtNanos) {
      this.createdAtNanos = createdAtNanos;
      this.memory = memory;
    }

    /** Returns the topics that the member may have been assigned as a Kafka client. */
    private Set<String> getKafkaTopics() {
      if (assignmentHistory != null) {
        return assignmentHistory.getTopicNames();
      }
      return hasClassicAssignment ? subscription.topics() : Set.of();
    }

    /**
     * Records the refusal of a member that has a position in a deleted topic, and returns its
     * error. The member must not retry it, because it cannot release the topic meanwhile.
     *
     * <p>Java's KIP-848 consumer retries {@code UNKNOWN_TOPIC_OR_PARTITION} in {@code commitSync},
     * and {@code STALE_MEMBER_EPOCH} before a revocation. Kafka Streams fails on {@code
     * REBALANCE_IN_PROGRESS}, but drops all its positions after {@code ILLEGAL_GENERATION}.
     */
    Errors refuseDeletedTopic() {
      if (assignmentHistory != null) {
        return Errors.UNKNOWN_MEMBER_ID;
      }
      isFenced = needsUnmodifiedAssignment;
      return isFenced ? Errors.ILLEGAL_GENERATION : Errors.REBALANCE_IN_PROGRESS;
    }
  }

  private final HostedGroup group;
  private final Map<String, MemberState> membersById = new LinkedHashMap<>();

  /** The members that may have changed or departed since {@link #takeSnapshots}. */
  private final Set<String> accessedIds = new LinkedHashSet<>();

  GroupMembers(HostedGroup group) {
    this.group = group;
  }

  /** Call this only for a member id that the state machine has accepted. */
  MemberState getMember(String memberId) {
    accessedIds.add(memberId);
    return membersById.computeIfAbsent(
        memberId, _ -> new MemberState(group.getMemory().openChild(0), group.getNanoTime()));
  }

  Optional<MemberState> findMember(String memberId) {
    return membersById.containsKey(memberId) ? Optional.of(getMember(memberId)) : Optional.empty();
  }

  boolean isEmpty() {
    return membersById.isEmpty();
  }

  boolean hasClassicMember() {
    return membersById.values().stream().anyMatch(member -> member.hasClassicAssignment);
  }

  boolean usesKafkaConsumerProtocol(String memberId) {
    MemberState member = membersById.get(memberId);
    return member != null && member.assignmentHistory != null;
  }

  /** Returns whether the member has a {@code joinBrokerId} other than {@code brokerId}. */
  boolean usesOtherBroker(String memberId, int brokerId) {
    MemberState member = membersById.get(memberId);
    return member != null && member.joinBrokerId != null && member.joinBrokerId != brokerId;
  }

  /** Returns false for a group without members. */
  boolean usesOnlyKafkaConsumerProtocol() {
    Set<String> memberIds = GroupDescriptions.listMemberIds(group.getStateMachine());
    return !memberIds.isEmpty() && memberIds.stream().allMatch(this::usesKafkaConsumerProtocol);
  }

  Subscription getSubscription(String memberId) {
    MemberState member = membersById.get(memberId);
    return member == null ? Subscription.NONE : member.subscription;
  }

  /** Throws an {@link ApiException} if the member would grow beyond the memory limit. */
  void checkCapacity(String memberId, Subscription subscription) {
    long growthBytes =
        subscription.sizeBytes()
            - getSubscription(memberId).sizeBytes()
            + group.getTopics().estimateGrowthBytes(subscription.topics());
    // Clients repeat a retryable refusal without telling the application.
    if (group.getMemory().exceedsChildLimit(growthBytes)
        || group.getTopics().isAnyOversized(subscription.topics())) {
      throw Errors.GROUP_MAX_SIZE_REACHED.exception(
          "a subscription with topicCount=%d exceeds the coordinator's group.memory.bytes"
              .formatted(subscription.topics().size()));
    }
    group.checkCapacity(growthBytes);
  }

  void setSubscription(String memberId, Subscription subscription) {
    MemberState member = getMember(memberId);
    Set<String> previousTopics = member.getKafkaTopics();
    member.subscription = subscription;
    member.latestTopics.retainAll(subscription.topics());
    if (member.assignmentHistory == null) {
      previousTopics.stream()
          .filter(name -> !subscription.topics().contains(name))
          .forEach(group.getTopics()::recordUnsubscribe);
    }
    member.memory.setSizeBytes(subscription.sizeBytes());
    subscription.topics().forEach(group.getTopics()::trackTopic);
  }

  void recordDeletedTopic(String name) {
    accessedIds.addAll(membersById.keySet());
    for (MemberState member : membersById.values()) {
      if (member.hasClassicAssignment
          && member.subscription.topics().contains(name)
          && !member.unassignableTopics.contains(name)) {
        member.deletedTopics.add(name);
      }
    }
  }

  /**
   * Returns whether a Kafka member may have been assigned the topic {@code name}. An expired one
   * counts until {@link #retainMembers} records its departure.
   */
  boolean hasKafkaReader(String name) {
    return membersById.values().stream().anyMatch(member -> member.getKafkaTopics().contains(name));
  }

  /** Returns whether each member that may read the topic {@code name} starts at {@code LATEST}. */
  boolean hasOnlyLatestSubscribers(String name) {
    return membersById.values().stream()
        .filter(member -> !member.startsAtLatest)
        .map(member -> member.subscription)
        .noneMatch(subscription ->
            subscription.topics().contains(name) || !subscription.pattern().isEmpty());
  }

  /** Records that the member has listed an end as its start in each of the topics {@code names}. */
  void recordLatestTopics(String memberId, List<String> names) {
    MemberState member = getMember(memberId);
    if (member.latestTopics.addAll(
        names.stream().filter(member.subscription.topics()::contains).toList())) {
      group.onStateChange();
    }
  }

  boolean hasLatestTopic(String memberId, String name) {
    MemberState member = membersById.get(memberId);
    return member != null && member.latestTopics.contains(name);
  }

  List<String> listFencedMemberIds() {
    return membersById.entrySet().stream()
        .filter(entry -> entry.getValue().isFenced)
        .map(Map.Entry::getKey)
        .toList();
  }

  void retainMembers(Set<String> memberIds) {
    for (String memberId : List.copyOf(membersById.keySet())) {
      if (!memberIds.contains(memberId)) {
        MemberState member = requireNonNull(membersById.remove(memberId));
        accessedIds.add(memberId);
        member.memory.close();
        member.getKafkaTopics().forEach(group.getTopics()::recordUnsubscribe);
      }
    }
  }

  /**
   * Visits the members that may have changed since the last call, or with {@code takesAll} all. One
   * that has departed has no snapshot.
   */
  void takeSnapshots(boolean takesAll, BiConsumer<String, @Nullable MemberSnapshot> visitor) {
    for (String memberId : takesAll ? membersById.keySet() : accessedIds) {
      MemberState member = membersById.get(memberId);
      visitor.accept(memberId, member == null ? null : takeSnapshot(memberId, member));
    }
    accessedIds.clear();
  }

  /** {@code nanoTime} is after the members' last commit on an earlier coordinator. */
  void recordTakeover(long nanoTime) {
    membersById.values().forEach(member -> member.commitOrder.recordTakeover(nanoTime));
  }

  private static MemberSnapshot takeSnapshot(String memberId, MemberState member) {
    var snapshot =
        MemberSnapshot.newBuilder()
            .setMemberId(memberId)
            .addAllTopics(member.subscription.topics())
            .setPattern(member.subscription.pattern())
            .setSizeBytes(member.subscription.sizeBytes())
            .addAllUnassignableTopics(member.unassignableTopics)
            .addAllUnassignedTopics(member.unassignedTopics)
            .addAllDeletedTopics(member.deletedTopics)
            .putAllAbsentIndexesByTopic(member.absentIndexesByTopic)
            .setNeedsUnmodifiedAssignment(member.needsUnmodifiedAssignment)
            .setIsFenced(member.isFenced)
            .setIsCooperative(member.isCooperative)
            .setStartsAtLatest(member.startsAtLatest)
            .addAllLatestTopics(member.latestTopics)
            .setNeedsMetadataRefresh(member.needsMetadataRefresh);
    if (member.assignmentHistory != null) {
      snapshot.setHistory(member.assignmentHistory.takeSnapshot());
    }
    if (member.commitOrder.commitConnection != null) {
      snapshot.setCommitConnection(member.commitOrder.commitConnection);
    }
    if (member.joinBrokerId != null) {
      snapshot.setJoinBrokerId(member.joinBrokerId);
    }
    return snapshot.build();
  }

  void restoreSnapshot(MemberSnapshot snapshot, boolean isClassic) {
    setSubscription(
        snapshot.getMemberId(),
        new Subscription(
            new TreeSet<>(snapshot.getTopicsList()),
            snapshot.getPattern(),
            snapshot.getSizeBytes()));
    MemberState member = getMember(snapshot.getMemberId());
    member.unassignableTopics = new TreeSet<>(snapshot.getUnassignableTopicsList());
    member.unassignedTopics = new TreeSet<>(snapshot.getUnassignedTopicsList());
    member.deletedTopics.addAll(snapshot.getDeletedTopicsList());
    member.absentIndexesByTopic.putAll(snapshot.getAbsentIndexesByTopicMap());
    member.hasClassicAssignment = isClassic;
    member.awaitsFirstHeartbeat = true;
    member.needsUnmodifiedAssignment = snapshot.getNeedsUnmodifiedAssignment();
    member.isFenced = snapshot.getIsFenced();
    member.isCooperative = snapshot.getIsCooperative();
    member.needsMetadataRefresh = snapshot.getNeedsMetadataRefresh();
    member.startsAtLatest = snapshot.getStartsAtLatest();
    member.latestTopics.addAll(snapshot.getLatestTopicsList());
    member.joinBrokerId = snapshot.hasJoinBrokerId() ? snapshot.getJoinBrokerId() : null;
    member.commitOrder.commitConnection =
        snapshot.hasCommitConnection() ? snapshot.getCommitConnection() : null;
    if (snapshot.hasHistory()) {
      member.assignmentHistory = new AssignmentHistory(group.getStateMachine());
      member.assignmentHistory.restoreSnapshot(snapshot.getHistory());
    }
  }

  Set<String> listSubscribedTopics() {
    return membersById.values().stream()
        .flatMap(member -> member.subscription.topics().stream())
        .collect(Collectors.toSet());
  }

  List<String> listPatterns() {
    return membersById.values().stream()
        .map(member -> member.subscription.pattern())
        .filter(pattern -> !pattern.isEmpty())
        .distinct()
        .toList();
  }
}
