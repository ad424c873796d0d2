package io.seglog.metadata.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.metadata.hosting.CapturedLog;
import io.seglog.metadata.state.ShardListener;
import io.seglog.metadata.state.ShardSnapshots;
import io.seglog.metadata.state.ShardState;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.shard.CommandBatch;
import java.util.function.Supplier;

/**
 * The last known state of a shard, from a surviving voter or from any other copy.
 *
 * @param description names the copy for the operator
 * @param mayLag the copy is known to be behind, or nothing vouches for its age
 * @param isBackup the copy may be old enough for repairs to have moved many of its replicas
 * @param stateLoader returns a state that the caller may change; blocks
 */
public record RecoverySource(
    String description, boolean mayLag, boolean isBackup, Supplier<ShardState> stateLoader) {
  /** Applies all commands of {@code log}, committed or not, to a copy of its state. Blocks. */
  public static ShardState replayLog(int shardId, CapturedLog log) {
    ShardState state =
        log.snapshot()
            .map(encoder -> ShardSnapshots.decodeState(shardId, encoder.get()))
            .orElseGet(() -> new ShardState(shardId));
    try {
      for (ByteString command : log.commands()) {
        state.applyBatch(CommandBatch.parseFrom(command), ShardListener.NONE);
      }
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("a command of shardId=" + shardId + " is malformed", e);
    }
    return state;
  }
}
