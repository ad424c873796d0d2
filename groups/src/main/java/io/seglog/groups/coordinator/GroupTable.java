package io.seglog.groups.coordinator;

import static java.util.Objects.requireNonNull;

import io.seglog.groups.statemachine.StateMachineFactory;
import io.seglog.membership.Member;
import io.seglog.protocol.Frames;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupRelease;
import io.seglog.protocol.message.GroupReleaseRequest;
import io.seglog.protocol.message.GroupSnapshot;
import io.seglog.protocol.message.StateMachineSnapshot;
import io.seglog.protocol.message.TopicSnapshot;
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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The groups that this broker holds. It serves a group until the next coordinator takes it, and
 * asks the possible holders before it treats one of its own groups as new. Requests wait meanwhile,
 * in their order of arrival.
 */
final class GroupTable {
  static final int MAX_SNAPSHOT_BYTES = Frames.MAX_SIZE_BYTES - 1024;

  /** Far longer than gossip needs to announce a broker. */
  private static final long NEXT_HOLDER_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final CoordinatorContext context;
  private final Settings settings;
  private final RpcNode rpc;
  private final HolderSearch search;
  private final CopyStore copies;
  private final ReleaseCache releases;
  private final Runnable arrivalListener;
  private final LongAdder inheritedGroupCount;
  private final Map<String, HostedGroup> groupsByName = new LinkedHashMap<>();
  private final Map<String, List<Consumer<Result<Empty>>>> waitersByName = new HashMap<>();

  private final Map<String, BrokerInfo> nextHoldersByName = new HashMap<>();

  /** Created for the first group, so that other brokers do not load the library. */
  private @Nullable StateMachineFactory factory;

  /** {@code arrivalListener} runs when a group arrives that already belongs to another broker. */
  GroupTable(CoordinatorContext context, Settings settings, RpcNode rpc, Runnable arrivalListener) {
    this.context = context;
    this.settings = settings;
    this.arrivalListener = arrivalListener;
    this.rpc = rpc;
    search = new HolderSearch(context, rpc);
    copies = new CopyStore(context, rpc);
    releases = new ReleaseCache(context.getEventLoop(), context.memory().getLimitBytes() / 4);
    rpc.registerMethod(
        KnownTopics.LIST_GROUP_TOPICS,
        call ->
            call.sendResult(
                Result.ofValue(
                    KnownTopics.selectPage(context, streamKnownTopics(), call.getRequest()))));
    Metrics metrics = context.shards().environment().metrics();
    metrics.registerGauge(
        "coordinated_groups", "Groups that this broker coordinates.", groupsByName::size);
    inheritedGroupCount =
        metrics.registerCounter(
            "group_handovers", "Groups received from another broker with their members.");
    context
        .locator()
        .isolation()
        .addListener(() -> listGroups().forEach(this::failRequestsIfIsolated));
  }

  Collection<HostedGroup> listGroups() {
    return groupsByName.values();
  }

  CopyStore getCopies() {
    return copies;
  }

  Optional<HostedGroup> findLocalGroup(String name) {
    return Optional.ofNullable(groupsByName.get(name));
  }

  /** Reports the group, or nothing if this broker is its coordinator and no broker holds it. */
  void findGroup(String name, Consumer<Result<Optional<HostedGroup>>> callback) {
    Consumer<Result<Empty>> waiter =
        result -> callback.accept(result.map(_ -> findLocalGroup(name)));
    if (groupsByName.containsKey(name) || waitersByName.containsKey(name)) {
      awaitGroup(name, waiter);
    } else {
      Result.<Empty, Empty>forwardFailure(
              waiter,
              _ ->
                  loadGroup(
                      name, search.listCandidates(name, copies.hasPersistedCopy(name)), waiter))
          .accept(context.locator().checkLocalCoordinator(name));
    }
  }

  /** Call this only for a name for which {@link #findGroup} has just reported nothing. */
  Result<HostedGroup> createGroup(String name) {
    return checkCapacity().map(_ -> addGroup(name, StateMachineSnapshot.getDefaultInstance()));
  }

