package io.seglog.groups.coordinator;

import io.seglog.groups.query.GroupLister;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupTopicSummary;
import io.seglog.runtime.loop.FanOut;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Deletes groups, and knows which ones must take no request meanwhile. */
final class GroupDeleter {
  private final CoordinatorContext context;
  private final GroupCoordinator coordinator;
  private final Set<String> deletingNames = new HashSet<>();

  GroupDeleter(CoordinatorContext context, GroupCoordinator coordinator) {
    this.context = context;
    this.coordinator = coordinator;
  }

  boolean isDeleting(String name) {
    return deletingNames.contains(name);
  }

  /**
   * Deletes the offsets of a group without members. It needs every shard, since any may hold some.
   */
  void deleteGroup(String name, Consumer<Result<Empty>> callback) {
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
                            name, callback, hosted -> deleteEmptyGroup(name, hosted, callback)))));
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
  private void checkEarlierMembers(String name, Consumer<Result<Empty>> callback) {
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
      String name, Optional<HostedGroup> hosted, Consumer<Result<Empty>> callback) {
    boolean wasListed = hosted.flatMap(GroupDescriptions::summarizeGroup).isPresent();
    deletingNames.add(name);
    hosted.ifPresent(HostedGroup::discardGroup);
    deleteEntries(
        name,
        result -> {
          deletingNames.remove(name);
          callback.accept(
              result.flatMap(offsetCounts ->
                  wasListed || offsetCounts.stream().anyMatch(count -> count > 0)
                      ? Result.DONE
                      : GroupLister.createUnknownGroupResult(name)));
        });
  }

  static Failure createNotEmptyFailure(String name) {
    return Failures.create(
        ErrorCode.GROUP_NOT_EMPTY,
        "group " + Failures.quoteText(name) + " has members; stop them first");
  }

  /** Reports the number of offsets in each deleted entry. */
  private void deleteEntries(String name, Consumer<Result<List<Integer>>> callback) {
    context
        .shards()
        .listAllEntries(
            name,
            Result.forwardFailure(
                callback, entries -> FanOut.collectResults(entries, this::deleteEntry, callback)));
  }

  private void deleteEntry(GroupTopicSummary entry, Consumer<Result<Integer>> callback) {
    context.openSession(
        entry.getKey(),
        Result.forwardFailure(
            callback,
            session ->
                session.deleteOffsets(
                    result -> callback.accept(result.map(_ -> entry.getOffsetCount())))));
  }
}
