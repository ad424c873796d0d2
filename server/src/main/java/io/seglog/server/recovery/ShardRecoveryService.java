package io.seglog.server.recovery;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.metadata.hosting.GenerationInstaller;
import io.seglog.metadata.operation.Operations;
import io.seglog.metadata.state.Topic;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GetShardHealth;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RecoverShardRequest;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.ResumeCleanup;
import io.seglog.protocol.message.ShardHealth;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardReplicaSummary;
import io.seglog.protocol.message.SurveyShardRequest;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.server.Broker;
import io.seglog.server.ControlLoop;
import io.seglog.server.recovery.ShardSurvey.Respondent;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Answers an operator's requests to recover a shard. Each request advances the work by a step. */
public final class ShardRecoveryService {
  /** Outlasts an election. */
  private static final long QUORUM_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ControlLoop control;
  private final MembershipService membership;
  private final BackupReceiver backups;

  private ShardRecoveryService(ControlLoop control, BackupReceiver backups) {
    this.backups = backups;
    this.control = control;
    membership = control.membership();
  }

  public static void startServices(Broker broker) {
    ControlLoop control = broker.controlLoop();
    RpcNode rpc = control.rpc();
    var _ = new BackupExporter(broker);
    var backups = new BackupReceiver(broker);
    var service = new ShardRecoveryService(control, backups);
    var recoveries = new LocalRecoveries(broker, backups);
    GenerationInstaller installer = control.shardHost().getInstaller();
    control
        .environment()
        .metrics()
        .registerGauge(
            "shard_cleanup_suspended_replicas",
            "Local shard replicas in which a recovery has suspended retention and compaction.",
            service::countSuspendedReplicas);
    rpc.registerMethod(OperatorMethods.RECOVER_SHARD, service::recoverShard);
    rpc.registerMethod(OperatorMethods.RESUME_SHARD_CLEANUP, service::resumeCleanup);
    rpc.registerMethod(
        LocalRecoveries.RUN_SHARD_RECOVERY,
        call ->
            call.runIfAwaited(
                () -> call.sendResponse(recoveries.startRecovery(call.getRequest()))));
    rpc.registerMethod(
        ShardSurvey.SURVEY_SHARD,
        call -> {
          ShardReplicaSummary.Builder summary = installer.surveyShard(call.getRequest());
          call.sendResponse(
              summary
                  .setOutdated(summary.getOutdated() || broker.context().isRestored())
                  .setRecoveryStep(recoveries.getStep(call.getRequest().getShardId()))
                  .build());
        });
    rpc.registerMethod(
        GenerationFounder.INSTALL_GENERATION,
        call -> installer.installChunk(call.getRequest(), call::sendResult));
  }

  private long countSuspendedReplicas() {
    return membership.getShardMap().listShards().stream()
        .filter(shard -> shard.getGeneration() > 0)
        .flatMap(shard -> control.shardServer().findReplicaTopics(shard.getShardId()).stream())
        .filter(topics -> topics.listTopics().stream().anyMatch(Topic::isCleanupSuspended))
        .count();
  }

  private void resumeCleanup(RpcCall<ResumeCleanup, Empty> call) {
    Result<Empty> check = checkShardId(call.getRequest().getShardId());
    if (check.isFailure()) {
      call.sendResult(check);
      return;
    }
    control
        .router()
        .submitOperation(
            Operation.newBuilder().setResumeCleanup(call.getRequest()).build(),
            QUORUM_TIMEOUT_NANOS,
            result -> call.sendResult(result.flatMap(_ -> Result.DONE)));
  }

  private Result<Empty> checkShardId(int shardId) {
    int shardCount = membership.getShardMap().listShards().size();
    if (shardCount == 0 || !membership.isReady() || !membership.isAdmitted()) {
      return Result.ofFailure(Operations.SHARD_MAP_INCOMPLETE);
    }
    return membership.getShardMap().findShard(shardId) != null
        ? Result.DONE
        : Result.ofFailure(
            ErrorCode.INVALID_REQUEST,
            "shard_id=%d is not one of the cluster's %d shards".formatted(shardId, shardCount));
  }

  private void recoverShard(RpcCall<RecoverShardRequest, RecoverShardResponse> call) {
    int shardId = call.getRequest().getShardId();
    Result<Empty> check =
        call.getRequest().getAcceptsDataLoss()
            ? checkShardId(shardId).flatMap(_ -> checkBackup(call.getRequest()))
            : Result.ofFailure(
                ErrorCode.INVALID_REQUEST, "a recovery needs accepts_data_loss=true");
    if (check.isFailure()) {
      call.sendFailure(check.getFailure());
      return;
    }
    readHealth(
        GetShardHealth.newBuilder().setShardId(shardId),
        result -> {
          if (result.isSuccess()) {
            describeRunningShard(call, result.getValue());
          } else {
            ShardSurvey.surveyMembers(
                control.rpc(),
                membership,
                SurveyShardRequest.newBuilder().setShardId(shardId).build(),
                Result.forwardFailure(call::sendResult, survey -> advanceRecovery(call, survey)));
          }
        });
  }

  private void readHealth(GetShardHealth.Builder request, Consumer<Result<ShardHealth>> callback) {
    control
        .router()
        .submitOperation(
            Operation.newBuilder().setGetShardHealth(request).build(),
            QUORUM_TIMEOUT_NANOS,
            result -> callback.accept(result.map(OperationResult::getShardHealth)));
  }

