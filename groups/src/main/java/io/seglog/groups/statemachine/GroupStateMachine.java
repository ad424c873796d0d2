package io.seglog.groups.statemachine;

import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.CommittingMember;
import io.seglog.protocol.message.GroupStateRecords.Record;
import io.seglog.protocol.message.StateMachineSnapshot;
import io.seglog.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.classic.ClassicGroupState;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.jspecify.annotations.Nullable;

/**
 * The members, epochs and assignments of one group, in both Kafka protocols. A refused request
 * throws an {@link ApiException}.
 *
 * <p>Each group has its own instance of the library, so discarding a group needs no cooperation
 * from it, and an unexpected exception affects only that group.
 */
public final class GroupStateMachine {
  /** The version of OffsetCommit that members of both protocols may use. */
  private static final MemberClient COMMIT_CLIENT = new MemberClient("", "", 9);

  /** The first version of DescribeGroups that reports an unknown group as an error. */
  private static final MemberClient DESCRIBE_CLIENT = new MemberClient("", "", 6);

  /** The first version of JoinGroup that only reserves an id for a new dynamic member. */
  private static final MemberClient RESERVATION_CLIENT = new MemberClient("", "", 4);

  private static final byte CLASSIC_MEMBER_TYPE = 0;
  private static final String JOIN_TIMER_KEY_PREFIX = "join-";

  /** The timers of a load that concern a whole broker, and not a member. */
  private static final List<String> BROKER_TIMER_KEYS =
      List.of("expire-group-metadata", "group-size-counter");

  /** What the state machine needs from the group that contains it. */
  public interface Owner {
    /**
     * Sets the topics that match the subscribed patterns, then runs {@code callback}, never inline.
     */
    void loadMatchingTopics(Runnable callback);

    /** Returns for how long members' requests have been served without interruption. */
    long getAvailableNanos();

    /** The members, their assignments or the assignable topics have changed. */
    void onStateChange();

    /** The state may be inconsistent, so the group must be discarded. */
    void onUnexpectedException(RuntimeException exception);
  }

  private final String group;
  private final Owner owner;
  private final GroupCoordinatorConfig config;
  private final LoopTimer timer;
  private final GroupCoordinatorShard shard;
  private final Time time;
  private final TopicImage image;
  private final RecordLog log = new RecordLog();
  private final Set<Uuid> pinnedTopicIds = new HashSet<>();

  /**
   * The members' epochs at the conversion to the classic type, while its rebalance awaits joins.
   */
  private Map<String, Integer> convertedEpochsByMemberId = Map.of();

  private String lastState = "";
  private int lastGeneration;
  private long recordCount;
  private boolean isClosed;

  /** Whether an earlier coordinator had pinned a topic, whose ranges may have no owner. */
  private boolean hasUnassignedRanges;

  /** Continues the clock of {@code origin}, which is the default instance for a new group. */
  public GroupStateMachine(
      String group,
      StateMachineFactory factory,
      EventLoop eventLoop,
      Owner owner,
      StateMachineSnapshot origin) {
    this.group = group;
    this.owner = owner;
    config = factory.getConfig();
    time = factory.createTime(origin.getClockNanos());
    timer = new LoopTimer(eventLoop, time, owner::getAvailableNanos, this::runDeferredOperation);
    image = new TopicImage(origin.getImageVersion());
    shard =
        factory.createShard(
            time, timer, new PatternExecutor(owner, this::runDeferredOperation), pinnedTopicIds);
    shard.onMetadataUpdate(image.emptyDelta(), image);
  }

  /** Returns whether a group of either type has members, and none of them is rebalancing. */
  public boolean isStable() {
    return hasClassicState(ClassicGroupState.STABLE);
  }

  /** Checks the type too, because the consumer type has a state of the same name. */
  public boolean isStableClassicGroup() {
    return isStable()
        && findListing().orElseThrow().groupType().equals(Group.GroupType.CLASSIC.toString());
  }

  /** Returns whether a classic rebalance awaits joins. The last assignment then still holds. */
  public boolean isPreparingClassicRebalance() {
    return hasClassicState(ClassicGroupState.PREPARING_REBALANCE);
  }

  /** Gives the members the whole rebalance timeout to join, from now on. */
  public void restartRebalanceTimeout() {
    timer.restartTimer(JOIN_TIMER_KEY_PREFIX + group);
  }

