package io.seglog.kafka.gateway;

import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.RangeNotice;
import io.seglog.protocol.message.RangeNotices;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.rpc.RpcChannel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * A gateway's connection to one data loop of another broker, with its watches. An idle range causes
 * no traffic, so pings detect a silent broker. The link closes itself once it is unused.
 */
final class WatchLink {
  private static final long PING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MAX_UNUSED_INTERVAL_COUNT = 30;

  private final RpcChannel channel;
  private final Map<Long, RemoteRange> rangesByWatchId = new LinkedHashMap<>();
  private long nextWatchId;
  private int unusedIntervalCount;

  WatchLink(RpcChannel channel) {
    this.channel = channel;
    Cancellable timer =
        channel.getEventLoop().scheduleRepeating(PING_INTERVAL_NANOS, this::checkLink);
    channel.addCloseListener(cause -> {
      timer.cancel();
      List.copyOf(rangesByWatchId.values()).forEach(range -> range.endWatch(cause));
    });
  }

  /** Returns the channel for one call. */
  RpcChannel getChannel() {
    unusedIntervalCount = 0;
    return channel;
  }

  /** Returns the id of the new watch. */
  long addWatch(RemoteRange range) {
    rangesByWatchId.put(nextWatchId, range);
    return nextWatchId++;
  }

  /** Returns false if the watch has been removed before. */
  boolean removeWatch(long watchId) {
    return rangesByWatchId.remove(watchId) != null;
  }

  void handleNotices(RangeNotices notices) {
    for (RangeNotice notice : notices.getNoticesList()) {
      RemoteRange range = rangesByWatchId.get(notice.getWatchId());
      if (range != null) {
        range.handleNotice(notice);
      }
    }
  }

  private void checkLink() {
    if (!rangesByWatchId.isEmpty()) {
      // A timeout closes the channel if the broker has sent nothing since the call.
      getChannel()
          .call(ClientMethods.PING, Empty.getDefaultInstance(), PING_TIMEOUT_NANOS, _ -> {});
    } else if (++unusedIntervalCount > MAX_UNUSED_INTERVAL_COUNT) {
      channel.close();
    }
  }
}
