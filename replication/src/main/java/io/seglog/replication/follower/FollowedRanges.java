package io.seglog.replication.follower;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.AppliedSeal;
import io.seglog.replication.ReadableRange;
import io.seglog.replication.TrafficMeter;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.peer.Ticker;
import io.seglog.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The followed ranges of one data loop that have had a reader. */
final class FollowedRanges {
  private final EventLoop eventLoop;
  private final Ticker ticker;
  private final TrafficMeter traffic;
  private final LongAdder openedCount;
  private final Map<RangeId, FollowedRange> rangesById = new HashMap<>();

  FollowedRanges(PeerContext context) {
    eventLoop = context.getEventLoop();
    ticker = context.ticker();
    traffic = context.loop().traffic();
    openedCount =
        context.registerCounter(
            "read_follower_starts", "Subscriptions and fetches that started on a follower.");
  }

  /** Reports null, possibly inline, unless the leader of {@code replica} publishes its offsets. */
  void openRange(FollowerReplica replica, Consumer<@Nullable ReadableRange> callback) {
    replica.stream.awaitPublishing(() ->
        callback.accept(
            replica.isFollowing() && !replica.catchingUp && replica.stream.isPublishing()
                ? getOrCreateView(replica)
                : null));
  }

  void applySeal(RangeId rangeId, AppliedSeal seal) {
    FollowedRange range = rangesById.get(rangeId);
    if (range != null) {
      range.applySeal(seal);
    }
  }

  void addReplica(FollowerReplica replica) {
    FollowedRange range = rangesById.get(replica.segmentId.rangeId());
    if (range != null) {
      range.followSuccessor(replica);
    }
  }

  /** Redirects the readers of {@code replica}, unless the current frame also opens a successor. */
  void releaseReaders(FollowerReplica replica) {
    if (replica.view != null) {
      eventLoop.execute(() -> {
        FollowedRange range = replica.view;
        if (range != null) {
          rangesById.remove(range.getRangeId(), range);
          range.redirectReaders();
          traffic.releaseCounter(range);
        }
      });
    }
  }

  private FollowedRange getOrCreateView(FollowerReplica replica) {
    openedCount.increment();
    FollowedRange range = replica.view;
    if (range == null) {
      range = new FollowedRange(replica, ticker);
      replica.view = range;
      rangesById.put(range.getRangeId(), range);
    }
    return range;
  }
}