  /** Discards a group without members once its shards have stored that. */
  void retireGroup(HostedGroup group, Consumer<Result<Empty>> callback) {
    suspendRequests(group.getName(), callback);
    group
        .getTopics()
        .flushSessions(() -> {
          group.discardGroup();
          resumeRequests(group.getName(), Result.DONE);
        });
  }

  /**
   * Gives a group up for the broker that asks. After an answer without the group, this broker does
   * not take it from a third one, because it knows of a better coordinator.
   */
  Result<GroupRelease> releaseGroup(GroupReleaseRequest request) {
    Optional<GroupRelease> earlierRelease = releases.findRelease(request);
    if (earlierRelease.isPresent()) {
      return Result.ofValue(earlierRelease.get());
    }
    String name = request.getGroup();
    BrokerInfo coordinator = request.getCoordinator();
    if (waitersByName.containsKey(name)
        || context.locator().checkLocalCoordinator(name).isSuccess()) {
      return Result.ofFailure(ErrorCode.NOT_COORDINATOR, "another broker still claims the group");
    }
    var release = GroupRelease.newBuilder().setIsEstablished(search.isEstablished());
    Optional<HostedGroup> hosted = findLocalGroup(name);
    hosted.filter(group -> !group.isActive()).ifPresent(this::storeInheritedTopics);
    hosted
        .filter(HostedGroup::isActive)
        .flatMap(HostedGroup::releaseGroup)
        .filter(snapshot -> snapshot.getSerializedSize() <= MAX_SNAPSHOT_BYTES)
        .ifPresent(release::setSnapshot);
    hosted.ifPresent(HostedGroup::discardGroup);
    release.setRestartMarks(context.restartMarkCache().createReplica(name));
    if (release.hasSnapshot()) {
      releases.storeRelease(request, release.build());
      nextHoldersByName.put(name, coordinator);
      context
          .getEventLoop()
          .schedule(NEXT_HOLDER_EXPIRY_NANOS, () -> nextHoldersByName.remove(name, coordinator));
    } else {
      Optional.ofNullable(nextHoldersByName.get(name)).ifPresent(release::setNextHolder);
      // The coordinator may have restarted before a request made this broker restore the copy.
      copies.findCopy(name).ifPresent(release::setCopy);
      release.setCopyTombstone(context.copyTombstones().createTombstone(name));
    }
    return Result.ofValue(release.build());
  }

  /**
   * Call this before a group without members is discarded for another coordinator. The members of a
   * restored copy may still return, and that coordinator then needs their positions.
   */
  void storeInheritedTopics(HostedGroup group) {
    List<TopicSnapshot> topics = group.getTopics().captureInheritedTopics();
    if (!topics.isEmpty()) {
      copies.storeCopyIfAbsent(
          group.getName(), GroupSnapshot.newBuilder().addAllTopics(topics).build());
    }
  }

  /** Succeeds once this broker holds the group. A copy that {@code holder} then has is outdated. */
  void acceptOffer(String name, Member holder, int generation, Consumer<Result<Empty>> callback) {
    Result<Empty> ownership =
        context.locator().checkLocalCoordinator(name).flatMap(_ -> checkLibrary());
    HostedGroup local = groupsByName.get(name);
    if (ownership.isFailure()) {
      callback.accept(ownership);
    } else if (waitersByName.containsKey(name)) {
      awaitGroup(name, _ -> acceptOffer(name, holder, generation, callback));
    } else if (local != null && local.isActive() && !local.isSupersededBy(generation)) {
      local.getInstanceIdValidator().recordOffer();
      // After a pause or a partition, the shards know which of the two copies is fenced.
      local.getTopics().flushSessions(() -> callback.accept(checkHeld(name)));
    } else {
      findLocalGroup(name).ifPresent(HostedGroup::discardGroup);
      if (factory == null) {
        // Loading the library blocks the loop. Snapshots in flight would time out, and be lost.
        addGroup(name, StateMachineSnapshot.getDefaultInstance()).releaseGroup();
      }
      loadGroup(
          name,
          List.of(holder.info()),
          result -> callback.accept(result.flatMap(_ -> checkHeld(name))));
    }
  }

