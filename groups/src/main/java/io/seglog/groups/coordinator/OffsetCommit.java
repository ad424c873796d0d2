package io.seglog.groups.coordinator;

import com.google.re2j.Pattern;
import io.seglog.groups.statemachine.AssignableTopic;
import io.seglog.groups.statemachine.GroupErrors;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.CommitSendTime;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.CommittingMember;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.RangeStart.Source;
import io.seglog.protocol.message.StartChange;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.runtime.loop.FanOut;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.protocol.Errors;

/** Executes one commit request. Its topics succeed or fail independently. */
record OffsetCommit(CoordinatorContext context, HostedGroup group, GroupCommitRequest request) {
  void commitOffsets(Consumer<Result<GroupOffsetsResponse>> callback) {
    if (request.getTopicsList().stream().anyMatch(offsets -> offsets.getStartsCount() > 0)) {
      recordListedEnds(callback);
      return;
    }
    // Checked before any session opens, so that a removed member cannot fence another coordinator.
    Result<Empty> admission = runCheck(this::checkRequest).flatMap(_ -> admitMemberSendTime());
    if (admission.isFailure()) {
      callback.accept(Result.ofFailure(admission.getFailure()));
      return;
    }
    // The next coordinator must know the connection of every acknowledged commit.
    boolean storesConnection =
        request.hasMember() && MemberCommitOrder.storesConnection(request.getSendTime());
    runTopics(
        this::startTopic,
        storesConnection ? result -> group.respondAfterWrite(result, callback) : callback);
  }

  /** A member keeps its position until it joins again, so its generation does not matter. */
  private void recordListedEnds(Consumer<Result<GroupOffsetsResponse>> callback) {
    if (group.getMembers().findMember(request.getMember().getMemberId()).isEmpty()) {
      callback.accept(Result.ofFailure(ErrorCode.UNKNOWN_MEMBER, "the sender is not a member"));
      return;
    }
    group
        .getMembers()
        .recordLatestTopics(
            request.getMember().getMemberId(),
            request.getTopicsList().stream().map(TopicOffsets::getTopic).toList());
    runTopics(
        (ends, done) ->
            group
                .getTopics()
                .findTopic(ends.getTopic())
                .ifPresentOrElse(
                    topic ->
                        topic.recordListedEnds(
                            ends, result -> done.accept(result.map(_ -> topic.getRangeCount()))),
                    () -> done.accept(Result.ofValue(0))),
        callback);
  }

  /** {@code handler} reports the range count of one topic. */
  private void runTopics(
      BiConsumer<TopicOffsets, Consumer<Result<Integer>>> handler,
      Consumer<Result<GroupOffsetsResponse>> callback) {
    FanOut.<TopicOffsets, TopicOffsets>collectValues(
        request.getTopicsList(),
        (offsets, done) ->
            handler.accept(offsets, result -> done.accept(completeTopic(offsets, result))),
        topics -> {
          var response = GroupOffsetsResponse.newBuilder().addAllTopics(topics);
          if (!request.hasMember()) {
            response.setSendTime(context.createSendTime(context.getNanoTime()));
          }
          callback.accept(Result.ofValue(response.build()));
        });
  }

  private void checkRequest() {
    if (request.hasMember()) {
      CommittingMember sender = request.getMember();
      if (sender.hasInstanceId()) {
        group.getInstanceIdValidator().checkMember(sender.getMemberId(), sender.getInstanceId());
      }
      checkGeneration(() -> group.getStateMachine().checkMember(sender));
      GroupMembers.MemberState member = group.getMembers().getMember(sender.getMemberId());
      if (sender.getSequence() < member.lastCommitSequence) {
        throw Errors.INVALID_REQUEST.exception(
            "commit sequence=%d must be at least %d"
                .formatted(sender.getSequence(), member.lastCommitSequence));
      }
      member.lastCommitSequence = sender.getSequence();
    }
    group.checkCapacity(
        group
            .getTopics()
            .estimateGrowthBytes(
                request.getTopicsList().stream().map(TopicOffsets::getTopic).toList()));
  }

