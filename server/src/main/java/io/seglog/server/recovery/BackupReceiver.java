package io.seglog.server.recovery;

import com.google.protobuf.ByteString;
import io.seglog.protocol.Failures;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.ShardBackups;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ShardBackupChunk;
import io.seglog.protocol.message.ShardBackupHeader;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.UploadShardBackupResponse;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.server.Broker;
import io.seglog.server.ControlLoop;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Holds one uploaded backup, from its first chunk until a recovery takes it. */
final class BackupReceiver {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int BUSY_RETRY_DELAY_MILLIS = 200;

  private final Broker broker;
  private final ControlLoop control;
  private final CRC32C checksum = new CRC32C();
  private @Nullable ShardBackupHeader header;
  private ByteString bytes = ByteString.EMPTY;
  private @Nullable Cancellable timer;

  BackupReceiver(Broker broker) {
    this.broker = broker;
    control = broker.controlLoop();
    control
        .rpc()
        .registerMethod(
            OperatorMethods.UPLOAD_SHARD_BACKUP,
            call ->
                BackupCalls.runOrForward(
                    control,
                    call.getRequest().getBrokerId(),
                    OperatorMethods.UPLOAD_SHARD_BACKUP,
                    call.getRequest(),
                    call::sendResult,
                    () -> call.sendResult(addChunk(call.getRequest()))));
    control.environment().memory().addSource(MemoryKind.SNAPSHOT_RESERVE, () -> bytes.size());
  }

  /** Fails unless {@code backup} is of this cluster, and has all topics of {@code shard}. */
  Result<Empty> checkBackup(ShardBackupHeader backup, ShardInfo shard) {
    String clusterId = broker.context().clusterId();
    long initializationId = control.rpc().getInitialization().getId();
    if (!backup.getClusterId().equals(clusterId)
        || backup.getInitializationId() != initializationId) {
      return Result.ofFailure(
          ErrorCode.INVALID_REQUEST,
          "the backup is of another cluster: it has cluster.id=%s and initializationId=%016x, and this cluster has %s and %016x"
              .formatted(
                  Failures.quoteText(backup.getClusterId()),
                  backup.getInitializationId(),
                  Failures.quoteText(clusterId),
                  initializationId));
    }
    return ShardBackups.coversShard(backup, shard)
        ? Result.DONE
        : Result.ofFailure(
            ErrorCode.INVALID_REQUEST,
            "the backup is of shard %d with the hashes [%d, %d], and shard %d owns [%d, %d]"
                .formatted(
                    backup.getShardId(),
                    backup.getFirstHash(),
                    backup.getLastHash(),
                    shard.getShardId(),
                    shard.getFirstHash(),
                    shard.getLastHash()));
  }

  /** Returns whether a backup other than {@code backup} occupies this receiver. */
  boolean holdsOtherBackup(ShardBackupHeader backup) {
    return header != null && !header.equals(backup);
  }

  /** Returns and releases the state of {@code backup}, if all of it has arrived. */
  @Nullable ByteString takeState(ShardBackupHeader backup) {
    if (!Objects.equals(header, backup) || bytes.size() < backup.getSizeBytes()) {
      return null;
    }
    ByteString state = bytes;
    discardUpload();
    return state;
  }

  private Result<UploadShardBackupResponse> addChunk(ShardBackupChunk chunk) {
    ShardBackupHeader backup = chunk.getHeader();
    long limitBytes = control.environment().memory().getLimitBytes(MemoryKind.STATE);
    if (backup.getSizeBytes() <= 0
        || backup.getSizeBytes() > limitBytes
        || (long) chunk.getOffset() + chunk.getData().size() > backup.getSizeBytes()) {
      return Result.ofFailure(
          ErrorCode.INVALID_REQUEST,
          "size_bytes=%d must be positive, include the chunk, and not exceed state.bytes=%d of broker %d"
              .formatted(backup.getSizeBytes(), limitBytes, chunk.getBrokerId()));
    }
    if (holdsOtherBackup(backup)) {
      return Result.ofFailure(
          Failures.createOverloaded(
              "broker %d receives another backup".formatted(chunk.getBrokerId()),
              BUSY_RETRY_DELAY_MILLIS));
    }
    if (chunk.getOffset() == bytes.size()) {
      header = backup;
      bytes = bytes.concat(chunk.getData());
      checksum.update(chunk.getData().asReadOnlyByteBuffer());
      cancelTimer();
      timer = broker.getEventLoop().schedule(IDLE_TIMEOUT_NANOS, this::discardUpload);
    }
    int actualChecksum = (int) checksum.getValue();
    if (bytes.size() == backup.getSizeBytes() && actualChecksum != backup.getChecksum()) {
      discardUpload();
      return Result.ofFailure(
          ErrorCode.INVALID_REQUEST,
          "the backup is damaged: its state has checksum=%08x, and its header has %08x"
              .formatted(actualChecksum, backup.getChecksum()));
    }
    return Result.ofValue(
        UploadShardBackupResponse.newBuilder().setNextOffset(bytes.size()).build());
  }

  private void discardUpload() {
    cancelTimer();
    header = null;
    bytes = ByteString.EMPTY;
    checksum.reset();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }
}
