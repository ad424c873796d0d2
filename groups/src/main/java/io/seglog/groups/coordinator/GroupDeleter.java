package io.seglog.groups.coordinator;

import io.seglog.groups.query.GroupLister;
import io.seglog.groups.query.ShardAccess;
import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommitSendTime;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupTopicSummary;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.runtime.loop.FanOut;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Deletes groups, and knows which ones must take no request meanwhile. */
final class GroupDeleter {
  private record OpenEntry(String topic, OffsetSession session, CommitOrder order) {}

  private final CoordinatorContext context;
  private final GroupCoordinator coordinator;
  private final Set<String> deletingNames = new HashSet<>();
  private final RefusedDeletions refusedDeletions;

  GroupDeleter(CoordinatorContext context, GroupCoordinator coordinator) {
    this.context = context;
    this.coordinator = coordinator;
    refusedDeletions =
        new RefusedDeletions(context.shards().environment(), context.memory().getLimitBytes() / 64);
  }

  boolean isDeleting(String name) {
    return deletingNames.contains(name);
  }

  /**
   * Deletes the offsets of a group without members. It needs every shard, since any may hold some.
   * Fails with {@code STALE_EPOCH} if they may have changed after {@code sendTime}.
   */
  void deleteGroup(String name, CommitSendTime sendTime, Consumer<Result<Empty>> callback) {
    findEmptyGroup(
        name,
        callback,
        _ ->
            checkEarlierMembers(
                name,
                Result.forwardFailure(
                    callback,
                    _ ->
                        findEmptyGroup(
                            name,
                            callback,
                            hosted -> deleteEmptyGroup(name, sendTime, hosted, callback)))));
  }

  private void findEmptyGroup(
      String name,
      Consumer<Result<Empty>> failureCallback,
      Consumer<Optional<HostedGroup>> callback) {
    coordinator.findGroup(
        name,
        Result.forwardFailure(
            failureCallback,
            group -> {
              if (group.filter(HostedGroup::hasMembers).isPresent()) {
                failureCallback.accept(Result.ofFailure(createNotEmptyFailure(name)));
              } else {
                callback.accept(group);
              }
            }));
  }

  /** Fails while members of an earlier coordinator may still join. */
  void checkEarlierMembers(String name, Consumer<Result<Empty>> callback) {
    context
        .shards()
        .listAllEntries(
            name,
            Result.forwardFailure(
                callback,
                entries -> {
                  List<String> topicNames =
                      entries.stream()
                          .filter(GroupTopicSummary::getHasMembers)
                          .map(GroupTopicSummary::getTopicName)
                          .toList();
                  if (topicNames.isEmpty()) {
                    callback.accept(Result.DONE);
                    return;
                  }
                  coordinator.acquireGroup(
                      name,
                      Result.forwardFailure(
                          callback,
                          group -> group.getTopics().checkEarlierMembers(topicNames, callback)));
                }));
  }

  private void deleteEmptyGroup(
      String name,
      CommitSendTime sendTime,
      Optional<HostedGroup> hosted,
      Consumer<Result<Empty>> callback) {
    boolean wasListed = hosted.flatMap(GroupDescriptions::summarizeGroup).isPresent();
    deletingNames.add(name);
    hosted.ifPresent(HostedGroup::discardGroup);
    deleteEntries(
        name,
        sendTime,
        result -> {
          deletingNames.remove(name);
          callback.accept(
              result.flatMap(hadOffsets ->
                  wasListed || hadOffsets
                      ? Result.DONE
                      : GroupLister.createUnknownGroupResult(name)));
        });
  }

  static Failure createNotEmptyFailure(String name) {
    return Failures.create(
        ErrorCode.GROUP_NOT_EMPTY,
        "group " + Failures.quoteText(name) + " has members; stop them first");
  }