  private Result<Empty> checkHeld(String name) {
    return groupsByName.containsKey(name) ? Result.DONE : Result.ofFailure(HostedGroup.DISCARDED);
  }

  /** Loading the library adds a shutdown hook, which throws once the JVM is shutting down. */
  private Result<Empty> checkLibrary() {
    return factory == null
            && context.locator().membership().getLocalMember().state() == BrokerState.STOPPING
        ? Result.ofFailure(ErrorCode.NOT_COORDINATOR, "the broker is stopping")
        : Result.DONE;
  }

  private Result<Empty> checkCapacity() {
    return context.memory().hasCapacity(HostedGroup.BASE_SIZE_BYTES)
        ? checkLibrary()
        : Result.ofFailure(MemoryAccount.EXHAUSTED);
  }

  private void loadGroup(
      String name, List<BrokerInfo> candidates, Consumer<Result<Empty>> callback) {
    if (!candidates.isEmpty() && checkCapacity().isFailure()) {
      callback.accept(checkCapacity());
      return;
    }
    suspendRequests(name, callback);
    search.takeGroup(
        name,
        candidates,
        release -> {
          Result<GroupRelease> result = checkLibrary().flatMap(_ -> release);
          Runnable resumption = () -> resumeRequests(name, result.flatMap(_ -> Result.DONE));
          GroupSnapshot copy = result.isSuccess() ? takeCopy(name, result.getValue()) : null;
          if (result.isSuccess() && result.getValue().hasSnapshot()) {
            restoreGroup(name, result.getValue().getSnapshot());
            resumption.run();
          } else if (copy != null) {
            addGroup(name, copy.getStateMachine()).restoreCopy(copy, resumption);
          } else {
            resumption.run();
          }
        });
  }

  private @Nullable GroupSnapshot takeCopy(String name, GroupRelease release) {
    GroupSnapshot copy = copies.removeCopy(name);
    if (release.hasCopy()) {
      copy =
          copy == null
              ? release.getCopy()
              : context.copyTombstones().mergeCopies(name, copy, release.getCopy());
    }
    return copy == null ? null : context.copyTombstones().removeEndedReads(name, copy);
  }

  private void restoreGroup(String name, GroupSnapshot snapshot) {
    addGroup(name, snapshot.getStateMachine()).restoreSnapshot(snapshot);
    inheritedGroupCount.increment();
  }

  private HostedGroup addGroup(String name, StateMachineSnapshot origin) {
    if (factory == null) {
      factory =
          new StateMachineFactory(
              context.shards().environment().clock(),
              settings.getValue(GroupSettings.SESSION_TIMEOUT),
              settings.getValue(GroupSettings.INITIAL_REBALANCE_DELAY));
    }
    var group =
        new HostedGroup(
            context, rpc, copies, factory, name, origin, () -> groupsByName.remove(name));
    groupsByName.put(name, group);
    nextHoldersByName.remove(name);
    releases.removeRelease(name);
    if (context.locator().checkLocalCoordinator(name).isFailure()) {
      arrivalListener.run();
    }
    return group;
  }

  private void awaitGroup(String name, Consumer<Result<Empty>> waiter) {
    List<Consumer<Result<Empty>>> waiters = waitersByName.get(name);
    if (waiters == null) {
      waiter.accept(Result.DONE);
    } else {
      waiters.add(waiter);
    }
  }

  private Stream<TopicSummary> streamKnownTopics() {
    return Stream.concat(
        listGroups().stream().flatMap(group -> group.getTopics().streamKnownTopics()),
        copies.streamKnownTopics());
  }

  private void suspendRequests(String name, Consumer<Result<Empty>> firstWaiter) {
    waitersByName.put(name, new ArrayList<>(List.of(firstWaiter)));
  }

  /** A waiter may suspend the requests again, and the later ones then keep waiting. */
  private void resumeRequests(String name, Result<Empty> result) {
    for (Consumer<Result<Empty>> waiter : requireNonNull(waitersByName.remove(name))) {
      awaitGroup(name, next -> SharedCallbacks.completeCaller(waiter, result.flatMap(_ -> next)));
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
