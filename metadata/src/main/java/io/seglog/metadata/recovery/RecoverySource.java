package io.seglog.metadata.recovery;

import com.google.protobuf.ByteString;
import io.seglog.metadata.hosting.CapturedLog;
import io.seglog.metadata.state.ShardState;
import java.util.List;
import java.util.function.Supplier;

/**
 * The last known state of a shard, from a surviving voter or from any other copy.
 *
 * @param description names the copy for the operator
 * @param mayLag the copy is known to be behind, or nothing vouches for its age
 * @param stateLoader returns a committed state that the caller may change; blocks
 * @param unprovenCommands the encoded batches after that state, which may never have committed
 */
public record RecoverySource(
    String description,
    boolean mayLag,
    Supplier<ShardState> stateLoader,
    List<ByteString> unprovenCommands) {
  public static RecoverySource fromLog(
      String description, boolean mayLag, int shardId, CapturedLog log) {
    return new RecoverySource(
        description, mayLag, () -> log.replayCommittedCommands(shardId), log.unprovenCommands());
  }
}
