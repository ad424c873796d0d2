package io.seglog.metadata.hosting;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.metadata.state.ShardListener;
import io.seglog.metadata.state.ShardSnapshots;
import io.seglog.metadata.state.ShardState;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.shard.CommandBatch;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * All that a shard replica holds: its applied state, and the later commands.
 *
 * @param snapshot encodes the applied state on a worker; empty if nothing was applied
 * @param unprovenCommands follow {@code committedCommands}, and may or may not have committed
 */
public record CapturedLog(
    Optional<Supplier<List<ByteString>>> snapshot,
    List<ByteString> committedCommands,
    List<ByteString> unprovenCommands) {
  /** Returns a copy of the last state that is known to be committed. Blocks. */
  public ShardState replayCommittedCommands(int shardId) {
    ShardState state =
        snapshot
            .map(encoder -> ShardSnapshots.decodeState(shardId, encoder.get()))
            .orElseGet(() -> new ShardState(shardId));
    applyCommands(state, committedCommands);
    return state;
  }

  /** Returns the state that an election of this replica would commit. Blocks. */
  public ShardState replayAllCommands(int shardId) {
    ShardState state = replayCommittedCommands(shardId);
    applyCommands(state, unprovenCommands);
    return state;
  }

  public static CommandBatch parseBatch(ByteString command) {
    try {
      return CommandBatch.parseFrom(command);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("a command of the shard's log is malformed", e);
    }
  }

  private static void applyCommands(ShardState state, List<ByteString> commands) {
    commands.forEach(command -> state.applyBatch(parseBatch(command), ShardListener.NONE));
  }
}
