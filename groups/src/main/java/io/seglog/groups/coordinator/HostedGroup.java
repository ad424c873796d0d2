package io.seglog.groups.coordinator;

import io.seglog.groups.statemachine.GroupErrors;
import io.seglog.groups.statemachine.GroupStateMachine;
import io.seglog.groups.statemachine.StateMachineFactory;
import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupSnapshot;
import io.seglog.protocol.message.MemberSnapshot;
import io.seglog.protocol.message.StateMachineSnapshot;
import io.seglog.protocol.message.TopicSnapshot;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.rpc.RpcNode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group on its coordinator. All of it is soft state: the remedy for a fenced session or a
 * defect is to discard the group, after which its members join again.
 */
public final class HostedGroup implements GroupStateMachine.Owner {
  static final Failure DISCARDED =
      Failures.create(ErrorCode.NOT_COORDINATOR, "the broker has stopped coordinating the group");

  /** Retryable, because the members either join soon or time out. */
  static final Failure AWAITING_MEMBERS =
      Failures.create(
          ErrorCode.COORDINATOR_LOADING,
          "the group had members before its coordinator moved, and their sessions have not timed"
              + " out yet");

  /** Estimated heap of a group with no members and no topics. */
  static final int BASE_SIZE_BYTES = 8192;

  /** An unused group or topic is closed after this many ticks. */
  static final int MAX_IDLE_TICKS = 12;

  private static final int SNAPSHOT_VERSION = 1;
  private static final Logger LOG = LoggerFactory.getLogger(HostedGroup.class);
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final CoordinatorContext context;
  private final String name;
  private final Runnable discardListener;
  private final MemoryAccount memory;
  private final GroupStateMachine stateMachine;
  private final GroupTopics topics;
  private final GroupMembers members;
  private final ClassicMembership classicMembership;
  private final InstanceIdValidator instanceIdValidator;
  private final CopySender copySender;
  private final PauseDetector pauseDetector;
  private final Cancellable tickTimer;
  private final CoalescedTask activityCheck;

  /** The members that {@link #restoreCopy} has restored from a copy without topics. */
  private List<String> unvalidatedMemberIds = List.of();

  private int idleTickCount;
  private boolean wasActive;
  private boolean isInherited;
  private boolean isDiscarded;

  HostedGroup(
      CoordinatorContext context,
      RpcNode rpc,
      CopyStore copies,
      StateMachineFactory factory,
      String name,
      StateMachineSnapshot origin,
      Runnable discardListener) {
    this.context = context;
    this.name = name;
    this.discardListener = discardListener;
    memory = context.memory().openChild(BASE_SIZE_BYTES);
    pauseDetector = new PauseDetector(context);
    stateMachine = new GroupStateMachine(name, factory, context.getEventLoop(), this, origin);
    topics = new GroupTopics(context, this);
    members = new GroupMembers(this);
    classicMembership = new ClassicMembership(context.getEventLoop(), this);
    instanceIdValidator = new InstanceIdValidator(this);
    copySender = new CopySender(context, rpc, copies, this);
    activityCheck = new CoalescedTask(context.getEventLoop(), this::checkActivity);
    tickTimer = context.getEventLoop().scheduleRepeating(TICK_NANOS, this::maintainGroup);
  }

  public ClassicMembership getClassicMembership() {
    return classicMembership;
  }

  public ConsumerMembership getConsumerMembership() {
    return new ConsumerMembership(this);
  }

  public GroupStateMachine getStateMachine() {
    return stateMachine;
  }

  @Override
  public void loadMatchingTopics(Runnable callback) {
    topics.loadMatchingTopics(callback);
  }

  @Override
  public long getAvailableNanos() {
    return Math.min(
        context.locator().isolation().getConnectedNanos(), pauseDetector.getRunningNanos());
  }

  @Override
  public void onStateChange() {
    copySender.revokeCopy();
  }

  @Override
  public void onUnexpectedException(RuntimeException exception) {
    context.failedGroupCount().increment();
    LOG.error(
        "group {} is reset after an unexpected exception", Failures.quoteText(name), exception);
    discardGroup();
  }

  String getName() {
    return name;
  }

  int getLocalBrokerId() {
    return context.locator().membership().getLocalMember().getBrokerId();
  }

  long getNanoTime() {
    return context.getNanoTime();
  }

  InstanceIdValidator getInstanceIdValidator() {
    return instanceIdValidator;
  }

  MemoryAccount getMemory() {
    return memory;
  }

  GroupTopics getTopics() {
    return topics;
  }

  GroupMembers getMembers() {
    return members;
  }

  /** Returns whether the group has members or pending joins, each of which has a timer. */
  boolean isActive() {
    return stateMachine.getTimerCount() > 0;
  }

  boolean hasMembers() {
    return isActive() && !GroupDescriptions.listMemberIds(stateMachine).isEmpty();
  }

  boolean isDiscarded() {
    return isDiscarded;
  }

  void checkCapacity(long growthBytes) {
    if (!memory.hasCapacity(growthBytes)) {
      throw GroupErrors.toException(MemoryAccount.EXHAUSTED);
    }
  }

  void requestCopyUpdate() {
    copySender.requestUpdate();
  }

  void recordUse() {
    idleTickCount = 0;
    activityCheck.requestRun();
  }

  void removeDepartedMembers() {
    members.retainMembers(GroupDescriptions.listMemberIds(stateMachine));
  }

  /** Forgets the members that have left or expired, and returns the topics of the others. */
  Set<String> listSubscribedTopics() {
    removeDepartedMembers();
    return members.listSubscribedTopics();
  }

  /**
   * Returns whether a classic member's subscription names no topic that the coordinator can read.
   * The member may then use any topic.
   */
  boolean hasUnknownSubscription() {
    return stateMachine.describeClassicGroup().members().stream()
        .anyMatch(member -> members.getSubscription(member.memberId()).topics().isEmpty());
  }

