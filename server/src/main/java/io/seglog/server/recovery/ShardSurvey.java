package io.seglog.server.recovery;

import static java.util.Objects.requireNonNull;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.RecoverShardRequest;
import io.seglog.protocol.message.ShardBackupHeader;
import io.seglog.protocol.message.ShardReplicaSummary;
import io.seglog.protocol.message.SurveyShardRequest;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.raft.LogPositions;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the members say about one shard.
 *
 * @param absentMembers those that did not answer from their known data directory
 * @param replacedMembers the absent ones whose broker answered from another directory
 */
record ShardSurvey(
    int shardId,
    List<Respondent> respondents,
    List<Member> absentMembers,
    List<Member> replacedMembers) {
  static final RpcMethod<SurveyShardRequest, ShardReplicaSummary> SURVEY_SHARD =
      new RpcMethod<>(
          MessageType.SURVEY_SHARD, SurveyShardRequest.parser(), ShardReplicaSummary.parser());

  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  static final int MAX_CONCURRENT_CALL_COUNT = 64;

  record Respondent(Member member, ShardReplicaSummary summary) {
    int getBrokerId() {
      return member.getBrokerId();
    }

    /** The first entry only names the founding voters. */
    boolean hasLog() {
      return summary.getLastPosition().getIndex() > 1;
    }
  }

  private record Reply(Member member, Result<ShardReplicaSummary> result) {
    boolean isFromMember() {
      return result.isSuccess()
          && result.getValue().getBroker().getStorageId() == member.identity().getStorageId();
    }

    boolean isSilent() {
      return result.isFailure() && !result.hasErrorCode(ErrorCode.CONNECTION_REFUSED);
    }
  }

  /**
   * Asks every member. Fails unless the replies justify a recovery from this side of the network.
   */
  static void surveyMembers(
      RpcNode rpc,
      Membership membership,
      SurveyShardRequest request,
      Consumer<Result<ShardSurvey>> callback) {
    var limiter =
        new ConcurrencyLimiter(rpc.getEnvironment().eventLoop(), MAX_CONCURRENT_CALL_COUNT);
    Map<Boolean, List<Member>> membersByLoss =
        membership.listMembers().stream()
            .collect(Collectors.partitioningBy(member -> membership.isLost(member.identity())));
    FanOut.<Member, Reply>collectValues(
        requireNonNull(membersByLoss.get(false)),
        (member, done) ->
            limiter.<Result<ShardReplicaSummary>>submitTask(
                taskDone ->
                    rpc.call(
                        Endpoint.ofControlLoop(member.info()),
                        SURVEY_SHARD,
                        request,
                        TIMEOUT_NANOS,
                        taskDone),
                result -> done.accept(new Reply(member, result))),
        replies ->
            callback.accept(
                checkConnectivity(replies)
                    .map(_ ->
                        createSurvey(
                            request.getShardId(),
                            replies,
                            requireNonNull(membersByLoss.get(true))))));
  }

  /**
   * Returns the member with the newest log, or else with the newest log of the parent from before
   * the split. All surveys that see the same logs select the same.
   */
  Optional<Respondent> findNewestSurvivor() {
    return respondents.stream()
        .filter(Respondent::hasLog)
        .max(
            Comparator.comparing(
                    (Respondent respondent) -> respondent.summary().getLastPosition(),
                    LogPositions.ORDER)
                .thenComparing(respondent -> respondent.summary().getCurrent())
                .thenComparing(Respondent::getBrokerId, Comparator.reverseOrder()))
        .or(() ->
            respondents.stream()
                .filter(respondent -> respondent.summary().hasParentPosition())
                .max(
                    Comparator.comparing(
                        respondent -> respondent.summary().getParentPosition(),
                        LogPositions.ORDER)));
  }

  /** Fails if the log that a recovery would replace is the only source of a child. */
  Result<Empty> checkChildrenHaveLogs() {
    return findNewestSurvivor().stream()
        .flatMap(newest -> newest.summary().getContainedChildIdsList().stream())
        .filter(childId ->
            findRespondent(summary -> summary.getHostedChildIdsList().contains(childId)).isEmpty())
        .findFirst()
        .map(childId ->
            Result.<Empty>ofFailure(
                ErrorCode.INVALID_REQUEST,
                "shard %d has split from shard %d, whose log is the only one with its topics; recover shard %d first"
                    .formatted(childId, shardId, childId)))
        .orElse(Result.DONE);
  }

  /** Returns whether {@code request} has a backup that is newer than every surviving log. */
  boolean prefersBackup(RecoverShardRequest request) {
    return request.hasBackup()
        && findNewestSurvivor().map(newest -> isNewer(request.getBackup(), newest)).orElse(true);
  }

  /** The log of a shard starts after those of its ancestors have split it off. */
  private boolean isNewer(ShardBackupHeader backup, Respondent survivor) {
    ShardReplicaSummary summary = survivor.summary();
    int logShardId = survivor.hasLog() ? shardId : summary.getShard().getParentShardId();
    LogPosition position =
        survivor.hasLog() ? summary.getLastPosition() : summary.getParentPosition();
    return backup.getShardId() == logShardId
        ? LogPositions.ORDER.compare(backup.getPosition(), position) > 0
        : backup.getShardId() == shardId;
  }

  /**
   * Returns the member that runs the recovery: the newest survivor, or else one that depends on the
   * shard, so that the recoveries of several shards run on several brokers. Needs a candidate.
   */
  Respondent selectCoordinator() {
    return findNewestSurvivor()
        .orElseGet(() -> {
          List<Respondent> all = listVoterCandidates();
          List<Respondent> active =
              all.stream().filter(candidate -> candidate.member().acceptsSegments()).toList();
          List<Respondent> candidates = active.isEmpty() ? all : active;
          return candidates.get(shardId % candidates.size());
        });
  }

  /**
   * Returns the directories of the absent members, and then those of the voters. The member table
   * no longer has a voter's directory once its broker has rejoined with an empty one.
   */
  Stream<BrokerIdentity> streamPossiblyMissingStorages() {
    return Stream.concat(
        absentMembers.stream().map(Member::identity),
        findNewestSurvivor().stream().flatMap(newest -> newest.summary().getVotersList().stream()));
  }

  List<BrokerIdentity> listOutdatedStorages() {
    return respondents.stream()
        .map(Respondent::summary)
        .filter(ShardReplicaSummary::getOutdated)
        .map(summary -> summary.getBroker().toBuilder().clearIncarnation().build())
        .toList();
  }

  Optional<Respondent> findRespondent(Predicate<ShardReplicaSummary> filter) {
    return respondents.stream().filter(respondent -> filter.test(respondent.summary())).findFirst();
  }

  long findMax(ToLongFunction<ShardReplicaSummary> value) {
    return respondents.stream().map(Respondent::summary).mapToLong(value).max().orElse(0);
  }

  /** Returns the members that can store a Raft log. */
  List<Respondent> listVoterCandidates() {
    return respondents.stream()
        .filter(respondent -> !respondent.summary().getStorageFailed())
        .toList();
  }

  /** Fails if the shard's own voters may end the outage. */
  Result<Empty> checkNoLeaderIsExpected() {
    return findRespondent(ShardReplicaSummary::getExpectsLeader)
        .map(respondent ->
            Result.<Empty>ofFailure(
                ErrorCode.SHARD_UNAVAILABLE,
                "shard %d does not answer, but its replica on broker %d has a leader or reaches a quorum"
                    .formatted(shardId, respondent.getBrokerId())))
        .orElse(Result.DONE);
  }

  /**
   * At most one side of a partition hears more members than it misses. A refusal counts for
   * neither.
   */
  private static Result<Empty> checkConnectivity(List<Reply> replies) {
    List<Member> silentMembers =
        replies.stream().filter(Reply::isSilent).map(Reply::member).toList();
    long answerCount = replies.stream().filter(reply -> reply.result().isSuccess()).count();
    if (answerCount <= silentMembers.size()) {
      return Result.ofFailure(
          ErrorCode.UNREACHABLE,
          "%d brokers answer and %d are silent, so this may be the minority side of a partition, and the shard may run on the other; start, reconnect or add brokers"
              .formatted(answerCount, silentMembers.size()));
    }
    return silentMembers.stream()
        .filter(member -> member.liveness() == Liveness.ALIVE)
        .findFirst()
        .map(member ->
            Result.<Empty>ofFailure(
                ErrorCode.UNREACHABLE,
                "broker %d does not answer, although gossip reports it as running"
                    .formatted(member.getBrokerId())))
        .orElse(Result.DONE);
  }

  private static ShardSurvey createSurvey(
      int shardId, List<Reply> replies, List<Member> lostMembers) {
    List<Reply> absentReplies = replies.stream().filter(reply -> !reply.isFromMember()).toList();
    return new ShardSurvey(
        shardId,
        replies.stream()
            .filter(Reply::isFromMember)
            .map(reply -> new Respondent(reply.member(), reply.result().getValue()))
            .toList(),
        Stream.concat(absentReplies.stream().map(Reply::member), lostMembers.stream()).toList(),
        absentReplies.stream()
            .filter(reply -> reply.result().isSuccess())
            .map(Reply::member)
            .toList());
  }
}
