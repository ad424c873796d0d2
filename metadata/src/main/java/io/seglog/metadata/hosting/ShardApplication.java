package io.seglog.metadata.hosting;

import com.google.protobuf.ByteString;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ShardInfo;
import java.util.List;
import java.util.function.Supplier;

/**
 * The replicated state of one shard replica. An exception from any method stops this replica, and
 * leaves the broker running.
 *
 * @param <R> the result of applying a command
 */
public interface ShardApplication<R> {
  /** Creates an empty application whenever the broker starts to host a shard. */
  interface Factory<R> {
    ShardApplication<R> createApplication(ShardGroup<R> group);

    /** Runs on a worker. */
    default Restorer decodeSnapshot(int shardId, List<ByteString> chunks) {
      return application -> application.restoreSnapshot(chunks);
    }

    /** Returns the heap that the applications leave to the Raft logs and one encoded snapshot. */
    default long computeLogBudgetBytes() {
      return Long.MAX_VALUE;
    }
  }

  /** Has the effect of {@link #restoreSnapshot} once, but leaves little work to the loop. */
  interface Restorer {
    void restoreState(ShardApplication<?> application);
  }

  /** The first state of a child, as the chunks of its snapshot and as objects. */
  record ChildState(List<ByteString> chunks, Restorer restorer) {}

  /** Applies a committed command deterministically. */
  R applyCommand(ByteString command);

  /**
   * Captures the state. The result runs once on a worker while further commands are applied, and
   * encodes that state deterministically, in chunks of about 1 MiB at most.
   */
  Supplier<List<ByteString>> captureSnapshot();

  /** Replaces the state with the chunks from {@link #captureSnapshot}. */
  void restoreSnapshot(List<ByteString> chunks);

  /**
   * Removes the state of {@code child}, whose interval {@link ShardGroup#getShardInfo} no longer
   * includes. The result runs once on a worker, as that of {@link #captureSnapshot}.
   */
  Supplier<ChildState> splitState(ShardInfo child);

  /** Returns whether the state has outgrown one shard. */
  default boolean needsSplit() {
    return false;
  }

  /** Fails while a split, whatever its reason, must wait. */
  default Result<Empty> checkSplitAllowed() {
    return Result.DONE;
  }

  /** Called when {@link ShardGroup#isLeader} changes. */
  void onLeadershipChange(boolean isLeader);

  /** Called last, when the broker stops hosting the shard. */
  void close();
}