  /** Returns the parts of a classic group's last assignment by member id. */
  public Map<String, byte[]> collectClassicAssignments() {
    return log.collectAssignments(group);
  }

  public StateMachineSnapshot takeSnapshot() {
    var snapshot =
        StateMachineSnapshot.newBuilder()
            .setClockNanos(time.nanoseconds())
            .setImageVersion(image.version())
            .setHasPinnedTopics(hasUnassignedRanges || !pinnedTopicIds.isEmpty())
            .putAllConvertedEpochsByMemberId(new TreeMap<>(convertedEpochsByMemberId));
    if (hasClassicState(ClassicGroupState.PREPARING_REBALANCE)
        || hasClassicState(ClassicGroupState.COMPLETING_REBALANCE)) {
      snapshot.setRebalanceGeneration(lastGeneration);
    }
    return snapshot.build();
  }

  /** Returns the changes since the last call, or with {@code takesAll} all records. */
  public List<Record> takeRecords(boolean takesAll) {
    return log.takeRecords(takesAll);
  }

  /**
   * Loads the members after the topics have been set, and starts their session timeouts anew. An
   * unfinished classic rebalance starts again, with those that are in {@code memberIds}.
   */
  public void restoreSnapshot(
      StateMachineSnapshot snapshot, List<Record> encodedRecords, Set<String> memberIds) {
    List<CoordinatorRecord> records = encodedRecords.stream().map(RecordLog::decodeRecord).toList();
    lastGeneration = snapshot.getRebalanceGeneration();
    boolean isRebalancing = false;
    for (CoordinatorRecord record : records) {
      if (snapshot.hasRebalanceGeneration()
          && record.value().message() instanceof GroupMetadataValue value) {
        isRebalancing = RecordLog.addRebalance(value, lastGeneration, memberIds);
      }
    }
    applyResult(new CoordinatorResult<Void, CoordinatorRecord>(records));
    log.clearChanges();
    shard.onLoaded(image);
    BROKER_TIMER_KEYS.forEach(timer::cancel);
    if (isRebalancing) {
      removeMember(
          new LeaveGroupRequestData.MemberIdentity().setMemberId(RecordLog.PLACEHOLDER_MEMBER_ID));
      convertedEpochsByMemberId = snapshot.getConvertedEpochsByMemberIdMap();
    }
    hasUnassignedRanges = snapshot.getHasPinnedTopics();
  }

  /** Call this once the restored topics are available or pinned again. */
  public void completeRestore() {
    if (hasUnassignedRanges) {
      hasUnassignedRanges = false;
      requestAssignment();
    }
  }

  /** Gives no range of {@code topic} a new KIP-848 owner until its next {@link #setTopic}. */
  public void pinTopic(AssignableTopic topic) {
    if (pinnedTopicIds.add(topic.id())) {
      owner.onStateChange();
    }
  }

  /** Makes a topic assignable, or revokes its ranges if {@code topic} is null. */
  public void setTopic(String name, @Nullable AssignableTopic topic) {
    if (image.topicMetadata(name).map(known -> pinnedTopicIds.remove(known.id())).orElse(false)) {
      requestAssignment();
    }
    if (!Objects.equals(topic, image.topicMetadata(name).orElse(null))) {
      shard.onMetadataUpdate(image.setTopic(name, topic), image);
      owner.onStateChange();
    }
  }

  public Optional<String> findTopicName(Uuid topicId) {
    return image.topicMetadata(topicId).map(CoordinatorMetadataImage.TopicMetadata::name);
  }

  /** Returns whether topic {@code name} is assignable, but lacks one of {@code rangeIndexes}. */
  public boolean lacksRange(String name, List<Integer> rangeIndexes) {
    return image
        .topicMetadata(name)
        .filter(topic ->
            rangeIndexes.stream().anyMatch(index -> index < 0 || index >= topic.partitionCount()))
        .isPresent();
  }

