package io.seglog.groups.coordinator;

import io.seglog.groups.query.ShardAccess;
import io.seglog.membership.Member;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.LoadGroupRequest;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.limits.Backoff;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Asks a group's new coordinator to load it from its shard, and serves the group until then. This
 * only shortens the members' pause: the coordinator would load the group for their first request.
 */
public final class GroupMover {
  private static final long TIMEOUT_NANOS = 3 * ShardAccess.TIMEOUT_NANOS;

  private static final int MAX_CONCURRENT_MOVE_COUNT = 256;
  private static final Backoff BACKOFF = Backoff.ofMillis(50, 1000);
  private static final long STOP_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_POLLS_WITHOUT_PROGRESS = 50;

  /** For how long requests wait for a move. A commit that the move fences has to be repeated. */
  private static final long MAX_SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * sarama finds a new coordinator only after a refused commit, which takes two of its 1 s commit
   * intervals. It leaves its generation if a heartbeat fails before that.
   */
  private static final long CLASSIC_REDIRECT_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

  private final CoordinatorContext context;
  private final RpcNode rpc;
  private final GroupTable table;
  private final CoalescedTask scanTask;
  private final ConcurrencyLimiter moveLimiter;
  private final Set<HostedGroup> movingGroups = new HashSet<>();
  private long redirectDeadlineNanos;

  GroupMover(CoordinatorContext context, Settings settings, RpcNode rpc) {
    this.context = context;
    this.rpc = rpc;
    redirectDeadlineNanos = context.getNanoTime();
    scanTask = new CoalescedTask(context.getEventLoop(), this::scanGroups);
    moveLimiter = new ConcurrencyLimiter(context.getEventLoop(), MAX_CONCURRENT_MOVE_COUNT);
    table = new GroupTable(context, settings, rpc, scanTask::requestRun);
    context.locator().membership().addListener(context.getEventLoop(), _ -> scanTask.requestRun());
    rpc.registerMethod(
        GroupMethods.LOAD_GROUP, call -> loadGroup(call.getRequest(), call::sendResult));
  }

  /** Returns the number of groups that still depend on this broker, but belong to another. */
  public int countPendingGroups() {
    scanGroups(); // The listener of a change that has just happened may not have run yet.
    return Math.max(movingGroups.size(), redirectDeadlineNanos - context.getNanoTime() > 0 ? 1 : 0);
  }

  /** Runs {@code callback} once a stopping broker has moved all the groups that it can. */
  public void awaitCompletion(Runnable callback) {
    pollProgress(Integer.MAX_VALUE, 0, callback);
  }

  /** Makes a stop wait until members that commit here now can have found another broker. */
  public void extendRedirectDeadline() {
    redirectDeadlineNanos = context.getNanoTime() + CLASSIC_REDIRECT_NANOS;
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

  private void scanGroups() {
    for (HostedGroup group : List.copyOf(table.listGroups())) {
      if (context.locator().checkLocalCoordinator(group.getName()).isFailure()
          && movingGroups.add(group)) {
        moveGroup(group, 0);
      }
    }
  }

  private void moveGroup(HostedGroup group, int retryCount) {
    boolean hasClassicMembers = group.isActive() && group.getMembers().hasClassicMember();
    moveLimiter.<Result<Empty>>submitTask(
        done -> attemptMove(group, done),
        result -> {
          if (result.isSuccess()) {
            movingGroups.remove(group);
            if (hasClassicMembers && group.isDiscarded()) {
              extendRedirectDeadline();
            }
          } else {
            long delayNanos =
                BACKOFF.computeDelayNanos(
                    retryCount, result.getFailure(), context.shards().environment().random());
            context.getEventLoop().schedule(delayNanos, () -> moveGroup(group, retryCount + 1));
          }
        });
  }

  /** Succeeds if no further attempt is needed. */
  private void attemptMove(HostedGroup group, Consumer<Result<Empty>> callback) {
    Result<Member> coordinator = context.locator().findCoordinator(group.getName());
    if (group.isDiscarded()
        || coordinator.isFailure()
        || context.locator().isLocal(coordinator.getValue())) {
      callback.accept(Result.DONE);
      return;
    }
    if (table.isSuspended(group.getName())) {
      callback.accept(Result.ofFailure(ErrorCode.COORDINATOR_LOADING, "the group is loading"));
      return;
    }
    Runnable resumption = table.suspendRequests(group.getName(), MAX_SUSPENSION_NANOS);
    Consumer<Result<Empty>> completion =
        result -> {
          if (result.isSuccess()) {
            group.discardGroup();
          }
          resumption.run();
          callback.accept(result);
        };
    group
        .getTopics()
        .flushAvailableSessions(() ->
            group
                .getWriter()
                .awaitWrite(() -> requestLoad(group, coordinator.getValue(), completion)));
  }

  private void requestLoad(
      HostedGroup group, Member coordinator, Consumer<Result<Empty>> callback) {
    if (group.isDiscarded() || !group.isActive()) {
      callback.accept(Result.DONE);
      return;
    }
    // Members that cannot be loaded stay here until one of them reaches the new coordinator.
    boolean keepsMembers =
        context.locator().membership().getLocalMember().state() == BrokerState.ACTIVE;
    sendLoad(
        coordinator,
        LoadGroupRequest.newBuilder()
            .setGroup(group.getName())
            .setRequiresMembers(keepsMembers)
            .build(),
        callback);
  }

  private void loadGroup(LoadGroupRequest request, Consumer<Result<Empty>> callback) {
    if (request.getIsOrphaned()) {
      LoadGroupRequest forwarded = request.toBuilder().clearIsOrphaned().build();
      Result.<Member, Empty>forwardFailure(
              callback, coordinator -> sendLoad(coordinator, forwarded, callback))
          .accept(context.locator().findCoordinator(request.getGroup()));
    } else {
      table.reloadGroup(request, callback);
    }
  }

  private void sendLoad(
      Member coordinator, LoadGroupRequest request, Consumer<Result<Empty>> callback) {
    rpc.call(
        Endpoint.ofControlLoop(coordinator.info()),
        GroupMethods.LOAD_GROUP,
        request,
        TIMEOUT_NANOS,
        callback);
  }
}
