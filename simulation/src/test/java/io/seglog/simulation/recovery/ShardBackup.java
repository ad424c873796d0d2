package io.seglog.simulation.recovery;

import com.google.protobuf.ByteString;
import io.seglog.protocol.Result;
import io.seglog.protocol.ShardBackups;
import io.seglog.protocol.message.ReadShardBackupRequest;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.ShardBackupChunk;
import io.seglog.protocol.message.ShardBackupHeader;
import io.seglog.protocol.message.ShardGeneration;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.UploadShardBackupResponse;
import java.time.Duration;

/** The backup of a simulated shard, with the requests that {@code seglog shard} sends for it. */
record ShardBackup(RecoveryFixture fixture, ShardBackupHeader header, ByteString state) {
  private static final int MAX_POLL_COUNT = 200;

  static ShardBackup readBackup(RecoveryFixture fixture, int nameHash) {
    var request =
        ReadShardBackupRequest.newBuilder()
            .setNameHash(nameHash)
            .setBackupId(fixture.client.getEnvironment().random().nextLong());
    ByteString state = ByteString.EMPTY;
    ShardBackupChunk chunk;
    do {
      chunk =
          fixture.requireSuccess(
              callback -> fixture.admin.readShardBackup(request.build(), callback));
      state = state.concat(chunk.getData());
      request.setBrokerId(chunk.getBrokerId()).setOffset(state.size());
    } while (state.size() < chunk.getHeader().getSizeBytes());
    return new ShardBackup(fixture, chunk.getHeader(), state);
  }

  Result<RecoverShardResponse> requestRecovery(ShardInfo shard) {
    return fixture.simulator.awaitResult(callback ->
        fixture.admin.recoverShard(shard.getShardId(), shard.getGeneration(), header, callback));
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
      result =
          fixture.simulator.awaitResult(
              callback -> fixture.admin.uploadShardBackup(chunk, callback));
      offset = result.isSuccess() ? result.getValue().getNextOffset() : 0;
    } while (offset > 0 && offset < state.size());
    return result;
  }

  /** Polls until the next generation of {@code shard} runs, and also after a refusal. */
  ShardGeneration recoverShard(ShardInfo shard) {
    for (int pollCount = 0; ; pollCount++) {
      Result<RecoverShardResponse> result = requestRecovery(shard);
      if (RecoveryFixture.isComplete(result)) {
        return result.getValue().getGeneration();
      }
      if (pollCount == MAX_POLL_COUNT) {
        throw new AssertionError("the recovery does not end: " + result);
      }
      if (result.isSuccess() && result.getValue().hasUploadBrokerId()) {
        var _ = uploadState(result.getValue().getUploadBrokerId());
      }
      fixture.simulator.runFor(Duration.ofMillis(250));
    }
  }
}
