package io.seglog.groups.coordinator;

import static java.util.Objects.requireNonNull;

import io.seglog.groups.statemachine.StateMachineFactory;
import io.seglog.groups.store.StoredGroup;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupHeader;
import io.seglog.protocol.message.GroupStateRecords.Record;
import io.seglog.protocol.message.LoadGroupRequest;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.loop.SharedCallbacks;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.rpc.RpcNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The groups that this broker holds. It serves a group until the next coordinator has loaded it,
 * and loads one of its own from the group's shard. Requests wait meanwhile, in their order of
 * arrival.
 */
final class GroupTable {
  private final CoordinatorContext context;
  private final Settings settings;
  private final Runnable arrivalListener;
  private final GroupTransfer transfer;
  private final LongAdder loadedGroupCount;
  private final Map<String, HostedGroup> groupsByName = new LinkedHashMap<>();
  private final Map<String, List<Consumer<Result<Optional<HostedGroup>>>>> waitersByName =
      new HashMap<>();

  /** The groups whose stored members are being removed, and what waits to load them. */
  private final Map<String, List<Runnable>> removalWaitersByName = new HashMap<>();

  /** Created for the first group, so that other brokers do not load the library. */
  private @Nullable StateMachineFactory factory;

  /** {@code arrivalListener} runs when a group arrives that already belongs to another broker. */
  GroupTable(CoordinatorContext context, Settings settings, RpcNode rpc, Runnable arrivalListener) {
    this.context = context;
    this.settings = settings;
    this.arrivalListener = arrivalListener;
    transfer = new GroupTransfer(context.locator(), rpc, this);
    rpc.registerMethod(
        KnownTopics.LIST_GROUP_TOPICS,
        call ->
            call.sendResult(
                Result.ofValue(
                    KnownTopics.selectPage(context, streamKnownTopics(), call.getRequest()))));
    Metrics metrics = context.shards().environment().metrics();
    metrics.registerGauge(
        "coordinated_groups", "Groups that this broker coordinates.", groupsByName::size);
    loadedGroupCount =
        metrics.registerCounter("group_handovers", "Groups loaded with their members.");
    context
        .locator()
        .isolation()
        .addListener(() -> listGroups().forEach(this::failRequestsIfIsolated));
  }

  Collection<HostedGroup> listGroups() {
    return groupsByName.values();
  }

  Optional<HostedGroup> findLocalGroup(String name) {
    return Optional.ofNullable(groupsByName.get(name));
  }

  /** Reports the group, or nothing if this broker is its coordinator and no members are stored. */
  void findGroup(String name, Consumer<Result<Optional<HostedGroup>>> callback) {
    HostedGroup group = groupsByName.get(name);
    if (isSuspended(name)) {
      requireNonNull(waitersByName.get(name)).add(callback);
    } else if (group == null) {
      Result.<Empty, Optional<HostedGroup>>forwardFailure(callback, _ -> loadGroup(name, callback))
          .accept(context.locator().checkLocalCoordinator(name));
    } else if (group.needsClaimCheck()) {
      checkClaim(group, callback);
    } else if (group.isRemovalPending()) {
      // A restored member could overwrite a reset that the empty group has accepted.
      findGroupAfter(group.getWriter()::awaitWrite, name, callback);
    } else {
      callback.accept(Result.ofValue(Optional.of(group)));
    }
  }

  /** Succeeds once this broker holds the group's latest members, if there are any. */
  void reloadGroup(LoadGroupRequest request, Consumer<Result<Empty>> callback) {
    String name = request.getGroup();
    Consumer<Result<Optional<HostedGroup>>> completion =
        result ->
            callback.accept(
                result.flatMap(loaded ->
                    request.getRequiresMembers() && loaded.filter(HostedGroup::isActive).isEmpty()
                        ? Result.ofFailure(
                            ErrorCode.SHARD_UNAVAILABLE, "no members could be loaded")
                        : Result.DONE));
    Result<Empty> ownership = context.locator().checkLocalCoordinator(name);
    HostedGroup group = groupsByName.get(name);
    if (ownership.isFailure()) {
      callback.accept(ownership);
    } else if (group == null || isSuspended(name)) {
      findGroup(name, completion);
    } else {
      group.getInstanceIdValidator().recordConflict();
      checkClaim(group, completion);
    }
  }

  /** Call this only for a name for which {@link #findGroup} has just reported nothing. */
  Result<HostedGroup> createGroup(String name) {
    return checkCapacity()
        .map(_ ->
            addGroup(
                name,
                new StoredGroup(context.groupShards(), name),
                new GroupRecords(),
                GroupHeader.getDefaultInstance()));
  }

  void removeGroup(String name) {
    groupsByName.remove(name);
  }

  /** Keeps the next load from restoring the members of {@code group}. */
  void removeStoredGroup(HostedGroup group) {
    var waiters = new ArrayList<Runnable>();
    removalWaitersByName.put(group.getName(), waiters);
    group
        .getWriter()
        .removeEntry(() -> {
          removalWaitersByName.remove(group.getName(), waiters);
          waiters.forEach(Runnable::run);
        });
  }

  boolean isSuspended(String name) {
    return waitersByName.containsKey(name);
  }

