package io.seglog.simulation.recovery;

import com.google.protobuf.ByteString;
import io.seglog.client.admin.AdminCore;
import io.seglog.protocol.Result;
import io.seglog.protocol.ShardBackups;
import io.seglog.protocol.message.ReadShardBackupRequest;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.ShardBackupChunk;
import io.seglog.protocol.message.ShardBackupHeader;
import io.seglog.protocol.message.ShardGeneration;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.UploadShardBackupResponse;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;

/** The backup of a simulated shard, with the requests that {@code seglog shard} sends for it. */
public record ShardBackup(
    Simulator simulator, AdminCore admin, ShardBackupHeader header, ByteString state) {
  private static final int MAX_POLL_COUNT = 200;

  public static ShardBackup readBackup(Simulator simulator, AdminCore admin, int nameHash) {
    var request =
        ReadShardBackupRequest.newBuilder()
            .setNameHash(nameHash)
            .setBackupId(simulator.getNanoTime());
    ByteString state = ByteString.EMPTY;
    ShardBackupChunk chunk;
    do {
      chunk =
          simulator
              .<Result<ShardBackupChunk>>awaitResult(
                  callback -> admin.readShardBackup(request.build(), callback))
              .getValue();
      state = state.concat(chunk.getData());
      request.setBrokerId(chunk.getBrokerId()).setOffset(state.size());
    } while (state.size() < chunk.getHeader().getSizeBytes());
    return new ShardBackup(simulator, admin, chunk.getHeader(), state);
  }

  ShardBackup withContents(ShardBackupHeader otherHeader, ByteString otherState) {
    return new ShardBackup(simulator, admin, otherHeader, otherState);
  }

  Result<RecoverShardResponse> requestRecovery(ShardInfo shard) {
    return simulator.awaitResult(callback ->
        admin.recoverShard(shard.getShardId(), shard.getGeneration(), header, callback));
  }

  Result<UploadShardBackupResponse> uploadState(int brokerId) {
    Result<UploadShardBackupResponse> result;
    int offset = 0;
    do {
      ShardBackupChunk chunk =
          ShardBackupChunk.newBuilder()
              .setBrokerId(brokerId)
              .setHeader(header)
              .setOffset(offset)
              .setData(
                  state.substring(
                      offset, Math.min(state.size(), offset + ShardBackups.CHUNK_SIZE_BYTES)))
              .build();
      result = simulator.awaitResult(callback -> admin.uploadShardBackup(chunk, callback));
      offset = result.isSuccess() ? result.getValue().getNextOffset() : 0;
    } while (offset > 0 && offset < state.size());
    return result;
  }

  /** Polls until the next generation of {@code shard} runs, and also after a refusal. */
  public ShardGeneration recoverShard(ShardInfo shard) {
    for (int pollCount = 0; ; pollCount++) {
      Result<RecoverShardResponse> result = requestRecovery(shard);
      if (result.isSuccess() && result.getValue().hasGeneration()) {
        return result.getValue().getGeneration();
      }
      if (pollCount == MAX_POLL_COUNT) {
        throw new AssertionError("the recovery does not end: " + result);
      }
      if (result.isSuccess() && result.getValue().hasUploadBrokerId()) {
        var _ = uploadState(result.getValue().getUploadBrokerId());
      }
      simulator.runFor(Duration.ofMillis(250));
    }
  }
}