  private Result<Empty> admitMemberSendTime() {
    if (!request.hasMember()
        || !request.hasSendTime()
        || group
            .getMembers()
            .getMember(request.getMember().getMemberId())
            .commitOrder
            .admitCommit(request.getSendTime(), context.getNanoTime())) {
      return Result.DONE;
    }
    context.refusedCommitCount().increment();
    return Result.ofFailure(CommitOrder.OVERTAKEN);
  }

  /** Reports the topic's range count. The coordinator's view of a topic may be seconds old. */
  private void startTopic(TopicOffsets offsets, Consumer<Result<Integer>> callback) {
    TrackedTopic topic = group.getTopics().trackTopic(offsets.getTopic());
    long commitNumber = topic.assignCommitNumber();
    Runnable retry = () -> commitTopic(topic, commitNumber, offsets, callback);
    Runnable attempt =
        () ->
            commitTopic(
                topic,
                commitNumber,
                offsets,
                result -> {
                  if (result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)) {
                    topic.awaitState(
                        /* needsNewLookup= */ true,
                        retry); // The topic may have been created again.
                  } else {
                    callback.accept(result);
                  }
                });
    boolean mayLackRange =
        offsets.getInitialOffsetsCount() > 0
            || topic
                .getState()
                .findOpenTopic()
                .filter(open ->
                    hasOtherId(open.topic(), offsets)
                        || !offsets.getOffsetsList().stream().allMatch(open.topic()::hasRange))
                .isPresent();
    topic.awaitState(mayLackRange, attempt);
  }

  /** A member with another policy must not find the end that a {@code LATEST} member has sent. */
  private List<StartChange> createStartChanges(TopicOffsets offsets) {
    if (!isInitialization(offsets)) {
      return List.of();
    }
    group.removeDepartedMembers();
    var change =
        StartChange.newBuilder()
            .setCommitsRanges(
                !request.hasMember()
                    || group.getMembers().hasOnlyLatestSubscribers(offsets.getTopic()));
    for (CommittedOffset offset : offsets.getInitialOffsetsList()) {
      change
          .addRangesBuilder()
          .setSource(request.hasMember() ? Source.NATIVE_LATEST : Source.OBSERVED)
          .setRangeIndex(offset.getRangeIndex())
          .setOffset(offset.getOffset());
    }
    return List.of(change.build());
  }

  private void commitTopic(
      TrackedTopic topic,
      long commitNumber,
      TopicOffsets offsets,
      Consumer<Result<Integer>> callback) {
    if (isStreamsCommitOfDeletedTopic(topic)) {
      callback.accept(
          Result.ofValue(
              offsets.getOffsetsList().stream()
                  .mapToInt(offset -> offset.getRangeIndex() + 1)
                  .max()
                  .orElse(0)));
      return;
    }
    Result<OpenTopic> open = topic.getState().toResult();
    Result<List<CommittedOffset>> result =
        open.flatMap(current -> admitOffsets(topic, commitNumber, current.topic(), offsets));
    if (result.isSuccess()) {
      OffsetWriter writer = topic.findWriter().orElseThrow();
      if (request.hasMember()) {
        writer.getCommitOrder().recordMemberCommit(context.getNanoTime());
      } else if (request.hasTransaction()) {
        writer.getCommitOrder().recordTransaction(result.getValue(), context.getNanoTime());
      }
      Consumer<Result<Empty>> respond =
          outcome -> {
            if (outcome.isSuccess()) {
              context.committedOffsetCount().add(result.getValue().size());
              topic.checkPositions();
            }
            callback.accept(outcome.map(_ -> open.getValue().topic().partitionCount()));
          };
      if (request.hasTransaction()) {
        writer.addPendingOffsets(
            request.getTransaction().toBuilder().addAllOffsets(result.getValue()).build(), respond);
      } else {
        writer.commitOffsets(result.getValue(), createStartChanges(offsets), respond);
      }
    } else if (open.hasErrorCode(ErrorCode.UNKNOWN_TOPIC) && mayHoldPosition(topic.getName())) {
      callback.accept(
          Result.ofFailure(GroupErrors.toFailure(createDeletedTopicException(topic.getName()))));
    } else if (request.hasMember()
        && !topic.getGate().isAssignable()
        && !group.isDiscarded()
        && Failures.isRetryable(result.getFailure())
        && !shouldKeepAssignment(topic)) {
      // A Kafka consumer retries any other refusal before it rebalances, which would stall the
      // group.
      if (group.getMembers().usesKafkaConsumerProtocol(request.getMember().getMemberId())) {
        topic.requireRebalance(); // The member must lose the topic, or each later commit fails too.
      }
      callback.accept(
          Result.ofFailure(
              selectUnassignableTopicError(),
              "topic %s is unassignable in the group: %s"
                  .formatted(
                      Failures.quoteText(offsets.getTopic()), result.getFailure().getMessage())));
    } else {
      callback.accept(Result.ofFailure(result.getFailure()));
    }
  }

  /**
   * Such a commit succeeds, and shares the deletion of its topic's other offsets. Streams sends it
   * when a topic leaves its pattern. A final refusal then stops the job, and a retryable one blocks
   * all its tasks for a minute.
   */
  private boolean isStreamsCommitOfDeletedTopic(TrackedTopic topic) {
    return request.hasMember()
        && !group.isDiscarded()
        && group
            .getMembers()
            .findMember(request.getMember().getMemberId())
            .filter(member -> member.needsUnmodifiedAssignment)
            .filter(member ->
                member.deletedTopics.contains(topic.getName())
                    || (topic.isAbsent() && member.unassignableTopics.contains(topic.getName())))
            .isPresent();
  }

  /** The member is checked again, because a rebalance may have happened while the topic loaded. */
  private Result<List<CommittedOffset>> admitOffsets(
      TrackedTopic topic, long commitNumber, AssignableTopic description, TopicOffsets offsets) {
    List<CommittedOffset> existingRanges =
        offsets.getOffsetsList().stream().filter(description::hasRange).toList();
    TopicOffsets selected =
        request.getSkipsAbsentRanges() && existingRanges.size() < offsets.getOffsetsCount()
            ? offsets.toBuilder().clearOffsets().addAllOffsets(existingRanges).build()
            : offsets;
    OffsetWriter writer = topic.findWriter().orElseThrow();
    return runCheck(() -> checkTopic(description, selected))
        .flatMap(_ ->
            request.hasMember() || request.hasTransaction() || isInitialization(offsets)
                ? Result.DONE
                : admitExternalCommit(topic, writer, existingRanges))
        .flatMap(_ ->
            writer.recordSubmission(commitNumber)
                ? Result.ofValue(selected.getOffsetsList())
                : Result.ofFailure(
                    ErrorCode.SHARD_UNAVAILABLE,
                    "a later commit overtook this one while the topic was created again"));
  }

  private Result<Empty> admitExternalCommit(
      TrackedTopic topic, OffsetWriter writer, List<CommittedOffset> offsets) {
    if (request.getIsFromFormerMember()
        && (writer.awaitsEarlierMembers() || topic.hasResetMarker())) {
      // It joins again only after a final error, and its offsets may be of the deleted topic.
      return Result.ofFailure(ErrorCode.UNKNOWN_MEMBER, "the sender is no longer a member");
    }
    if (writer.awaitsEarlierMembers()) {
      return Result.ofFailure(HostedGroup.AWAITING_MEMBERS);
    }
    long nowNanos = context.getNanoTime();
    CommitSendTime sendTime =
        request.hasSendTime() ? request.getSendTime() : context.createSendTime(nowNanos);
    if (context.isLocalSendTime(sendTime)
        && writer.getCommitOrder().admitCommit(sendTime, offsets, nowNanos)) {
      return Result.DONE;
    }
    context.refusedCommitCount().increment();
    return Result.ofFailure(CommitOrder.OVERTAKEN);
  }

  /**
   * Returns whether the member gets a retryable refusal during an outage. Any other would make it
   * give up ranges, and {@code auto.offset.reset=latest} would skip records where no start is
   * stored.
   */
  private boolean shouldKeepAssignment(TrackedTopic topic) {
    GroupMembers.MemberState member =
        group.getMembers().getMember(request.getMember().getMemberId());
    boolean mayLosePosition =
        member.assignmentHistory == null
            ? !member.mayRejoin
                && !member.needsUnmodifiedAssignment
                && member.deletedTopics.isEmpty()
                && !member.unassignableTopics.contains(topic.getName())
                && group
                    .getTopics()
                    .defersRevocation(
                        List.of(topic.getName()), /* toleratesUnavailableRanges= */ false)
                // A cooperative member commits before it revokes ranges, and then joins again.
                && !ClassicPayloads.hasPendingRevocation(
                    group.getStateMachine().describeClassicGroup())
            : topic.getGate().getAction() == AssignmentGate.Action.PIN
                && topic.hasUnknownPosition();
    return mayLosePosition
        && topic.isShardUnavailable()
        && (group.getStateMachine().isStable()
            || group.getClassicMembership().getDeferral().isDeferred());
  }

  /** Such a commit overwrites nothing, so it needs neither an empty group nor an order. */
  private static boolean isInitialization(TopicOffsets offsets) {
    return offsets.getInitialOffsetsCount() > 0 && offsets.getOffsetsCount() == 0;
  }

  /** Kafka's KIP-848 consumer treats {@code REBALANCE_IN_PROGRESS} as a fatal error of a commit. */
  private ErrorCode selectUnassignableTopicError() {
    String memberId = request.getMember().getMemberId();
    return group.getMembers().usesKafkaConsumerProtocol(memberId)
        ? ErrorCode.UNKNOWN_MEMBER
        : GroupErrors.toFailure(
                refuseUnassignableTopic(group.getMembers().getMember(memberId)).exception())
            .getCode();
  }

  /** As after a deletion, the member must drop its positions without a commit. */
  private static Errors refuseUnassignableTopic(GroupMembers.MemberState member) {
    return member.refuseDeletedTopic();
  }

  /** Returns whether the sender is a Kafka member that has not released the absent topic. */
  private boolean mayHoldPosition(String topicName) {
    if (!request.hasMember()) {
      return false;
    }
    GroupMembers.MemberState member =
        group.getMembers().getMember(request.getMember().getMemberId());
    return member.deletedTopics.contains(topicName)
        || (member.assignmentHistory != null && member.assignmentHistory.containsTopic(topicName));
  }

  private ApiException createDeletedTopicException(String topicName) {
    return group
        .getMembers()
        .getMember(request.getMember().getMemberId())
        .refuseDeletedTopic()
        .exception("topic " + topicName + " has been deleted since it was assigned to the member");
  }

  private static boolean hasOtherId(AssignableTopic topic, TopicOffsets offsets) {
    return offsets.hasTopicId() && !TopicId.fromKey(offsets.getTopicId()).equals(topic.topicId());
  }

  private void checkTopic(AssignableTopic topic, TopicOffsets offsets) {
    if (hasOtherId(topic, offsets)) {
      if (mayHoldPosition(topic.name())) {
        throw createDeletedTopicException(topic.name());
      }
      // Java would repeat a retriable refusal with the new id.
      Errors error =
          request.getIsFromFormerMember()
              ? Errors.UNKNOWN_MEMBER_ID
              : Errors.UNKNOWN_TOPIC_OR_PARTITION;
      throw error.exception("topic " + topic.name() + " has been deleted and created again");
    }
    if (request.hasMember()) {
      checkGeneration(() ->
          group
              .getStateMachine()
              .checkCommit(request.getMember(), topic, offsets.getOffsetsList()));
      GroupMembers.MemberState member =
          group.getMembers().getMember(request.getMember().getMemberId());
      if (member.deletedTopics.contains(topic.name())) {
        throw createDeletedTopicException(topic.name());
      }
      if (member.unassignableTopics.contains(topic.name())) {
        throw refuseUnassignableTopic(member)
            .exception(
                "topic " + topic.name() + " was unassignable at the member's last assignment");
      }
      checkAssignmentHistory(request.getMember().getMemberId(), topic, offsets.getOffsetsList());
    } else if (isInitialization(offsets)) {
      if (!offsets.getInitialOffsetsList().stream()
          .allMatch(
              offset -> topic.hasRange(offset) && offset.hasOffset() && offset.getOffset() >= 0)) {
        throw Errors.INVALID_REQUEST.exception(
            "each of initial_offsets must have an offset of at least 0, and a range_index below %d"
                .formatted(topic.partitionCount()));
      }
    } else if (group.hasMembers() && !request.hasTransaction()) {
      // A native reset starts without offsets. So can a Kafka deletion, if all its ranges are
      // absent.
      boolean requestsResetSendTime =
          offsets.getOffsetsCount() == 0 && !request.getSkipsAbsentRanges();
      if (requestsResetSendTime
          || offsets.getOffsetsList().stream().anyMatch(CommittedOffset::hasOffset)) {
        throw GroupErrors.toException(GroupDeleter.createNotEmptyFailure(group.getName()));
      }
      if (group.listSubscribedTopics().contains(topic.name())
          || matchesPattern(topic.name())
          || group.hasUnknownSubscription()) {
        throw Errors.GROUP_SUBSCRIBED_TO_TOPIC.exception();
      }
    }
  }

  /** The group's last listing lacks a new topic, and a new coordinator has none yet. */
  private boolean matchesPattern(String topicName) {
    return group.getMembers().listPatterns().stream()
        .anyMatch(pattern -> Pattern.matches(pattern, topicName));
  }

  /** As in Kafka, a member may commit any offset of a topic to which it does not subscribe. */
  private void checkAssignmentHistory(
      String memberId, AssignableTopic topic, List<CommittedOffset> offsets) {
    AssignmentHistory history = group.getMembers().getMember(memberId).assignmentHistory;
    GroupMembers.Subscription subscription = group.getMembers().getSubscription(memberId);
    if (history != null
        && (subscription.topics().contains(topic.name()) || !subscription.pattern().isEmpty())) {
      if (history.containsPredecessor(topic)) {
        throw createDeletedTopicException(topic.name());
      }
      history.checkAssigned(topic, offsets);
    }
  }

  /** As on Kafka, a transaction needs only the generation, also before its assignment is synced. */
  private void checkGeneration(Runnable check) {
    try {
      check.run();
    } catch (RebalanceInProgressException e) {
      if (!request.hasTransaction()) {
        throw e;
      }
    }
  }

  private Result<Empty> runCheck(Runnable check) {
    try {
      check.run();
      return Result.DONE;
    } catch (ApiException e) {
      context.refusedCommitCount().increment();
      return Result.ofFailure(GroupErrors.toFailure(e));
    }
  }

  private TopicOffsets completeTopic(TopicOffsets offsets, Result<Integer> result) {
    var response = TopicOffsets.newBuilder().setTopic(offsets.getTopic());
    if (result.isSuccess()) {
      response.setRangeCount(result.getValue());
    } else {
      response.setFailure(result.getFailure());
    }
    return response.build();
  }
}
