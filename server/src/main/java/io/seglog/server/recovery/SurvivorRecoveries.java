package io.seglog.server.recovery;

import io.seglog.metadata.hosting.CapturedLog;
import io.seglog.metadata.hosting.ShardView;
import io.seglog.metadata.recovery.RecoverySource;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.RecoverShardRequest;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardReplicaSummary;
import io.seglog.protocol.message.SurveyShardRequest;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.raft.LogPositions;
import io.seglog.server.Broker;
import io.seglog.server.ControlLoop;
import io.seglog.server.recovery.ShardSurvey.Respondent;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the recoveries whose source is a log on this broker, one at a time. */
final class SurvivorRecoveries {
  static final RpcMethod<RecoverShardRequest, RecoverShardResponse> RUN_SHARD_RECOVERY =
      new RpcMethod<>(
          MessageType.RUN_SHARD_RECOVERY,
          RecoverShardRequest.parser(),
          RecoverShardResponse.parser());

  private static final Logger LOG = LoggerFactory.getLogger(SurvivorRecoveries.class);

  private record Running(int shardId, ShardRecovery recovery) {}

  private final Broker broker;
  private final ControlLoop control;
  private final Executor worker;
  private final LongAdder completionCount;
  private final Map<Integer, String> unreportedFailuresByShard = new HashMap<>();

  /** Each recovery holds a second copy of its shard's state. */
  private @Nullable Running running;

  SurvivorRecoveries(Broker broker) {
    this.broker = broker;
    control = broker.controlLoop();
    worker = broker.context().host().createWorker("shard-recovery");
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
            .registerCounter(
                "shard_recoveries", "Shards that this broker has recovered from its log.");
  }

  /** Returns the running step of the shard's recovery, or an empty string. */
  String getStep(int shardId) {
    return running != null && running.shardId() == shardId
        ? running.recovery().getStep().description
        : "";
  }

  /** Starts an attempt unless one runs, and does not wait for it. */
  RecoverShardResponse startRecovery(int shardId) {
    var response = RecoverShardResponse.newBuilder();
    Running current = running;
    if (current == null) {
      var recovery = new ShardRecovery(broker, worker, result -> endAttempt(shardId, result));
      current = new Running(shardId, recovery);
      running = current;
      Optional.ofNullable(unreportedFailuresByShard.remove(shardId))
          .ifPresent(response::setPreviousFailure);
      ShardSurvey.surveyMembers(
          control.rpc(),
          control.membership(),
          SurveyShardRequest.newBuilder().setShardId(shardId).build(),
          result -> {
            Result<Empty> start = result.flatMap(survey -> startFromLocalLog(recovery, survey));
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

  private Result<Empty> startFromLocalLog(ShardRecovery recovery, ShardSurvey survey) {
    int shardId = survey.shardId();
    int localId = control.membership().getLocalMember().getBrokerId();
    ShardInfo shard = control.membership().getShardMap().findShard(shardId);
    Optional<Respondent> local =
        survey.findNewestSurvivor().filter(newest -> newest.getBrokerId() == localId);
    Optional<CapturedLog> log = control.shardHost().captureLog(shardId);
    if (shard == null
        || local.isEmpty()
        || log.isEmpty()
        || survey.listVoterCandidates().size() < 2) {
      return Result.ofFailure(ErrorCode.SHARD_UNAVAILABLE, "a broker has started or stopped");
    }
    Result<Empty> check = survey.checkNoLeaderIsExpected();
    if (check.isSuccess()) {
      LogPosition position = local.get().summary().getLastPosition();
      boolean missesKnownCommit =
          LogPositions.ORDER.compare(position, ShardView.getCommitPosition(shard)) < 0;
      recovery.recoverShard(
          shard,
          survey,
          new RecoverySource(
              "the log on broker %d, up to index %d".formatted(localId, position.getIndex()),
              missesKnownCommit || survey.findRespondent(ShardReplicaSummary::getCurrent).isEmpty(),
              () -> RecoverySource.replayLog(shardId, log.get())));
    }
    return check;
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
