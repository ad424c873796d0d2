package io.seglog.metadata.state;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.SegmentInfo;

/** Tells the shard's leader about applied changes. A method must not change the state. */
public interface ShardListener {
  /** The listener of a follower. */
  ShardListener NONE = new ShardListener() {};

  default void onSegmentOpened(BrokerIdentity leader) {}

  /** A seal or an update has set the replicas of a sealed segment. */
  default void onReplicasListed(ReplicaSet replicaSet) {}

  default void onSegmentDeleted(RangeId rangeId, SegmentInfo segment) {}

  /** The range changed in a way that {@code leaderId}, which led it, did not request. */
  default void onRangeChanged(RangeId rangeId, int leaderId) {}

  /** Retention raised the start offset of a range that {@code leaderId} leads. */
  default void onRetentionApplied(RangeId rangeId, int leaderId, long startOffset) {}

  /** The topic is marked for deletion, and its active segments must be fenced. */
  default void onTopicMarked(Topic topic) {}

  /** The deletion of {@code topic} has committed. {@link #onTopicRemoved} follows. */
  default void onTopicDeleted(Topic topic) {}

  /** The topic was deleted, or has moved to another shard. */
  default void onTopicRemoved(TopicId topicId) {}

  /** Something in the topic expires at {@code expiryMillis}, which may be {@link Expiry#NEVER}. */
  default void onExpirySet(TopicId topicId, long expiryMillis) {}

  /** The time at which a range of a compacted topic needs a pass may have changed. */
  default void onCompactedRangeChanged(RangeId rangeId) {}
}