  public ConsumerGroupHeartbeatResponseData applyHeartbeat(
      MemberClient client, ConsumerGroupHeartbeatRequestData request) {
    RequestChecks.checkEncodable("the client id", client.clientId());
    RequestChecks.checkHeartbeat(request, client.requestVersion(), config);
    Supplier<ConsumerGroupHeartbeatResponseData> operation =
        () -> applyResult(shard.consumerGroupHeartbeat(client, request));
    if (request.memberEpoch() != GroupMethods.JOIN_EPOCH) {
      return runMemberOperation(operation);
    }
    return runOperation(() -> {
      prepareConversion();
      timer.cancelExtensions();
      boolean replacesClassicMember = hasStaticClassicMember(request.instanceId());
      ConsumerGroupHeartbeatResponseData response = operation.get();
      if (replacesClassicMember) {
        // The library would keep the classic leader's assignment, which may lack an added range.
        requestAssignment();
      }
      return response;
    });
  }

  /** Removes the member of a classic group that has the instance id of a valid KIP-848 join. */
  public void removeReplacedMember(MemberClient client, ConsumerGroupHeartbeatRequestData join) {
    String instanceId = join.instanceId();
    if (hasStaticClassicMember(instanceId)) {
      RequestChecks.checkHeartbeat(join, client.requestVersion(), config);
      removeMember(new LeaveGroupRequestData.MemberIdentity().setGroupInstanceId(instanceId));
    }
  }

  public void applyClassicJoin(
      MemberClient client,
      JoinGroupRequestData request,
      CompletableFuture<JoinGroupResponseData> response) {
    RequestChecks.checkEncodable("the client id", client.clientId());
    RequestChecks.checkJoin(request, config);
    if (request.memberId().isEmpty() && request.groupInstanceId() == null) {
      timer.cancelExtensions();
    }
    var _ =
        response.thenAccept(joined -> {
          if (joined.errorCode() == Errors.NONE.code()) {
            lastGeneration = joined.generationId();
          }
        });
    // Only a static member's join converts a group that has members.
    Map<String, Integer> epochsByMemberId =
        request.groupInstanceId() == null ? Map.of() : log.collectMemberEpochs();
    runOperation(() -> applyResult(shard.classicGroupJoin(client, request, response, true)));
    if (!epochsByMemberId.isEmpty() && isStableClassicGroup()) {
      // The library has taken the target assignments as owned, and a leader that has computed no
      // assignment ignores changes of the topics' metadata.
      startClassicRebalance(request);
      convertedEpochsByMemberId = epochsByMemberId;
    }
  }

  /**
   * Starts a rebalance of a stable classic group that has just accepted {@code join}. The leave of
   * a reserved member id does that, and changes no member.
   */
  public void startClassicRebalance(JoinGroupRequestData join) {
    JoinGroupRequestData reservation = join.duplicate().setMemberId("").setGroupInstanceId(null);
    var response = new CompletableFuture<JoinGroupResponseData>();
    runOperation(
        () -> applyResult(shard.classicGroupJoin(RESERVATION_CLIENT, reservation, response, true)));
    removeMember(
        new LeaveGroupRequestData.MemberIdentity().setMemberId(response.resultNow().memberId()));
  }

  public void applyClassicSync(
      MemberClient client,
      SyncGroupRequestData request,
      CompletableFuture<SyncGroupResponseData> response) {
    request.setGenerationId(resolveGeneration(request.memberId(), request.generationId()));
    if (hasClassicState(ClassicGroupState.COMPLETING_REBALANCE) || isStableClassicGroup()) {
      runMemberOperation(() -> applyResult(shard.classicGroupSync(client, request, response)));
      return;
    }
    // The member may have joined before a conversion, and each group type selects another protocol
    // name. No assignment depends on that name here, and a mismatch is fatal to clients.
    String protocolName = request.protocolName();
    request.setProtocolName(null);
    var unnamedResponse = new CompletableFuture<SyncGroupResponseData>();
    var _ =
        unnamedResponse.thenAccept(
            synced -> response.complete(synced.setProtocolName(protocolName)));
    runMemberOperation(() -> applyResult(shard.classicGroupSync(client, request, unnamedResponse)));
  }

  public HeartbeatResponseData applyClassicHeartbeat(
      MemberClient client, HeartbeatRequestData request) {
    request.setGenerationId(resolveGeneration(request.memberId(), request.generationId()));
    return runMemberOperation(() -> applyResult(shard.classicGroupHeartbeat(client, request)));
  }

