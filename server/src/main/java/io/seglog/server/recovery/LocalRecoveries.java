package io.seglog.server.recovery;

import com.google.protobuf.ByteString;
import io.seglog.membership.ShardIntervals;
import io.seglog.membership.ShardMap;
import io.seglog.metadata.hosting.CapturedLog;
import io.seglog.metadata.hosting.FoundingTerms;
import io.seglog.metadata.hosting.ShardView;
import io.seglog.metadata.recovery.RecoverySource;
import io.seglog.metadata.state.ShardSnapshots;
import io.seglog.protocol.Failures;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.ShardBackups;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RecoverShardRequest;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.ShardBackupHeader;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardReplicaSummary;
import io.seglog.protocol.message.SurveyShardRequest;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.raft.LogPositions;
import io.seglog.server.Broker;
import io.seglog.server.ControlLoop;
import io.seglog.server.recovery.ShardSurvey.Respondent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the recoveries whose source is a log on this broker or an uploaded backup, one at a time.
 */
final class LocalRecoveries {
  static final RpcMethod<RecoverShardRequest, RecoverShardResponse> RUN_SHARD_RECOVERY =
      new RpcMethod<>(
          MessageType.RUN_SHARD_RECOVERY,
          RecoverShardRequest.parser(),
          RecoverShardResponse.parser());

  private static final Logger LOG = LoggerFactory.getLogger(LocalRecoveries.class);

  private static final Failure MEMBERS_CHANGED =
      Failures.create(ErrorCode.SHARD_UNAVAILABLE, "a broker has started or stopped");

  private record Running(int shardId, ShardRecovery recovery) {}

  private final Broker broker;
  private final ControlLoop control;
  private final RecoveryWorker worker;
  private final BackupReceiver backups;
  private final LongAdder completionCount;
  private final Map<Integer, String> unreportedFailuresByShard = new HashMap<>();

  /** Each recovery holds a second copy of its shard's state. */
  private @Nullable Running running;

  LocalRecoveries(Broker broker, BackupReceiver backups) {
    this.backups = backups;
    this.broker = broker;
    control = broker.controlLoop();
    worker = new RecoveryWorker(broker, "shard-recovery");
    control
        .environment()
        .metrics()
        .registerGauge(
            "shard_recovery_step",
            "The step, from 1 to 6, of the shard recovery that this broker runs, or 0.",
            () -> running == null ? 0 : running.recovery().getStep().number);
    completionCount =
        control
            .environment()
            .metrics()
            .registerCounter("shard_recoveries", "Shards that this broker has recovered.");
  }

  /** Returns the running step of the shard's recovery, or an empty string. */
  String getStep(int shardId) {
    return running != null && running.shardId() == shardId
        ? running.recovery().getStep().description
        : "";
  }

  /**
   * Starts an attempt unless one runs, and does not wait for it. If {@code request} has a backup,
   * that is the source.
   */
  RecoverShardResponse startRecovery(RecoverShardRequest request) {
    int shardId = request.getShardId();
    var response = RecoverShardResponse.newBuilder();
    Running current = running;
    if (current == null) {
      Optional.ofNullable(unreportedFailuresByShard.remove(shardId))
          .ifPresent(response::setPreviousFailure);
      ByteString backupState = request.hasBackup() ? backups.takeState(request.getBackup()) : null;
      if (request.hasBackup() && backupState == null) {
        return backups.holdsOtherBackup(request.getBackup())
            ? response.setRemainingWork("waiting for the upload of another backup").build()
            : response
                .setRemainingWork("uploading the backup")
                .setUploadBrokerId(getLocalId())
                .build();
      }
      var recovery = new ShardRecovery(broker, worker, result -> endAttempt(shardId, result));
      current = new Running(shardId, recovery);
      running = current;
      ShardSurvey.surveyMembers(
          control.rpc(),
          control.membership(),
          SurveyShardRequest.newBuilder().setShardId(shardId).build(),
          result -> {
            Result<Empty> start =
                result.flatMap(survey -> startAttempt(recovery, survey, request, backupState));
            if (start.isFailure()) {
              endAttempt(shardId, start);
            }
          });
    }
    return response
        .setRemainingWork(
            current.shardId() == shardId
                ? current.recovery().getStep().description
                : "waiting for the recovery of shard " + current.shardId())
        .build();
  }

