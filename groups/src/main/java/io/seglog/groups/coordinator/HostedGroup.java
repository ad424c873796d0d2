package io.seglog.groups.coordinator;

import io.seglog.groups.statemachine.GroupErrors;
import io.seglog.groups.statemachine.GroupStateMachine;
import io.seglog.groups.statemachine.StateMachineFactory;
import io.seglog.groups.store.GroupWriter;
import io.seglog.groups.store.StoredGroup;
import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupHeader;
import io.seglog.protocol.message.GroupStateRecords.Record;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.memory.MemoryAccount;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group on its coordinator. A response that depends on a change waits until the change is
 * stored, so discarding the group costs its members nothing: the next request loads it again.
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

  /** Applies to a group once half of {@code group.memory.bytes} is in use. */
  private static final int MIN_IDLE_TICKS = 2;

  private static final Logger LOG = LoggerFactory.getLogger(HostedGroup.class);
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final CoordinatorContext context;
  private final String name;
  private final GroupTable table;
  private final MemoryAccount memory;
  private final GroupStateMachine stateMachine;
  private final GroupTopics topics;
  private final GroupMembers members;
  private final ClassicMembership classicMembership;
  private final InstanceIdValidator instanceIdValidator;
  private final GroupPersistence persistence;
  private final GroupWriter writer;
  private final long startNanos;
  private final Cancellable tickTimer;
  private final CoalescedTask activityCheck;

  /** When this broker was last known to hold the latest claim. */
  private long claimCheckNanos;

  private int idleTickCount;
  private boolean wasActive;
  private boolean isDiscarded;

  HostedGroup(
      CoordinatorContext context,
      GroupTable table,
      StateMachineFactory factory,
      String name,
      StoredGroup stored,
      GroupRecords records,
      GroupHeader header) {
    this.context = context;
    this.name = name;
    this.table = table;
    persistence = new GroupPersistence(context, this, records, header, stored.getClaimEpoch());
    writer = stored.createWriter(persistence);
    memory = context.memory().openChild(BASE_SIZE_BYTES);
    startNanos = context.uptime().addGroup();
    stateMachine =
        new GroupStateMachine(
            name, factory, context.getEventLoop(), this, header.getStateMachine());
    topics = new GroupTopics(context, this);
    members = new GroupMembers(this);
    classicMembership = new ClassicMembership(context.getEventLoop(), this);
    instanceIdValidator = new InstanceIdValidator(this);
    claimCheckNanos = context.getNanoTime();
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
        context.locator().isolation().getConnectedNanos(),
        context.uptime().getRunningNanos(startNanos));
  }

  @Override
  public void onStateChange() {
    persistence.recordStateChange();
    writer.requestWrite();
  }

  @Override
  public void onUnexpectedException(RuntimeException exception) {
    context.failedGroupCount().increment();
    LOG.error(
        "group {} is reset after an unexpected exception", Failures.quoteText(name), exception);
    resetGroup();
  }

  /** Passes {@code response} on once the next coordinator would know the changes before it. */
  public <T> void respondAfterWrite(Result<T> response, Consumer<Result<T>> callback) {
    if (isDiscarded) {
      callback.accept(response); // Each handler refuses its request if it finds or makes this so.
    } else {
      writer.awaitWrite(
          () -> callback.accept(isDiscarded ? Result.ofFailure(DISCARDED) : response));
    }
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

  String getGroupType() {
    return stateMachine.findListing().map(listing -> listing.groupType()).orElse("");
  }

  Set<String> selectUnassignableTopics(String memberId) {
    return topics.selectUnassignableTopics(members.getSubscription(memberId).topics());
  }

  boolean isDiscarded() {
    return isDiscarded;
  }

  void checkCapacity(long growthBytes) {
    if (!memory.hasCapacity(growthBytes)) {
      throw GroupErrors.toException(CoordinatorContext.MEMORY_EXHAUSTED);
    }
  }

  GroupWriter getWriter() {
    return writer;
  }

  /** As {@link GroupPersistence#openSession}. */
  void openSession(GroupTopic key, Consumer<Result<OffsetSession>> callback) {
    persistence.openSession(key, callback);
  }

  /** Returns whether another broker may have claimed the group during a pause or an isolation. */
  boolean needsClaimCheck() {
    return !context.locator().isolation().isIsolated()
        && context.getNanoTime() - claimCheckNanos > getAvailableNanos();
  }

  /** As {@link GroupWriter#isRemovalPending}, without listing the members of an active group. */
  boolean isRemovalPending() {
    return (!isActive() || members.isEmpty()) && writer.isRemovalPending();
  }

  /** Discards the group if another broker has claimed it. */
  void checkClaim(Runnable callback) {
    claimCheckNanos = context.getNanoTime();
    writer.checkClaim(callback);
  }

  void recordUse() {
    idleTickCount = 0;
    activityCheck.requestRun();
    writer.requestWrite();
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
   * As {@link GroupPersistence#restoreContent}. Resets the group if {@code content} is unusable.
   */
  void restoreContent(GroupRecords.Content content, Runnable callback) {
    wasActive = true;
    try {
      persistence.restoreContent(content, callback);
    } catch (RuntimeException e) {
      onUnexpectedException(e);
      callback.run();
    }
  }

  /** Discards the group, and returns all its records, or none if they could not be encoded. */
  List<Record> releaseRecords() {
    removeDepartedMembers();
    List<Record> records = persistence.takeRecords(/* takesAll= */ true);
    boolean isComplete = !isDiscarded;
    discardGroup();
    return isComplete ? records : List.of();
  }

  /** Discards the group and its stored members, which then join again. */
  void resetGroup() {
    if (!isDiscarded) {
      table.removeStoredGroup(this);
      discardGroup();
    }
  }

  void discardGroup() {
    if (!isDiscarded) {
      isDiscarded = true;
      table.removeGroup(name);
      tickTimer.cancel();
      context.uptime().removeGroup();
      writer.close();
      memory.close();
      stateMachine.close();
      classicMembership.close();
      topics.close();
    }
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
    boolean isMemoryScarce =
        !context.memory().hasCapacity(context.memory().getCurrentLimitBytes() / 2);
    if (idleTickCount >= (isMemoryScarce ? MIN_IDLE_TICKS : MAX_IDLE_TICKS)) {
      discardGroup();
    } else {
      topics.maintainTopics(listSubscribedTopics());
      writer.maintainEntry();
      if (isActive() && topics.listSessions().isEmpty()) {
        writer.checkClaim(() -> {}); // No offset session would detect another coordinator.
      }
    }
  }
}