  public LeaveGroupResponseData applyClassicLeave(
      MemberClient client, LeaveGroupRequestData request) {
    return runMemberOperation(() -> applyResult(shard.classicGroupLeave(client, request)));
  }

  /** Throws unless {@code member} may commit {@code offsets} now. The library stores no offset. */
  public void checkCommit(
      CommittingMember member, AssignableTopic topic, List<CommittedOffset> offsets) {
    var requestTopic = new OffsetCommitRequestTopic().setName(topic.name()).setTopicId(topic.id());
    for (CommittedOffset offset : offsets) {
      requestTopic
          .partitions()
          .add(new OffsetCommitRequestPartition().setPartitionIndex(offset.getRangeIndex()));
    }
    checkCommitTopics(member, List.of(requestTopic));
  }

  /** The part of {@link #checkCommit} that needs no topic. */
  public void checkMember(CommittingMember member) {
    checkCommitTopics(member, List.of());
  }

  /** Returns nothing until a member has tried to join. */
  public Optional<ListGroupsResponseData.ListedGroup> findListing() {
    return shard.listGroups(List.of(), List.of(), SnapshotRegistry.LATEST_EPOCH).stream()
        .findFirst();
  }

  /** The result has an error code and no members unless the group is of the classic type. */
  public DescribeGroupsResponseData.DescribedGroup describeClassicGroup() {
    return shard
        .describeGroups(DESCRIBE_CLIENT, List.of(group), SnapshotRegistry.LATEST_EPOCH)
        .getFirst();
  }

  /** The result has an error code and no members unless the group is of the consumer type. */
  public ConsumerGroupDescribeResponseData.DescribedGroup describeConsumerGroup() {
    return shard.consumerGroupDescribe(List.of(group), SnapshotRegistry.LATEST_EPOCH).getFirst();
  }

  /** Returns the members that use the classic protocol, in a group of either type. */
  public Set<String> listClassicMemberIds() {
    return Stream.concat(
            describeClassicGroup().members().stream().map(member -> member.memberId()),
            describeConsumerGroup().members().stream()
                .filter(member -> member.memberType() == CLASSIC_MEMBER_TYPE)
                .map(member -> member.memberId()))
        .collect(Collectors.toSet());
  }

  /** Returns the member that has {@code instanceId}, in a group of either type. */
  public Optional<String> findStaticMemberId(String instanceId) {
    return Stream.concat(
            describeClassicGroup().members().stream()
                .filter(member -> instanceId.equals(member.groupInstanceId()))
                .map(member -> member.memberId()),
            describeConsumerGroup().members().stream()
                .filter(member -> instanceId.equals(member.instanceId()))
                .map(member -> member.memberId()))
        .findFirst();
  }

  /** Returns whether {@code memberId} computed the last assignment of a classic group. */
  public boolean isClassicLeader(String memberId) {
    return memberId.equals(log.findLeader(group));
  }

  /** Returns the generation of a classic group's last assignment, or 0. */
  public int getClassicGeneration() {
    return log.getGeneration(group);
  }

  public int getSessionTimeoutMillis() {
    return config.consumerGroupSessionTimeoutMs();
  }

  /**
   * Every member, and every member id that awaits its join, has a timer or awaits a rebalance that
   * has one.
   */
  public int getTimerCount() {
    return timer.getTimerCount();
  }

  public void close() {
    isClosed = true;
    timer.cancelTimers();
  }

  /**
   * A KIP-848 join converts a classic group, for which the library needs the members' chosen
   * protocol, and assignments without user data or repeated topics. Only a stable group can be
   * reloaded from its record, and only its assignments show what the members own.
   */
  private void prepareConversion() {
    Optional<CoordinatorRecord> convertibleRecord =
        log.findClassicRecord(group).flatMap(StickyAssignments::normalizeRecord);
    if (hasClassicState(ClassicGroupState.PREPARING_REBALANCE)
        || hasClassicState(ClassicGroupState.COMPLETING_REBALANCE)) {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception("the classic group is rebalancing");
    }
    if (convertibleRecord.isPresent() && hasClassicState(ClassicGroupState.STABLE)) {
      applyResult(new CoordinatorResult<Void, CoordinatorRecord>(List.of(convertibleRecord.get())));
    }
  }

