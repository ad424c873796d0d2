package io.seglog.metadata.hosting.bootstrap;

import io.seglog.membership.ShardMap;
import io.seglog.metadata.hosting.store.RaftStore;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.raft.ClusterPlan;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.PlanAcceptorState;
import io.seglog.protocol.message.raft.PlanRequest;
import io.seglog.protocol.message.raft.PlanResponse;
import io.seglog.runtime.disk.AtomicFile;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.MirroredFile;
import io.seglog.runtime.rpc.Initialization;
import io.seglog.runtime.rpc.RpcCall;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Paxos acceptor of one broker. It answers only once its promise or its plan is durable. */
public final class PlanAcceptor {
  /** The method that {@link #handleRequest} serves. */
  public static final RpcMethod<PlanRequest, PlanResponse> METHOD =
      new RpcMethod<>(MessageType.CLUSTER_PLAN, PlanRequest.parser(), PlanResponse.parser());

  private static final int FILE_VERSION = 1;
  private static final Logger LOG = LoggerFactory.getLogger(PlanAcceptor.class);

  private final long storageId;
  private final Initialization initialization;
  private final MirroredFile file;
  private final RaftStore store;
  private final ShardMap shardMap;
  private final Consumer<ClusterPlan> planExecutor;
  private PlanAcceptorState state = PlanAcceptorState.getDefaultInstance();

  /**
   * Reads the stored state, which blocks.
   *
   * @param planExecutor submits the first state of the plan's local replicas to {@code store}
   */
  public PlanAcceptor(
      long storageId,
      Initialization initialization,
      Disk disk,
      RaftStore store,
      ShardMap shardMap,
      Consumer<ClusterPlan> planExecutor)
      throws IOException {
    this.storageId = storageId;
    this.initialization = initialization;
    this.store = store;
    this.shardMap = shardMap;
    this.planExecutor = planExecutor;
    file = createFile(disk);
    try {
      state =
          PlanAcceptorState.parseFrom(file.readAndRepairPayload(FILE_VERSION).orElse(new byte[0]));
    } catch (MalformedDataException e) {
      // A chosen plan is stored by every broker that took part, so any other one supplies it.
      LOG.warn("Ignoring the stored cluster plan: {}", e.getMessage());
    }
  }

  /** Returns a hash of the random storage ids in the stored plan, or 0 without one. Blocks. */
  public static long readPlanHash(Disk disk) throws IOException {
    try {
      return PlanAcceptorState.parseFrom(
              createFile(disk)
                  .readContents(FILE_VERSION)
                  .map(AtomicFile.Contents::payload)
                  .orElse(new byte[0]))
          .getAcceptedPlan()
          .getShardsList()
          .stream()
          .flatMap(shard -> shard.getVotersList().stream())
          .mapToLong(MemberId::getStorageId)
          .reduce(0, (hash, storageId) -> Hashes.mixBits(hash + storageId));
    } catch (MalformedDataException _) {
      return 0;
    }
  }

  private static MirroredFile createFile(Disk disk) {
    return new MirroredFile(disk, RaftStore.DIRECTORY + "/plan", FILE_VERSION);
  }

  public void handleRequest(RpcCall<PlanRequest, PlanResponse> call) {
    PlanRequest request = call.getRequest();
    if (request.getReceiverStorageId() != storageId) {
      call.sendFailure(
          ErrorCode.UNREACHABLE,
          "storageId=%016x was replaced by storageId=%016x"
              .formatted(request.getReceiverStorageId(), storageId));
      return;
    }
    if (!store.isHealthy()) {
      call.sendFailure(ErrorCode.STORAGE_FAILED, "the Raft journal has failed or is stalled");
      return;
    }
    long ballot = request.getBallot();
    PlanAcceptorState.Builder promised = state.toBuilder().setPromisedBallot(ballot);
    switch (request.getPhase()) {
      // The strict comparison makes a ballot unique to one attempt.
      case PREPARE -> updateState(call, ballot > state.getPromisedBallot(), promised);
      case ACCEPT ->
          updateState(
              call,
              ballot >= state.getPromisedBallot(),
              promised.setAcceptedBallot(ballot).setAcceptedPlan(request.getPlan()));
      case COMMIT -> commitPlan(call, request.getPlan());
      case UNRECOGNIZED ->
          call.sendFailure(
              ErrorCode.UNSUPPORTED, "phase=" + request.getPhaseValue() + " is unknown");
    }
  }

  private void commitPlan(RpcCall<PlanRequest, PlanResponse> call, ClusterPlan plan) {
    if (initialization.admitBroker(plan.getInitializationId())) {
      planExecutor.accept(plan);
      store.submitWrite(() -> {}, () -> call.sendResponse(PlanResponse.getDefaultInstance()));
    } else {
      call.sendFailure(
          ErrorCode.SHARD_UNAVAILABLE,
          "a broker with initializationId=%016x cannot adopt initializationId=%016x"
              .formatted(initialization.getId(), plan.getInitializationId()));
    }
  }

  private void updateState(
      RpcCall<PlanRequest, PlanResponse> call,
      boolean isAllowed,
      PlanAcceptorState.Builder update) {
    if (isAllowed) {
      state = update.build();
    }
    boolean isPrepare = call.getRequest().getPhase() == PlanRequest.Phase.PREPARE;
    PlanResponse response =
        PlanResponse.newBuilder()
            .setRejected(!isAllowed)
            .setState(isPrepare ? state : state.toBuilder().clearAcceptedPlan().build())
            .setKnowsAnyShard(
                IntStream.range(0, ClusterPlans.MAX_SHARD_COUNT)
                    .anyMatch(shardId -> shardMap.findShard(shardId) != null))
            .setKnowsAllShards(!shardMap.listShards().isEmpty())
            .build();
    if (isAllowed) {
      byte[] payload = state.toByteArray();
      store.submitWrite(() -> file.writePayload(payload), () -> call.sendResponse(response));
    } else {
      call.sendResponse(response);
    }
  }
}
