package io.seglog.groups.coordinator;

import io.seglog.membership.Member;
import io.seglog.protocol.Failures;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupRelease;
import io.seglog.protocol.message.GroupReleaseRequest;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds the broker that still holds a group of this coordinator, and takes the group from it. */
final class HolderSearch {
  static final RpcMethod<GroupReleaseRequest, GroupRelease> RELEASE_GROUP =
      new RpcMethod<>(
          MessageType.RELEASE_GROUP, GroupReleaseRequest.parser(), GroupRelease.parser());

  /** Exceeds the time in which a silent broker is dead, unless the brokers are overloaded. */
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Limits the wait for a broker that stays alive, but is cut off from this one. */
  static final long MAX_REPEAT_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Within this time, every holder has offered its groups to a broker that has become active. */
  private static final long ESTABLISHED_AFTER_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A holder behind more new brokers than this is found by its offer alone. */
  private static final int MAX_CANDIDATE_COUNT = 16;

  private static final int MAX_RETRY_COUNT = 40;

  private final CoordinatorContext context;
  private final CoordinatorLocator locator;
  private final RpcNode rpc;
  private long lastLocalChangeNanos;
  private long lastSearchId;

  HolderSearch(CoordinatorContext context, RpcNode rpc) {
    this.context = context;
    this.rpc = rpc;
    locator = context.locator();
    lastLocalChangeNanos = context.getNanoTime();
    locator
        .membership()
        .addListener(
            context.getEventLoop(),
            member -> {
              if (locator.isLocal(member) || !locator.isJoined().getAsBoolean()) {
                lastLocalChangeNanos = context.getNanoTime();
              }
            });
  }

  /** Returns whether no broker with a lower score can still hold a group. */
  boolean isEstablished() {
    return locator.membership().getLocalMember().state() == BrokerState.ACTIVE
        && locator.isJoined().getAsBoolean()
        && context.getNanoTime() - lastLocalChangeNanos > ESTABLISHED_AFTER_NANOS;
  }

  /**
   * Returns the brokers that may hold {@code group}, or with {@code needsTombstone} may have held
   * it while this broker was down. In a stable cluster, there are none.
   */
  List<BrokerInfo> listCandidates(String group, boolean needsTombstone) {
    boolean skipsLowerScores = isEstablished() && !needsTombstone;
    return locator.rankMembers(group).stream()
        .takeWhile(member -> !(skipsLowerScores && locator.isLocal(member)))
        .filter(member -> !locator.isLocal(member))
        .limit(MAX_CANDIDATE_COUNT)
        .map(Member::info)
        .toList();
  }

  /**
   * Asks {@code candidates} in order, and skips those that are down or unreachable. Fails if one of
   * them keeps claiming the group. The result has the holder's snapshot, or else the first copy, if
   * any.
   */
  void takeGroup(
      String group, List<BrokerInfo> candidates, Consumer<Result<GroupRelease>> callback) {
    Member local = locator.membership().getLocalMember();
    GroupReleaseRequest request =
        GroupReleaseRequest.newBuilder()
            .setGroup(group)
            .setCoordinator(local.info())
            .setCoordinatorIncarnation(local.identity().getIncarnation())
            .setSearchId(++lastSearchId)
            .build();
    askCandidates(request, candidates, MAX_RETRY_COUNT, callback);
  }

  private void askCandidates(
      GroupReleaseRequest request,
      List<BrokerInfo> candidates,
      int retryCount,
      Consumer<Result<GroupRelease>> callback) {
    Result<Empty> ownership = locator.checkLocalCoordinator(request.getGroup());
    if (ownership.isFailure() || candidates.isEmpty()) {
      callback.accept(ownership.map(_ -> GroupRelease.getDefaultInstance()));
      return;
    }
    List<BrokerInfo> others = candidates.subList(1, candidates.size());
    requestRelease(
        candidates.getFirst(),
        request,
        context.getNanoTime() + MAX_REPEAT_NANOS,
        /* isRepetition= */ false,
        result -> {
          GroupRelease release =
              result.isSuccess() ? result.getValue() : GroupRelease.getDefaultInstance();
          context.restartMarkCache().mergeReplica(release.getRestartMarks());
          context.copyTombstones().mergeTombstone(release.getCopyTombstone());
          Consumer<Result<GroupRelease>> addCopy =
              later ->
                  callback.accept(
                      later.map(value ->
                          release.hasCopy() && !value.hasSnapshot()
                              ? release.toBuilder()
                                  .setCopy(
                                      context
                                          .copyTombstones()
                                          .mergeCopies(
                                              request.getGroup(),
                                              release.getCopy(),
                                              value.getCopy()))
                                  .build()
                              : value));
          if (release.hasNextHolder()
              && release.getNextHolder().getBrokerId() != request.getCoordinator().getBrokerId()
              && retryCount > 0) {
            askCandidates(
                request,
                Stream.concat(Stream.of(release.getNextHolder()), others.stream()).toList(),
                retryCount - 1,
                addCopy);
          } else if (release.hasSnapshot() || release.getIsEstablished()) {
            callback.accept(Result.ofValue(release));
          } else if (!result.hasErrorCode(ErrorCode.NOT_COORDINATOR)) {
            askCandidates(request, others, retryCount, addCopy);
          } else if (retryCount == 0) {
            callback.accept(Result.ofFailure(result.getFailure()));
          } else {
            context
                .getEventLoop()
                .schedule(
                    RETRY_DELAY_NANOS,
                    () -> askCandidates(request, candidates, retryCount - 1, callback));
          }
        });
  }

  /**
   * Repeats a request that may have arrived, because {@code candidate} then gives up the group, and
   * only its response has the members. That also holds if the group has another coordinator by now.
   */
  private void requestRelease(
      BrokerInfo candidate,
      GroupReleaseRequest request,
      long deadlineNanos,
      boolean isRepetition,
      Consumer<Result<GroupRelease>> callback) {
    rpc.call(
        Endpoint.ofControlLoop(candidate),
        RELEASE_GROUP,
        request,
        TIMEOUT_NANOS,
        result -> {
          boolean mayHaveArrived =
              result.isFailure()
                  && (Failures.isOutcomeUnknown(result.getFailure())
                      || (isRepetition && result.hasErrorCode(ErrorCode.UNREACHABLE)));
          if (mayHaveArrived && isAlive(candidate) && deadlineNanos - context.getNanoTime() > 0) {
            context
                .getEventLoop()
                .schedule(
                    RETRY_DELAY_NANOS,
                    () ->
                        requestRelease(
                            candidate, request, deadlineNanos, /* isRepetition= */ true, callback));
          } else {
            callback.accept(result);
          }
        });
  }

  private boolean isAlive(BrokerInfo broker) {
    Member member = locator.membership().findMember(broker.getBrokerId());
    return member != null && !member.isDead();
  }
}