  /** Makes a group of the consumer type compute a new target assignment. */
  private void requestAssignment() {
    if (!describeConsumerGroup().members().isEmpty()) {
      applyResult(
          new CoordinatorResult<Void, CoordinatorRecord>(
              List.of(log.createNextEpochRecord(group))));
    }
  }

  private void removeMember(LeaveGroupRequestData.MemberIdentity identity) {
    applyClassicLeave(
        COMMIT_CLIENT, new LeaveGroupRequestData().setGroupId(group).setMembers(List.of(identity)));
  }

  /**
   * The conversion to the classic type makes the group's epoch the generation, although a member's
   * valid epoch can be lower. No range gets a new owner while the rebalance awaits joins, so that
   * epoch counts as the generation until then.
   */
  private int resolveGeneration(String memberId, int epoch) {
    return Objects.equals(convertedEpochsByMemberId.get(memberId), epoch)
        ? getClassicGeneration()
        : epoch;
  }

  /** Returns false unless the group is of the classic type. */
  private boolean hasStaticClassicMember(@Nullable String instanceId) {
    return instanceId != null
        && describeClassicGroup().members().stream()
            .anyMatch(member -> instanceId.equals(member.groupInstanceId()));
  }

  private boolean hasClassicState(ClassicGroupState state) {
    return findListing()
        .filter(listing -> listing.groupState().equals(state.toString()))
        .isPresent();
  }

  private void checkCommitTopics(CommittingMember member, List<OffsetCommitRequestTopic> topics) {
    var request =
        new OffsetCommitRequestData()
            .setGroupId(group)
            .setMemberId(member.getMemberId())
            // The library accepts a negative epoch from anybody while the group is empty.
            .setGenerationIdOrMemberEpoch(
                Math.max(0, resolveGeneration(member.getMemberId(), member.getEpoch())))
            .setGroupInstanceId(member.hasInstanceId() ? member.getInstanceId() : null)
            .setTopics(topics);
    runMemberOperation(() -> timer.runCommit(() -> shard.commitOffset(COMMIT_CLIENT, request)));
  }

  private void runDeferredOperation(
      CoordinatorTimer.TimeoutOperation<CoordinatorRecord> operation) {
    try {
      if (!isClosed) {
        applyResult(operation.generateRecords());
      }
    } catch (RuntimeException e) {
      owner.onUnexpectedException(e);
    }
  }

  /**
   * A new coordinator knows no group. Clients treat that error as fatal, but rejoin after this one.
   */
  private <T> T runMemberOperation(Supplier<T> operation) {
    try {
      return runOperation(operation);
    } catch (GroupIdNotFoundException e) {
      throw new UnknownMemberIdException("the member has not joined on this coordinator", e);
    }
  }

  private <T> T runOperation(Supplier<T> operation) {
    if (isClosed) {
      throw Errors.NOT_COORDINATOR.exception();
    }
    try {
      return operation.get();
    } catch (ApiException e) {
      throw e;
    } catch (RuntimeException e) {
      owner.onUnexpectedException(e);
      throw new UnknownServerException("the request failed, and the group was reset", e);
    }
  }

  /** Applies the records as if they had been written to Kafka's log. */
  private <T> T applyResult(CoordinatorResult<T, CoordinatorRecord> result) {
    if (result.records().stream().anyMatch(record -> record.key() instanceof GroupMetadataKey)) {
      convertedEpochsByMemberId = log.collectMemberEpochs();
    }
    result.records().forEach(log::appendRecord);
    if (result.replayRecords()) {
      for (CoordinatorRecord record : result.records()) {
        shard.replay(
            recordCount++, RecordBatch.NO_PRODUCER_ID, RecordBatch.NO_PRODUCER_EPOCH, record);
      }
    }
    if (result.appendFuture() != null) {
      result.appendFuture().complete(null);
    }
    // The start of a classic rebalance has no record.
    String previousState = lastState;
    lastState = findListing().map(listing -> listing.groupState()).orElse("");
    if (!lastState.equals(ClassicGroupState.PREPARING_REBALANCE.toString())) {
      convertedEpochsByMemberId = Map.of();
    }
    if (!result.records().isEmpty() || !lastState.equals(previousState)) {
      owner.onStateChange();
    }
    return result.response();
  }
}