  /**
   * Returns whether another broker's {@code generation} replaces a group that no shard can fence.
   */
  boolean isSupersededBy(int generation) {
    return listSubscribedTopics().isEmpty() && generation > stateMachine.getClassicGeneration();
  }

  /** Returns whether the offset sessions were opened by another broker. */
  boolean isInherited() {
    return isInherited;
  }

  /**
   * Discards the group, and returns the state with which exactly one broker may continue it, unless
   * that cannot be encoded.
   */
  Optional<GroupSnapshot> releaseGroup() {
    copySender.revokeCopy();
    Optional<GroupSnapshot> snapshot =
        captureMembers().map(captured -> captured.addAllTopics(topics.releaseTopics()).build());
    discardGroup();
    return snapshot;
  }

  /**
   * Returns a snapshot without topics, or discards the group if the library cannot encode it. See
   * {@link GroupStateMachine#takeSnapshot}.
   */
  Optional<GroupSnapshot.Builder> captureMembers() {
    try {
      removeDepartedMembers();
      return Optional.of(
          GroupSnapshot.newBuilder()
              .setVersion(SNAPSHOT_VERSION)
              .setStateMachine(stateMachine.takeSnapshot())
              .addAllMembers(members.takeSnapshots(context.getNanoTime()))
              .setClassicAssignmentBytes(classicMembership.getAssignmentMemory().getTotalBytes()));
    } catch (RuntimeException e) {
      onUnexpectedException(e);
      return Optional.empty();
    }
  }

  /**
   * Fences the coordinator that made {@code copy}, and continues with its members if every shard
   * shows that they were its last ones. Otherwise the group stays empty. A copy without topics may
   * be stale, so its members cannot commit until they have joined again.
   */
  void restoreCopy(GroupSnapshot copy, Runnable callback) {
    for (TopicSnapshot snapshot : copy.getTopicsList()) {
      TrackedTopic topic = topics.trackTopic(snapshot.getName());
      topic.restoreReadState(snapshot);
      if (snapshot.hasReadTopicId()) {
        topic.getEmptyRanges().recordCoordinatorCrash();
      }
    }
    if (!copy.hasStateMachine()) {
      callback.run();
      return;
    }
    topics.awaitTopics(
        copy.getTopicsList().stream().map(TopicSnapshot::getName).toList(),
        () -> {
          if (!isDiscarded && copy.getTopicsList().stream().allMatch(this::hasSuccessorSession)) {
            GroupSnapshot.Builder snapshot = copy.toBuilder().clearTopics();
            long idleNanos = computeIdleNanos(copy.getTopicsList());
            snapshot
                .getMembersBuilderList()
                .forEach(member ->
                    member
                        .setCommitAgeNanos(idleNanos)
                        .setIsUnvalidated(copy.getTopicsCount() == 0));
            restoreSnapshot(snapshot.build());
            if (copy.getTopicsCount() == 0) {
              unvalidatedMemberIds =
                  copy.getMembersList().stream().map(MemberSnapshot::getMemberId).toList();
            }
            topics.storeMemberPresence();
          }
          callback.run();
        });
  }

  /** Continues a released group, or discards this one if {@code snapshot} is unusable. */
  void restoreSnapshot(GroupSnapshot snapshot) {
    if (snapshot.getVersion() != SNAPSHOT_VERSION) {
      discardGroup();
      return;
    }
    isInherited = true;
    wasActive = true;
    try {
      snapshot.getTopicsList().forEach(topics::restoreSnapshot);
      stateMachine.restoreSnapshot(snapshot.getStateMachine());
      Set<String> classicIds = stateMachine.listClassicMemberIds();
      for (MemberSnapshot member : snapshot.getMembersList()) {
        members.restoreSnapshot(
            member, classicIds.contains(member.getMemberId()), context.getNanoTime());
      }
      classicMembership.getAssignmentMemory().setSizeBytes(snapshot.getClassicAssignmentBytes());
    } catch (RuntimeException e) {
      onUnexpectedException(e);
    }
  }

  void discardGroup() {
    if (!isDiscarded) {
      isDiscarded = true;
      if (!unvalidatedMemberIds.isEmpty() && !isActive()) {
        context.copyTombstones().setDepartedMembers(name, unvalidatedMemberIds);
      }
      discardListener.run();
      tickTimer.cancel();
      pauseDetector.close();
      copySender.removeOwnCopy();
      memory.close();
      stateMachine.close();
      classicMembership.close();
      topics.close();
    }
  }

  private boolean hasSuccessorSession(TopicSnapshot topic) {
    return topics
        .trackTopic(topic.getName())
        .findSession()
        .filter(session -> session.isSuccessorOf(topic.getSession()))
        .isPresent();
  }

  /** Returns the time without a write in {@code copiedTopics}. A copy lacks the later commits. */
  private long computeIdleNanos(List<TopicSnapshot> copiedTopics) {
    return TimeUnit.MILLISECONDS.toNanos(
        copiedTopics.stream()
            .flatMap(topic -> topics.trackTopic(topic.getName()).findSession().stream())
            .mapToLong(OffsetSession::getIdleMillis)
            .min()
            .orElse(0));
  }

  private void checkActivity() {
    if (wasActive != isActive()) {
      wasActive = isActive();
      topics.storeMemberPresence();
    }
  }

  private void maintainGroup() {
    checkActivity();
    idleTickCount = isActive() ? 0 : idleTickCount + 1;
    if (idleTickCount >= MAX_IDLE_TICKS) {
      discardGroup();
    } else {
      topics.maintainTopics(listSubscribedTopics());
      copySender.updateCopy();
    }
  }
}