  private Result<Empty> startAttempt(
      ShardRecovery recovery,
      ShardSurvey survey,
      RecoverShardRequest request,
      @Nullable ByteString backupState) {
    ShardInfo shard = findCurrentShard(survey);
    if (shard == null
        || survey.listVoterCandidates().size() < 2
        || survey.selectCoordinator().getBrokerId() != getLocalId()) {
      return Result.ofFailure(MEMBERS_CHANGED);
    }
    return survey
        .checkNoLeaderIsExpected()
        .flatMap(_ -> survey.checkChildrenHaveLogs())
        .flatMap(_ ->
            backupState != null && survey.prefersBackup(request)
                ? startFromBackup(recovery, shard, survey, request.getBackup(), backupState)
                : startFromLocalLog(recovery, shard, survey));
  }

  /**
   * Includes every split that a respondent knows of, also through the child alone. The new
   * generation would take the interval of any other child back.
   */
  private @Nullable ShardInfo findCurrentShard(ShardSurvey survey) {
    ShardMap shardMap = control.membership().getShardMap();
    survey.respondents().stream()
        .map(Respondent::summary)
        .filter(ShardReplicaSummary::hasShard)
        .forEach(summary -> shardMap.mergeShard(summary.getShard()));
    ShardInfo shard = shardMap.findShard(survey.shardId());
    int initialCount = shardMap.countInitialShards();
    while (shard != null && initialCount > 0) {
      ShardInfo child = shardMap.findShard(ShardIntervals.computeChildId(shard, initialCount));
      if (child == null || child.getSplitTerm() < FoundingTerms.getFoundingTerm(shard.getTerm())) {
        return shard;
      }
      shard = ShardIntervals.splitShard(shard, initialCount, child.getSplitTerm());
    }
    return null;
  }

  private Result<Empty> startFromBackup(
      ShardRecovery recovery,
      ShardInfo shard,
      ShardSurvey survey,
      ShardBackupHeader backup,
      ByteString state) {
    Result<Empty> check = backups.checkBackup(backup, shard);
    if (check.isSuccess()) {
      recovery.recoverShard(
          shard,
          survey,
          new RecoverySource(
              ShardBackups.describeBackup(backup),
              /* mayLag= */ true,
              () -> ShardSnapshots.decodeState(shard.getShardId(), List.of(state)),
              /* unprovenCommands= */ List.of()),
          backup.getPosition().getTerm());
    }
    return check;
  }

  private Result<Empty> startFromLocalLog(
      ShardRecovery recovery, ShardInfo shard, ShardSurvey survey) {
    int shardId = shard.getShardId();
    Optional<Respondent> local = survey.findNewestSurvivor();
    boolean hasOwnLog = local.filter(Respondent::hasLog).isPresent();
    Optional<CapturedLog> log =
        control.shardHost().captureLog(hasOwnLog ? shardId : shard.getParentShardId());
    if (local.isEmpty() || log.isEmpty()) {
      return Result.ofFailure(MEMBERS_CHANGED);
    }
    ShardReplicaSummary summary = local.get().summary();
    LogPosition position = hasOwnLog ? summary.getLastPosition() : summary.getParentPosition();
    boolean missesKnownCommit =
        !hasOwnLog || LogPositions.ORDER.compare(position, ShardView.getCommitPosition(shard)) < 0;
    recovery.recoverShard(
        shard,
        survey,
        RecoverySource.fromLog(
            "the log %son broker %d, up to index %d"
                .formatted(hasOwnLog ? "" : "of the parent ", getLocalId(), position.getIndex()),
            missesKnownCommit || survey.findRespondent(ShardReplicaSummary::getCurrent).isEmpty(),
            shardId,
            log.get()),
        position.getTerm());
    return Result.DONE;
  }

  private int getLocalId() {
    return control.membership().getLocalMember().getBrokerId();
  }

  private void endAttempt(int shardId, Result<Empty> result) {
    running = null;
    if (result.isSuccess()) {
      LOG.warn("Shard {} is recovered", shardId);
      completionCount.increment();
    } else {
      LOG.warn("An attempt to recover shard {} failed: {}", shardId, result);
      unreportedFailuresByShard.put(shardId, result.getFailure().getMessage());
    }
  }
}
