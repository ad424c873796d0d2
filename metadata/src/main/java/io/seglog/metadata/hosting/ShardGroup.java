package io.seglog.metadata.hosting;

import com.google.protobuf.ByteString;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.raft.ShardMemberStatus;
import java.util.List;
import java.util.function.Consumer;

/**
 * The local member of one shard's Raft group, as its {@link ShardApplication} sees it. Each
 * callback runs exactly once, never inline.
 *
 * @param <R> the result of applying a command
 */
public interface ShardGroup<R> {
  /** A larger command is refused with {@code INVALID_REQUEST}. */
  int MAX_COMMAND_BYTES = 12 << 20;

  /** Returns this member's view of the interval, the voters and the leader. */
  ShardInfo getShardInfo();

  /** Returns what this member knows of each member of the group. */
  List<ShardMemberStatus> describeMembers();

  /** Returns whether this member leads the group and has applied an entry of its own term. */
  boolean isLeader();

  /**
   * Replicates {@code command}, and reports its result before the next command is applied. Fails
   * with {@code NOT_LEADER} or {@code OVERLOADED} if the command was not appended, and with {@code
   * OUTCOME_UNKNOWN} if leadership ended afterwards.
   */
  void proposeCommand(ByteString command, Consumer<Result<R>> callback);

  /**
   * Succeeds once the local state reflects every command that was committed before this call
   * (ReadIndex). Concurrent calls share a round trip. Fails with {@code NOT_LEADER} or {@code
   * OVERLOADED}.
   */
  void awaitReadIndex(Consumer<Result<Empty>> callback);

  /** Appends the entry that splits this shard, unless its members or its interval are changing. */
  Result<Empty> proposeSplit();

  /** Runs {@code action} inline. An exception from it stops this replica, and not the broker. */
  void runGuarded(Runnable action);
}
