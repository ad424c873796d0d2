package io.seglog.client.group;

import static java.util.Objects.requireNonNull;

import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.Failures;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupHeartbeatRequest;
import io.seglog.protocol.message.GroupHeartbeatResponse;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.LatestStart;
import io.seglog.protocol.message.TopicAssignment;
import io.seglog.protocol.message.TopicKey;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's membership in a group: heartbeats and commits. Confined to the client's event
 * loop.
 *
 * <p>A range counts as owned from the heartbeat that assigns it until the consumer confirms an
 * assignment without it, so the coordinator never gives it to a second member while it is read.
 */
public final class GroupSession {
  /** Longer than a broker waits for an unavailable shard. */
  static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);

  private static final long HEARTBEAT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * The ranges that the member should read.
   *
   * @param memberId changes when the member was removed, which loses all of its earlier ranges
   * @param version increases with each change
   */
  public record Assignment(
      String memberId, long version, Map<TopicRange, TopicKey> topicIdsByRange) {
    static final Assignment NONE = new Assignment("", 0, Map.of());
  }

  private record AssignedTopic(TopicKey topicId, int recreationCount) {}

  private final ClientContext context;
  private final EventLoop eventLoop;
  private final GroupConsumerConfig config;
  private final BooleanSupplier isPolling;
  private final Consumer<Result<Assignment>> listener;
  private final ConcurrencyLimiter commitQueue;
  private final Set<Map.Entry<TopicRange, TopicKey>> ownedRanges = new LinkedHashSet<>();
  private final Map<String, AssignedTopic> lastTopicsByName = new HashMap<>();
  private final List<Runnable> tasksAfterHeartbeat = new ArrayList<>();
  private Assignment assignment = Assignment.NONE;
  private Cancellable heartbeatTimer = Cancellable.NONE;
  private Supplier<Optional<LatestStart>> latestStartSupplier = Optional::empty;
  private int epoch = GroupMethods.JOIN_EPOCH;
  private long sessionDeadlineNanos;
  private long lastCommitSequence;
  private boolean isHeartbeatInFlight;
  private @Nullable Runnable closeCallback;

  /**
   * Starts to join. The member stays only while {@code isPolling} holds. {@code listener} receives
   * each new assignment, and each refusal that a retry cannot fix.
   */
  public GroupSession(
      ClientContext context,
      GroupConsumerConfig config,
      BooleanSupplier isPolling,
      Consumer<Result<Assignment>> listener) {
    this.context = context;
    this.config = config;
    this.isPolling = isPolling;
    this.listener = listener;
    eventLoop = context.getEnvironment().eventLoop();
    commitQueue = new ConcurrencyLimiter(eventLoop, 1);
    resetMembership();
    scheduleHeartbeat(0);
  }

  /** Reports that the consumer no longer reads or commits any range outside {@code applied}. */
  public void confirmAssignment(Assignment applied) {
    if (applied.version() == assignment.version()
        && ownedRanges.retainAll(applied.topicIdsByRange().entrySet())
        && !isHeartbeatInFlight
        && closeCallback == null) {
      scheduleHeartbeat(0);
    }
  }

  /**
   * Commits {@code offsets} after all earlier commits, unless the ranges have been lost since
   * {@code owner}.
   */
  public void commitOffsets(
      Assignment owner,
      Map<TopicRange, Long> offsets,
      long timeoutNanos,
      Consumer<Result<GroupOffsetsResponse>> callback) {
    GroupCommitRequest.Builder request = GroupOffsetMessages.createCommit(config.group(), offsets);
    var topicIdsByName = new HashMap<String, TopicKey>();
    owner.topicIdsByRange().forEach((range, topicId) -> topicIdsByName.put(range.topic(), topicId));
    for (TopicOffsets.Builder topic : request.getTopicsBuilderList()) {
      topic.setTopicId(requireNonNull(topicIdsByName.get(topic.getTopic())));
    }
    enqueueCommit(owner, request, timeoutNanos, callback);
  }

  /**
   * Sends {@link TopicOffsets#getInitialOffsetsList} once, after all earlier commits. A heartbeat
   * first reports the member's {@link LatestStart}, which outlasts a deletion of these offsets.
   */
  void commitInitialOffsets(TopicOffsets offsets, Consumer<Result<GroupOffsetsResponse>> callback) {
    var request = GroupCommitRequest.newBuilder().setGroup(config.group()).addTopics(offsets);
    Assignment owner = assignment;
    Runnable commit = () -> enqueueCommit(owner, request, 0, callback);
    if (closeCallback != null) {
      commit.run();
      return;
    }
    tasksAfterHeartbeat.add(commit);
    if (!isHeartbeatInFlight) {
      scheduleHeartbeat(0);
    }
  }

  void setLatestStartSupplier(Supplier<Optional<LatestStart>> latestStartSupplier) {
    this.latestStartSupplier = latestStartSupplier;
  }

  private void enqueueCommit(
      Assignment owner,
      GroupCommitRequest.Builder request,
      long timeoutNanos,
      Consumer<Result<GroupOffsetsResponse>> callback) {
    request.getMemberBuilder().setMemberId(owner.memberId()).setSequence(++lastCommitSequence);
    long deadlineNanos = getNanoTime() + timeoutNanos;
    commitQueue.submitTask(done -> sendCommit(request, deadlineNanos, done), callback);
  }

  /**
   * Leaves the group. If the coordinator does not answer, the session timeout removes the member.
   */
  public void leaveGroup(Runnable callback) {
    closeCallback = callback;
    takeTasksAfterHeartbeat().forEach(Runnable::run);
    // A join that is in flight could otherwise arrive after the leave.
    if (!isHeartbeatInFlight) {
      scheduleHeartbeat(0);
    }
  }

  /** Makes at least one attempt, however long the commit was queued. */
  private void sendCommit(
      GroupCommitRequest.Builder request,
      long deadlineNanos,
      Consumer<Result<GroupOffsetsResponse>> callback) {
    if (!request.getMember().getMemberId().equals(assignment.memberId())) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.UNKNOWN_MEMBER,
              "the member has lost its ranges; the next poll continues with new ones"));
      return;
    }
    request.getMemberBuilder().setEpoch(epoch);
    context
        .getControlClient()
        .call(
            GroupMethods.COMMIT_OFFSETS,
            request.build(),
            REQUEST_TIMEOUT_NANOS,
            GroupOffsetMessages::checkTopics,
            result -> {
              if (result.isFailure()
                  && shouldRetryFailure(result.getFailure())
                  && deadlineNanos - getNanoTime() > 0
                  && !context.isClosed()) {
                // The refusal of a retry must not hide that this attempt may have taken effect.
                Consumer<Result<GroupOffsetsResponse>> retryCallback =
                    Failures.isOutcomeUnknown(result.getFailure())
                        ? retryResult ->
                            callback.accept(retryResult.isSuccess() ? retryResult : result)
                        : callback;
                eventLoop.schedule(
                    RETRY_DELAY_NANOS, () -> sendCommit(request, deadlineNanos, retryCallback));
              } else {
                callback.accept(result);
              }
            });
  }

  /**
   * A stale epoch ends with the next heartbeat, but a rebalance only with the caller's next poll.
   */
  private static boolean shouldRetryFailure(Failure failure) {
    return failure.getCode() == ErrorCode.STALE_MEMBER_EPOCH
        || (Failures.isRetryable(failure) && failure.getCode() != ErrorCode.REBALANCE_IN_PROGRESS);
  }

  private void scheduleHeartbeat(long delayNanos) {
    heartbeatTimer.cancel();
    heartbeatTimer =
        eventLoop.schedule(closeCallback == null ? delayNanos : 0, this::sendHeartbeat);
  }

  private void sendHeartbeat() {
    if (closeCallback != null) {
      sendLeave(closeCallback);
      return;
    }
    long sentAtNanos = getNanoTime();
    boolean isConsumerActive = isPolling.getAsBoolean();
    if (epoch != GroupMethods.JOIN_EPOCH
        && (!isConsumerActive || sentAtNanos - sessionDeadlineNanos > 0)) {
      abandonMembership();
    }
    if (!isConsumerActive) {
      scheduleHeartbeat(RETRY_DELAY_NANOS);
      return;
    }
    isHeartbeatInFlight = true;
    List<Runnable> tasks = takeTasksAfterHeartbeat();
    context
        .getControlClient()
        .call(
            GroupMethods.HEARTBEAT,
            createHeartbeat(epoch),
            HEARTBEAT_TIMEOUT_NANOS,
            result -> {
              isHeartbeatInFlight = false;
              if (result.isSuccess()) {
                handleResponse(result.getValue(), sentAtNanos);
              } else {
                handleRefusal(result.getFailure());
              }
              tasks.forEach(Runnable::run);
            });
  }

  private List<Runnable> takeTasksAfterHeartbeat() {
    List<Runnable> tasks = List.copyOf(tasksAfterHeartbeat);
    tasksAfterHeartbeat.clear();
    return tasks;
  }

  private void handleResponse(GroupHeartbeatResponse response, long sentAtNanos) {
    epoch = response.getEpoch();
    sessionDeadlineNanos =
        sentAtNanos + TimeUnit.MILLISECONDS.toNanos(response.getSessionTimeoutMillis());
    scheduleHeartbeat(
        tasksAfterHeartbeat.isEmpty()
            ? TimeUnit.MILLISECONDS.toNanos(response.getHeartbeatIntervalMillis())
            : 0);
    var ranges = new LinkedHashMap<TopicRange, TopicKey>();
    for (TopicAssignment topic : response.getAssignmentList()) {
      int recreationCount = countRecreations(topic);
      for (int index : topic.getRangeIndexesList()) {
        ranges.put(new TopicRange(topic.getTopic(), index, recreationCount), topic.getTopicId());
      }
    }
    if (!ranges.equals(assignment.topicIdsByRange())) {
      ownedRanges.addAll(ranges.entrySet());
      assignment = new Assignment(assignment.memberId(), assignment.version() + 1, ranges);
      listener.accept(Result.ofValue(assignment));
    }
  }

  private int countRecreations(TopicAssignment topic) {
    return lastTopicsByName
        .merge(
            topic.getTopic(),
            new AssignedTopic(topic.getTopicId(), 0),
            (last, next) ->
                last.topicId().equals(next.topicId())
                    ? last
                    : new AssignedTopic(next.topicId(), last.recreationCount() + 1))
        .recreationCount();
  }

  private void handleRefusal(Failure failure) {
    scheduleHeartbeat(RETRY_DELAY_NANOS);
    if (failure.getCode() == ErrorCode.UNKNOWN_MEMBER
        || failure.getCode() == ErrorCode.STALE_MEMBER_EPOCH) {
      abandonMembership();
    } else if (!Failures.isRetryable(failure)) {
      listener.accept(Result.ofFailure(failure));
    }
  }

  private void abandonMembership() {
    sendLeave(() -> {});
    resetMembership();
    listener.accept(Result.ofValue(assignment));
  }

  /** With a new id, no delayed request of the old member is valid for the new one. */
  private void resetMembership() {
    RandomGenerator random = context.getEnvironment().random();
    assignment =
        new Assignment(
            new UUID(random.nextLong(), random.nextLong()).toString(),
            assignment.version() + 1,
            Map.of());
    epoch = GroupMethods.JOIN_EPOCH;
    ownedRanges.clear();
  }

  private void sendLeave(Runnable callback) {
    context
        .getControlClient()
        .call(
            GroupMethods.HEARTBEAT,
            createHeartbeat(GroupMethods.LEAVE_EPOCH),
            HEARTBEAT_TIMEOUT_NANOS,
            _ -> callback.run());
  }

  private GroupHeartbeatRequest createHeartbeat(int heartbeatEpoch) {
    var request =
        GroupHeartbeatRequest.newBuilder()
            .setGroup(config.group())
            .setMemberId(assignment.memberId())
            .setEpoch(heartbeatEpoch)
            .addAllTopics(config.topics())
            .setRebalanceTimeoutMillis(Math.toIntExact(config.maxPollInterval().toMillis()));
    latestStartSupplier.get().ifPresent(request::setLatestStart);
    var topicsById = new LinkedHashMap<TopicKey, TopicAssignment.Builder>();
    for (Map.Entry<TopicRange, TopicKey> range : ownedRanges) {
      topicsById
          .computeIfAbsent(
              range.getValue(), topicId -> request.addOwnedRangesBuilder().setTopicId(topicId))
          .addRangeIndexes(range.getKey().index());
    }
    return request.build();
  }

  private long getNanoTime() {
    return context.getEnvironment().clock().getNanoTime();
  }
}