  /** Reports whether there were offsets. */
  private void deleteEntries(
      String name, CommitSendTime sendTime, Consumer<Result<Boolean>> callback) {
    context
        .shards()
        .listAllEntries(
            name,
            Result.forwardFailure(
                callback,
                entries -> {
                  var openEntries = new ArrayList<OpenEntry>();
                  boolean hasOffsets =
                      entries.stream().anyMatch(entry -> entry.getOffsetCount() > 0);
                  Consumer<Result<Empty>> finish =
                      result -> {
                        openEntries.forEach(this::closeEntry);
                        Result.<Empty, Boolean>forwardFailure(
                                callback, _ -> deleteMarkers(name, entries, hasOffsets, callback))
                            .accept(result);
                      };
                  FanOut.<GroupTopicSummary, Empty>collectResults(
                      entries.stream().filter(entry -> !entry.getIsResetMarker()).toList(),
                      (entry, done) -> openEntry(entry, openEntries, done),
                      Result.forwardFailure(
                          finish,
                          _ -> deleteOffsets(name, openEntries, hasOffsets, sendTime, finish)));
                }));
  }

  /**
   * One entry stands for all markers of a shard. After a split, its deletion reaches only one half,
   * so this repeats until a listing has none.
   */
  private void deleteMarkers(
      String name,
      List<GroupTopicSummary> entries,
      boolean hasOffsets,
      Consumer<Result<Boolean>> callback) {
    List<GroupTopicSummary> markers =
        entries.stream().filter(GroupTopicSummary::getIsResetMarker).toList();
    if (markers.isEmpty()) {
      callback.accept(Result.ofValue(hasOffsets));
      return;
    }
    FanOut.<GroupTopicSummary, OperationResult>collectResults(
        markers,
        (entry, done) ->
            context
                .shards()
                .metadata()
                .submitOperation(
                    Operation.newBuilder().setDeleteResetMarkers(entry.getKey()).build(),
                    ShardAccess.TIMEOUT_NANOS,
                    done),
        Result.forwardFailure(
            callback,
            _ ->
                context
                    .shards()
                    .listAllEntries(
                        name,
                        Result.forwardFailure(
                            callback,
                            remaining -> deleteMarkers(name, remaining, hasOffsets, callback)))));
  }

  private void openEntry(
      GroupTopicSummary entry, List<OpenEntry> openEntries, Consumer<Result<Empty>> callback) {
    context.openSession(
        entry.getKey(),
        Result.forwardFailure(
            callback,
            session -> {
              openEntries.add(
                  new OpenEntry(
                      entry.getTopicName(),
                      session,
                      context
                          .commitOrders()
                          .takeOrder(entry.getTopicName(), session, context.getNanoTime())));
              callback.accept(Result.DONE);
            }));
  }

  private void deleteOffsets(
      String name,
      List<OpenEntry> entries,
      boolean hasOffsets,
      CommitSendTime sendTime,
      Consumer<Result<Empty>> callback) {
    List<OffsetSession> sessions = entries.stream().map(OpenEntry::session).toList();
    boolean isCurrent =
        context.isLocalSendTime(sendTime)
            && (entries.stream().allMatch(entry -> entry.order().allowsDeletion(sendTime))
                || refusedDeletions.allowsDeletion(name, sessions, sendTime));
    if (!isCurrent) {
      refusedDeletions.recordRefusal(name, sessions, context.getNanoTime());
      callback.accept(hasOffsets ? Result.ofFailure(CommitOrder.OVERTAKEN) : Result.DONE);
      return;
    }
    FanOut.<OpenEntry, Empty>collectResults(
        entries,
        (entry, done) -> {
          entry.order().recordDeletion(sendTime, context.getNanoTime());
          entry.session().deleteOffsets(done);
        },
        result -> callback.accept(result.flatMap(_ -> Result.DONE)));
  }

  private void closeEntry(OpenEntry entry) {
    entry.session().close();
    context.commitOrders().storeOrder(entry.topic(), entry.session(), entry.order());
  }
}