  private Result<Empty> checkBackup(RecoverShardRequest request) {
    ShardInfo shard = membership.getShardMap().findShard(request.getShardId());
    return request.hasBackup() && shard != null
        ? backups.checkBackup(request.getBackup(), shard)
        : Result.DONE;
  }

  private void describeRunningShard(
      RpcCall<RecoverShardRequest, RecoverShardResponse> call, ShardHealth health) {
    int shardId = call.getRequest().getShardId();
    int generation = health.getGeneration().getNumber();
    List<Integer> missingIds = health.getGeneration().getReport().getMissingBrokerIdsList();
    if (generation <= call.getRequest().getKnownGeneration()) {
      call.sendFailure(
          ErrorCode.INVALID_REQUEST,
          "shard %d has a quorum%s, so it needs no recovery"
              .formatted(
                  shardId, generation == 0 ? "" : " in the recovered generation " + generation));
    } else if (missingIds.isEmpty()) {
      call.sendResponse(describeHealth(health));
    } else {
      // The gossip of the shard's leader may not even suspect a broker that the recovery missed.
      listAbsentStorageIds(
          missingIds,
          storageIds ->
              readHealth(
                  GetShardHealth.newBuilder()
                      .setShardId(shardId)
                      .addAllAbsentStorageIds(storageIds),
                  result -> call.sendResult(result.map(ShardRecoveryService::describeHealth))));
    }
  }

  /** Lists the data directories of those {@code brokerIds} that are dead or do not answer. */
  private void listAbsentStorageIds(List<Integer> brokerIds, Consumer<List<Long>> callback) {
    FanOut.<Member, Optional<Long>>collectValues(
        brokerIds.stream().flatMap(id -> Stream.ofNullable(membership.findMember(id))).toList(),
        (member, done) -> {
          Optional<Long> storageId = Optional.of(member.identity().getStorageId());
          if (member.isDead()) {
            done.accept(storageId);
          } else {
            control
                .rpc()
                .call(
                    Endpoint.ofControlLoop(member.info()),
                    ClientMethods.PING,
                    Empty.getDefaultInstance(),
                    PING_TIMEOUT_NANOS,
                    result -> done.accept(result.isSuccess() ? Optional.empty() : storageId));
          }
        },
        results -> callback.accept(results.stream().flatMap(Optional::stream).toList()));
  }

  private static RecoverShardResponse describeHealth(ShardHealth health) {
    return RecoverShardResponse.newBuilder()
        .setGeneration(health.getGeneration())
        .addAllStalledRanges(health.getStalledRangesList())
        .addAllLostSegmentRanges(health.getLostSegmentRangesList())
        .setUnreadableSegmentCount(health.getCounts().getUnreadableCount())
        .build();
  }

  private void advanceRecovery(
      RpcCall<RecoverShardRequest, RecoverShardResponse> call, ShardSurvey survey) {
    Optional<Respondent> coordinator =
        survey.findRespondent(summary -> !summary.getRecoveryStep().isEmpty());
    RecoverShardRequest request = call.getRequest();
    Result<Empty> check =
        survey.checkNoLeaderIsExpected().flatMap(_ -> survey.checkChildrenHaveLogs());
    if (coordinator.isPresent()) {
      call.sendResponse(describeWork(coordinator.get().summary().getRecoveryStep()));
    } else if (check.isFailure()) {
      call.sendFailure(check.getFailure());
    } else if (survey.findNewestSurvivor().isEmpty() && !request.hasBackup()) {
      call.sendFailure(
          ErrorCode.INVALID_REQUEST,
          "no running broker has a log of shard %d; start one of its voters, or pass the output of `seglog shard backup` with --backup"
              .formatted(survey.shardId()));
    } else if (survey.listVoterCandidates().size() > 1) {
      call.runIfAwaited(() ->
          control
              .rpc()
              .call(
                  Endpoint.ofControlLoop(survey.selectCoordinator().member().info()),
                  LocalRecoveries.RUN_SHARD_RECOVERY,
                  survey.prefersBackup(request)
                      ? request
                      : request.toBuilder().clearBackup().build(),
                  ShardSurvey.TIMEOUT_NANOS,
                  call::sendResult));
    } else if (survey.replacedMembers().isEmpty()) {
      call.sendFailure(
          ErrorCode.REPLICA_UNAVAILABLE,
          "shard %d needs two voters, and only brokers %s can be one; start or add a broker, which may have an empty data directory"
              .formatted(
                  survey.shardId(),
                  survey.listVoterCandidates().stream().map(Respondent::getBrokerId).toList()));
    } else {
      call.runIfAwaited(() -> admitReplacements(survey.replacedMembers(), call::sendResult));
    }
  }

  /** A broker with an empty directory joins only once its previous one is excluded. */
  private void admitReplacements(
      List<Member> replacedMembers, Consumer<Result<RecoverShardResponse>> callback) {
    FanOut.<Member, Empty>collectResults(
        replacedMembers,
        (member, done) -> membership.declareLost(member.identity(), done),
        result ->
            callback.accept(
                result.map(_ ->
                    describeWork(
                        "declared the previous disks of brokers %s lost, so that they can be voters"
                            .formatted(
                                replacedMembers.stream().map(Member::getBrokerId).toList())))));
  }

  private static RecoverShardResponse describeWork(String description) {
    return RecoverShardResponse.newBuilder().setRemainingWork(description).build();
  }
}
