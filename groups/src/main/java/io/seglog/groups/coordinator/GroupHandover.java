package io.seglog.groups.coordinator;

import io.seglog.membership.Member;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupOffer;
import io.seglog.protocol.message.GroupRelease;
import io.seglog.protocol.message.GroupReleaseRequest;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.limits.Backoff;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Offers each group to its new coordinator when the member table changes, and serves offers. */
public final class GroupHandover {
  private static final RpcMethod<GroupOffer, Empty> OFFER_GROUP =
      new RpcMethod<>(MessageType.OFFER_GROUP, GroupOffer.parser(), Empty.parser());
  private static final int MAX_CONCURRENT_OFFER_COUNT = 64;
  private static final Backoff BACKOFF = Backoff.ofMillis(50, 1000);
  private static final long STOP_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_POLLS_WITHOUT_PROGRESS = 50;

  /**
   * sarama finds a new coordinator only after a refused commit, which takes two of its 1 s commit
   * intervals. It leaves its generation if a heartbeat fails before that.
   */
  private static final long CLASSIC_REDIRECT_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

  private final CoordinatorContext context;
  private final RpcNode rpc;
  private final GroupTable table;
  private final CoalescedTask scanTask;
  private final ConcurrencyLimiter offerLimiter;
  private final Set<HostedGroup> offeredGroups = new HashSet<>();
  private long redirectDeadlineNanos;

  GroupHandover(CoordinatorContext context, Settings settings, RpcNode rpc) {
    this.context = context;
    this.rpc = rpc;
    redirectDeadlineNanos = context.getNanoTime();
    scanTask = new CoalescedTask(context.getEventLoop(), this::scanGroups);
    offerLimiter = new ConcurrencyLimiter(context.getEventLoop(), MAX_CONCURRENT_OFFER_COUNT);
    table = new GroupTable(context, settings, rpc, scanTask::requestRun);
    context.locator().membership().addListener(context.getEventLoop(), _ -> scanTask.requestRun());
    rpc.registerMethod(OFFER_GROUP, call -> acceptOffer(call.getRequest(), call::sendResult));
    rpc.registerMethod(
        HolderSearch.RELEASE_GROUP, call -> call.sendResult(releaseGroup(call.getRequest())));
  }

  /** Returns the number of groups that still depend on this broker, but belong to another. */
  public int countPendingGroups() {
    scanGroups(); // The listener of a change that has just happened may not have run yet.
    return Math.max(
        offeredGroups.size(), redirectDeadlineNanos - context.getNanoTime() > 0 ? 1 : 0);
  }

  /** Runs {@code callback} once a stopping broker has handed over all the groups that it can. */
  public void awaitCompletion(Runnable callback) {
    pollProgress(Integer.MAX_VALUE, 0, callback);
  }

  GroupTable getTable() {
    return table;
  }

  private void pollProgress(int lowestCount, int pollsWithoutProgress, Runnable callback) {
    int count = countPendingGroups();
    if (count == 0 || pollsWithoutProgress == MAX_POLLS_WITHOUT_PROGRESS) {
      callback.run();
      return;
    }
    context
        .getEventLoop()
        .schedule(
            STOP_POLL_INTERVAL_NANOS,
            () ->
                pollProgress(
                    Math.min(count, lowestCount),
                    count < lowestCount ? 0 : pollsWithoutProgress + 1,
                    callback));
  }

  private Result<GroupRelease> releaseGroup(GroupReleaseRequest request) {
    boolean hasClassicMembers =
        table
            .findLocalGroup(request.getGroup())
            .filter(group -> !group.getStateMachine().describeClassicGroup().members().isEmpty())
            .isPresent();
    Result<GroupRelease> result = table.releaseGroup(request);
    if (hasClassicMembers && result.isSuccess()) {
      redirectDeadlineNanos = context.getNanoTime() + CLASSIC_REDIRECT_NANOS;
    }
    return result;
  }

  private void acceptOffer(GroupOffer offer, Consumer<Result<Empty>> callback) {
    Member holder = context.locator().membership().findMember(offer.getHolderId());
    if (holder == null) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.NOT_COORDINATOR,
              "holder_id=" + offer.getHolderId() + " is not a known member"));
    } else {
      table.acceptOffer(offer.getGroup(), holder, offer.getGeneration(), callback);
    }
  }

  private void scanGroups() {
    for (HostedGroup group : table.listGroups()) {
      if (context.locator().checkLocalCoordinator(group.getName()).isFailure()
          && offeredGroups.add(group)) {
        offerGroup(group, 0);
      }
    }
  }

  private void offerGroup(HostedGroup group, int retryCount) {
    offerLimiter.<Result<Empty>>submitTask(
        done -> sendOffer(group, done),
        result -> {
          if (result.isSuccess()) {
            offeredGroups.remove(group);
          } else {
            long delayNanos =
                BACKOFF.computeDelayNanos(
                    retryCount, result.getFailure(), context.shards().environment().random());
            context.getEventLoop().schedule(delayNanos, () -> offerGroup(group, retryCount + 1));
          }
        });
  }

  /** Succeeds if no further offer is needed. */
  private void sendOffer(HostedGroup group, Consumer<Result<Empty>> callback) {
    Result<Member> coordinator = context.locator().findCoordinator(group.getName());
    if (group.isDiscarded()
        || coordinator.isFailure()
        || context.locator().isLocal(coordinator.getValue())) {
      callback.accept(Result.DONE);
      return;
    }
    Runnable discardGroup =
        () -> {
          group.discardGroup();
          callback.accept(Result.DONE);
        };
    if (!group.isActive()) {
      table.storeInheritedTopics(group);
      discardGroup.run();
      return;
    }
    rpc.call(
        Endpoint.ofControlLoop(coordinator.getValue().info()),
        OFFER_GROUP,
        GroupOffer.newBuilder()
            .setGroup(group.getName())
            .setGeneration(group.getStateMachine().getClassicGeneration())
            .setHolderId(context.locator().membership().getLocalMember().getBrokerId())
            .build(),
        HolderSearch.TIMEOUT_NANOS,
        result -> {
          // A coordinator of release 0.1 takes no group, and lets the members join again.
          if (result.isSuccess() || result.hasErrorCode(ErrorCode.UNSUPPORTED)) {
            discardGroup.run();
          } else {
            callback.accept(result);
          }
        });
  }
}
