package io.seglog.groups.coordinator;

import io.seglog.groups.query.GroupLister;
import io.seglog.groups.query.OffsetReader;
import io.seglog.groups.query.ShardAccess;
import io.seglog.groups.statemachine.StateMachineFactory;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommitTicket;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupDescription;
import io.seglog.protocol.message.GroupFetchRequest;
import io.seglog.protocol.message.GroupHeartbeatRequest;
import io.seglog.protocol.message.GroupHeartbeatResponse;
import io.seglog.protocol.message.GroupListing;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.GroupTopicSummary;
import io.seglog.runtime.FanOut;
import io.seglog.runtime.config.Settings;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The groups that this broker coordinates. A request for another broker's group fails with {@code
 * NOT_COORDINATOR}. Callbacks may run inline.
 */
public final class GroupCoordinator {
  private final CoordinatorContext context;
  private final Settings settings;
  private final Map<String, HostedGroup> groupsByName = new LinkedHashMap<>();
  private final Set<String> deletingNames = new HashSet<>();

  /** Created for the first group, so that other brokers do not load the library. */
  private @Nullable StateMachineFactory factory;

  public GroupCoordinator(ShardAccess shards, CoordinatorLocator locator, Settings settings) {
    this.settings = settings;
    context = CoordinatorContext.createContext(shards, locator, settings);
    shards
        .environment()
        .metrics()
        .registerGauge(
            "coordinated_groups", "Groups that this broker coordinates.", groupsByName::size);
  }

  /** Returns the group, which is created on first use. Use it only in the current task. */
  public Result<HostedGroup> acquireGroup(String name) {
    return findGroup(name)
        .flatMap(hosted -> {
          hosted.ifPresent(HostedGroup::recordUse);
          return hosted.map(Result::ofValue).orElseGet(() -> createGroup(name));
        });
  }

  /** Returns the group if it is in memory. */
  public Result<Optional<HostedGroup>> findGroup(String name) {
    if (deletingNames.contains(name)) {
      return Result.ofFailure(
          ErrorCode.NOT_COORDINATOR, "group " + Failures.quoteText(name) + " is being deleted");
    }
    Optional<HostedGroup> hosted = Optional.ofNullable(groupsByName.get(name));
    Result<Empty> ownership = context.locator().checkLocalCoordinator(name);
    if (ownership.isFailure()) {
      hosted.ifPresent(HostedGroup::discardGroup);
    }
    return ownership.map(_ -> hosted);
  }

  public Result<GroupHeartbeatResponse> handleHeartbeat(GroupHeartbeatRequest request) {
    return acquireGroup(request.getGroup())
        .flatMap(group -> group.getConsumerMembership().handleNativeHeartbeat(request));
  }

  public void commitOffsets(
      GroupCommitRequest request, Consumer<Result<GroupOffsetsResponse>> callback) {
    Result.<HostedGroup, GroupOffsetsResponse>forwardFailure(
            callback, group -> new OffsetCommit(context, group, request).commitOffsets(callback))
        .accept(acquireGroup(request.getGroup()));
  }

  /**
   * Reads each topic after the commits that were admitted before, which may be of a member whose
   * ranges now belong to the caller.
   */
  public void fetchOffsets(
      GroupFetchRequest request, Consumer<Result<GroupOffsetsResponse>> callback) {
    Result.<Optional<HostedGroup>, GroupOffsetsResponse>forwardFailure(
            callback,
            hosted ->
                hosted
                    .map(group ->
                        new OffsetReader(context.shards(), group.getTopics()::awaitCommits))
                    .orElse(new OffsetReader(context.shards()))
                    .fetchOffsets(request, callback))
        .accept(findGroup(request.getGroup()));
  }

  /**
   * Returns the ticket of commits that were sent after {@code nanoTime} on this broker's clock.
   * Thread-safe.
   */
  public CommitTicket createTicket(long nanoTime) {
    return context.createTicket(nanoTime);
  }

  /** Describes the members. The result has no summary if the group is not in memory. */
  public Result<GroupDescription> describeMembers(String name) {
    int brokerId = context.locator().membership().getLocalMember().getBrokerId();
    return findGroup(name)
        .map(hosted ->
            hosted
                .map(GroupDescriptions::describeGroup)
                .orElse(GroupDescription.getDefaultInstance())
                .toBuilder()
                .setCoordinatorId(brokerId)
                .build());
  }

  public GroupListing listGroups() {
    var listing = GroupListing.newBuilder();
    groupsByName
        .values()
        .forEach(group -> GroupDescriptions.summarizeGroup(group).ifPresent(listing::addGroups));
    return listing.build();
  }

  /**
   * Deletes the offsets of a group without members. It needs every shard, since any may hold some.
   */
  public void deleteGroup(String name, Consumer<Result<Empty>> callback) {
    Result.<Optional<HostedGroup>, Empty>forwardFailure(
            callback,
            _ ->
                checkEarlierMembers(
                    name, Result.forwardFailure(callback, _ -> deleteEmptyGroup(name, callback))))
        .accept(findEmptyGroup(name));
  }

  private Result<Optional<HostedGroup>> findEmptyGroup(String name) {
    return findGroup(name)
        .flatMap(group ->
            group.filter(HostedGroup::hasMembers).isPresent()
                ? Result.ofFailure(createNotEmptyFailure(name))
                : Result.ofValue(group));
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
                  Result.<HostedGroup, Empty>forwardFailure(
                          callback,
                          group -> group.getTopics().checkEarlierMembers(topicNames, callback))
                      .accept(acquireGroup(name));
                }));
  }

  private void deleteEmptyGroup(String name, Consumer<Result<Empty>> callback) {
    Result<Optional<HostedGroup>> hosted = findEmptyGroup(name);
    if (hosted.isFailure()) {
      callback.accept(Result.ofFailure(hosted.getFailure()));
      return;
    }
    boolean wasListed = hosted.getValue().flatMap(GroupDescriptions::summarizeGroup).isPresent();
    deletingNames.add(name);
    hosted.getValue().ifPresent(HostedGroup::discardGroup);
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

  private Result<HostedGroup> createGroup(String name) {
    if (!context.memory().hasCapacity(HostedGroup.BASE_SIZE_BYTES)) {
      return Result.ofFailure(MemoryAccount.EXHAUSTED);
    }
    if (factory == null) {
      factory =
          new StateMachineFactory(
              context.shards().environment().clock(),
              settings.getValue(GroupSettings.SESSION_TIMEOUT),
              settings.getValue(GroupSettings.INITIAL_REBALANCE_DELAY));
    }
    var group = new HostedGroup(context, factory, name, () -> groupsByName.remove(name));
    groupsByName.put(name, group);
    return Result.ofValue(group);
  }
}
