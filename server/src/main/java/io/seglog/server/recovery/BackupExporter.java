package io.seglog.server.recovery;

import com.google.protobuf.ByteString;
import io.seglog.metadata.hosting.CapturedState;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.ShardBackups;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ReadShardBackupRequest;
import io.seglog.protocol.message.ShardBackupChunk;
import io.seglog.protocol.message.ShardBackupHeader;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.server.Broker;
import io.seglog.server.ControlLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves the states of the shards that this broker leads. It holds one encoded state at a time. */
final class BackupExporter {
  /** Below the client's default timeout, so that a backup succeeds after an interrupted one. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int BUSY_RETRY_DELAY_MILLIS = 200;

  private record EncodedState(ShardBackupHeader header, ByteString bytes) {}

  private static final class Export {
    final long backupId;
    final List<RpcCall<ReadShardBackupRequest, ShardBackupChunk>> waitingCalls = new ArrayList<>();
    @Nullable EncodedState state;
    @Nullable Cancellable timer;

    Export(long backupId) {
      this.backupId = backupId;
    }
  }

  private final Broker broker;
  private final ControlLoop control;
  private final RecoveryWorker worker;
  private @Nullable Export export;

  BackupExporter(Broker broker) {
    this.broker = broker;
    control = broker.controlLoop();
    worker = new RecoveryWorker(broker, "shard-backup");
    control.rpc().registerMethod(OperatorMethods.READ_SHARD_BACKUP, this::handleRead);
    control
        .environment()
        .memory()
        .addSource(
            MemoryKind.SNAPSHOT_RESERVE,
            () -> export == null || export.state == null ? 0 : export.state.bytes().size());
  }

  private void handleRead(RpcCall<ReadShardBackupRequest, ShardBackupChunk> call) {
    ReadShardBackupRequest request = call.getRequest();
    ShardInfo shard = control.membership().getShardMap().findShardByHash(request.getNameHash());
    if (request.getNameHash() < 0) {
      call.sendFailure(
          ErrorCode.INVALID_REQUEST,
          "name_hash=%d must not be negative".formatted(request.getNameHash()));
    } else if (shard == null) {
      call.sendFailure(Operations.SHARD_MAP_INCOMPLETE);
    } else if (!request.hasBrokerId() && !shard.hasLeaderId()) {
      call.sendFailure(
          ErrorCode.SHARD_UNAVAILABLE, "shard %d has no leader".formatted(shard.getShardId()));
    } else {
      int brokerId = request.hasBrokerId() ? request.getBrokerId() : shard.getLeaderId();
      BackupCalls.runOrForward(
          control,
          brokerId,
          OperatorMethods.READ_SHARD_BACKUP,
          request.toBuilder().setBrokerId(brokerId).build(),
          call::sendResult,
          () -> readLocally(call, shard.getShardId()));
    }
  }

  private void readLocally(RpcCall<ReadShardBackupRequest, ShardBackupChunk> call, int shardId) {
    ReadShardBackupRequest request = call.getRequest();
    Export current = export;
    if (current != null && current.backupId == request.getBackupId()) {
      if (current.state == null) {
        current.waitingCalls.add(call);
      } else {
        sendChunk(current, current.state, call);
      }
    } else if (request.getOffset() != 0) {
      call.sendFailure(
          ErrorCode.STALE_EPOCH,
          "broker %d has discarded the state of shard %d; start again at offset 0"
              .formatted(getLocalId(), shardId));
    } else if (current != null) {
      call.sendFailure(
          Failures.createOverloaded(
              "broker %d serves another backup".formatted(getLocalId()), BUSY_RETRY_DELAY_MILLIS));
    } else {
      startExport(call, shardId);
    }
  }

  private void startExport(RpcCall<ReadShardBackupRequest, ShardBackupChunk> call, int shardId) {
    var started = new Export(call.getRequest().getBackupId());
    started.waitingCalls.add(call);
    export = started;
    control
        .shardHost()
        .captureState(
            shardId,
            result -> {
              Result<CapturedState> captured =
                  result.flatMap(state -> checkOwner(state, call.getRequest().getNameHash()));
              if (captured.isFailure()) {
                finishEncoding(started, Result.ofFailure(captured.getFailure()));
                return;
              }
              ShardBackupHeader.Builder header = createHeader(captured.getValue());
              worker.runTask(
                  () -> encodeState(header, captured.getValue()),
                  encoded -> finishEncoding(started, encoded));
            });
  }

  /** The shard map can be older than a split. */
  private static Result<CapturedState> checkOwner(CapturedState state, int nameHash) {
    ShardInfo shard = state.shard();
    return nameHash >= shard.getFirstHash() && nameHash <= shard.getLastHash()
        ? Result.ofValue(state)
        : Result.ofFailure(
            ErrorCode.SHARD_UNAVAILABLE,
            "shard %d no longer owns name_hash=%d".formatted(shard.getShardId(), nameHash));
  }

  private ShardBackupHeader.Builder createHeader(CapturedState state) {
    return ShardBackupHeader.newBuilder()
        .setClusterId(broker.context().clusterId())
        .setInitializationId(control.rpc().getInitialization().getId())
        .setShardId(state.shard().getShardId())
        .setFirstHash(state.shard().getFirstHash())
        .setLastHash(state.shard().getLastHash())
        .setPosition(state.position())
        .setTimeMillis(control.environment().clock().getEpochMillis());
  }

  private static EncodedState encodeState(ShardBackupHeader.Builder header, CapturedState state) {
    ByteString bytes = ByteString.copyFrom(state.encoder().get());
    header.setSizeBytes(bytes.size()).setChecksum(ShardBackups.computeChecksum(bytes));
    return new EncodedState(header.build(), bytes);
  }

  private void finishEncoding(Export current, Result<EncodedState> result) {
    if (result.isFailure()) {
      export = null;
      current.waitingCalls.forEach(call -> call.sendFailure(result.getFailure()));
    } else {
      current.state = result.getValue();
      current.waitingCalls.forEach(call -> sendChunk(current, result.getValue(), call));
    }
    current.waitingCalls.clear();
  }

  private void sendChunk(
      Export current, EncodedState state, RpcCall<ReadShardBackupRequest, ShardBackupChunk> call) {
    if (current.timer != null) {
      current.timer.cancel();
    }
    current.timer = broker.getEventLoop().schedule(IDLE_TIMEOUT_NANOS, () -> endExport(current));
    int offset = call.getRequest().getOffset();
    int sizeBytes = state.bytes().size();
    if (offset < 0 || offset >= sizeBytes) {
      call.sendFailure(
          ErrorCode.INVALID_REQUEST, "offset=%d must be in [0, %d)".formatted(offset, sizeBytes));
      return;
    }
    int endOffset = offset + Math.min(sizeBytes - offset, ShardBackups.CHUNK_SIZE_BYTES);
    call.sendResponse(
        ShardBackupChunk.newBuilder()
            .setBrokerId(getLocalId())
            .setHeader(state.header())
            .setOffset(offset)
            .setData(state.bytes().substring(offset, endOffset))
            .build());
    if (endOffset == sizeBytes) {
      current.timer.cancel();
      endExport(current);
    }
  }

  private void endExport(Export ended) {
    if (ended.equals(export)) {
      export = null;
    }
  }

  private int getLocalId() {
    return broker.context().identity().getBrokerId();
  }
}
