package io.seglog.metadata;

import io.seglog.membership.ShardMap;
import io.seglog.metadata.hosting.FoundingTerms;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import java.util.function.Consumer;

/** Executes linearizable operations on the shard that owns them. Each loop has its own instance. */
public interface MetadataService {
  /** The shard is unknown. */
  long NO_NOTICE_TERM = -1;

  /**
   * Sends {@code operation} to its shard's leader, in one request with the other operations for
   * that shard, and retries until {@code timeoutNanos} has passed. Operations may complete in any
   * order.
   *
   * <p>{@code callback} runs exactly once on the caller's loop, never inline. If any attempt may
   * have taken effect, a retryable failure has an {@linkplain
   * io.seglog.protocol.Failures#isOutcomeUnknown unknown outcome}.
   */
  void submitOperation(
      Operation operation, long timeoutNanos, Consumer<Result<OperationResult>> callback);

  /**
   * Returns the last known term of a topic's shard, or {@link #NO_NOTICE_TERM}. Within one term,
   * the shard reports every change of a range to its leader.
   */
  default long getNoticeTerm(TopicId topicId) {
    return NO_NOTICE_TERM;
  }

  /** Returns the last known generation of a topic's shard. */
  default int getShardGeneration(TopicId topicId) {
    return FoundingTerms.getGeneration(Math.max(0, getNoticeTerm(topicId)));
  }

  /** See {@link ShardMap#getShardId}. */
  default int getShardId(int nameHash) {
    return ShardMap.NO_SHARD_ID;
  }
}