  /** Makes requests wait until the result is run, or {@code timeoutNanos} has passed. */
  Runnable suspendRequests(String name, long timeoutNanos) {
    waitersByName.put(name, new ArrayList<>());
    var isResumed = new AtomicBoolean();
    Runnable resumption =
        () -> {
          if (!isResumed.getAndSet(true)) {
            resumeRequests(name);
          }
        };
    context.getEventLoop().schedule(timeoutNanos, resumption);
    return resumption;
  }

  private Result<Empty> checkCapacity() {
    return context.memory().hasCapacity(HostedGroup.BASE_SIZE_BYTES)
        ? Result.DONE
        : Result.ofFailure(CoordinatorContext.MEMORY_EXHAUSTED);
  }

  private void checkClaim(HostedGroup group, Consumer<Result<Optional<HostedGroup>>> callback) {
    findGroupAfter(group::checkClaim, group.getName(), callback);
  }

  /** Makes all requests wait until {@code step} has completed. */
  private void findGroupAfter(
      Consumer<Runnable> step, String name, Consumer<Result<Optional<HostedGroup>>> callback) {
    waitersByName.put(name, new ArrayList<>());
    findGroup(name, callback);
    step.accept(() -> resumeRequests(name));
  }

  private void loadGroup(String name, Consumer<Result<Optional<HostedGroup>>> callback) {
    waitersByName.put(name, new ArrayList<>());
    findGroup(name, callback);
    readGroup(name);
  }

  private void readGroup(String name) {
    List<Runnable> removalWaiters = removalWaitersByName.get(name);
    if (removalWaiters != null) {
      removalWaiters.add(() -> readGroup(name));
      return;
    }
    StoredGroup.loadGroup(
        context.groupShards(),
        name,
        this::checkCapacity,
        result -> {
          if (result.isFailure()) {
            completeLoad(name, Result.ofFailure(result.getFailure()));
          } else if (result.getValue().getClaimEpoch() != 0) {
            restoreGroup(name, result.getValue(), result.getValue().getRecords());
          } else if (checkCapacity().isFailure()) {
            completeLoad(name, Result.DONE);
          } else {
            transferGroup(name, result.getValue());
          }
        });
  }

  private void transferGroup(String name, StoredGroup stored) {
    transfer.fetchRecords(
        name,
        stored,
        result -> {
          if (result.isFailure() || result.getValue().isEmpty()) {
            completeLoad(name, result.flatMap(_ -> Result.DONE));
          } else {
            restoreGroup(name, stored, result.getValue());
          }
        });
  }

  private void restoreGroup(String name, StoredGroup stored, List<Record> encodedRecords) {
    var records = new GroupRecords();
    Optional<GroupRecords.Content> content = records.decodeRecords(encodedRecords);
    HostedGroup group =
        addGroup(
            name,
            stored,
            records,
            content.map(GroupRecords.Content::header).orElse(GroupHeader.getDefaultInstance()));
    Runnable completion =
        () -> {
          if (!group.isDiscarded()) {
            loadedGroupCount.increment();
            completeLoad(name, Result.DONE);
          } else if (removalWaitersByName.containsKey(name)) {
            readGroup(name);
          } else {
            completeLoad(name, Result.ofFailure(HostedGroup.DISCARDED));
          }
        };
    if (content.isPresent()) {
      group.getWriter().requestWrite(); // The shard lacks transferred records.
      group.restoreContent(content.get(), completion);
    } else {
      group.resetGroup();
      completion.run();
    }
  }

  private HostedGroup addGroup(
      String name, StoredGroup stored, GroupRecords records, GroupHeader header) {
    if (factory == null) {
      factory =
          new StateMachineFactory(
              context.shards().environment().clock(),
              settings.getValue(GroupSettings.SESSION_TIMEOUT),
              settings.getValue(GroupSettings.INITIAL_REBALANCE_DELAY));
    }
    var group = new HostedGroup(context, this, factory, name, stored, records, header);
    groupsByName.put(name, group);
    if (context.locator().checkLocalCoordinator(name).isFailure()) {
      arrivalListener.run();
    }
    return group;
  }

  private Stream<TopicSummary> streamKnownTopics() {
    return listGroups().stream().flatMap(group -> group.getTopics().streamKnownTopics());
  }

  /** Makes each waiting request look for the group again, which may have been discarded. */
  private void resumeRequests(String name) {
    for (var waiter : requireNonNull(waitersByName.remove(name))) {
      findGroup(name, result -> SharedCallbacks.completeCaller(waiter, result));
    }
  }

  /** The waiting requests share an absence or a failure, until one of them creates the group. */
  private void completeLoad(String name, Result<Empty> result) {
    boolean hasHeldGroup = false;
    for (var waiter : requireNonNull(waitersByName.remove(name))) {
      hasHeldGroup |= groupsByName.containsKey(name);
      if (hasHeldGroup || isSuspended(name)) {
        findGroup(name, next -> SharedCallbacks.completeCaller(waiter, next));
      } else {
        SharedCallbacks.completeCaller(waiter, result.map(_ -> Optional.empty()));
      }
    }
    findLocalGroup(name).ifPresent(this::failRequestsIfIsolated);
  }

  /** A rebalance cannot complete while the requests of its other members are refused. */
  private void failRequestsIfIsolated(HostedGroup group) {
    if (context.locator().isolation().isIsolated()) {
      group.getClassicMembership().failWaitingRequests();
    }
  }
}
