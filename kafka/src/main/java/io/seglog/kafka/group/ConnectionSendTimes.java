package io.seglog.kafka.group;

import io.seglog.protocol.message.CommitSendTime;
import io.seglog.protocol.message.ForwardedGroupRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Expresses the start of a gateway's client connection on the clocks of coordinators. A converted
 * time is never later than the real one, so a request that a gateway or the network delays cannot
 * pass for one of the client's next connection.
 */
final class ConnectionSendTimes {
  /** {@code offsetNanos} is a lower bound of the coordinator's clock minus this broker's. */
  private record Clock(long incarnation, long offsetNanos) {}

  /**
   * A client keeps its connection for this long after a response, so it has made no later commit on
   * a coordinator that has handed over the group by then.
   */
  static final long MIN_CLIENT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final long startNanos;
  private final Map<Integer, Clock> clocksByBrokerId = new HashMap<>();
  private long commitStartNanos;
  private boolean hasCommitted;

  /** Added to each time, so that a request fences the delayed copies of the earlier ones. */
  private long unansweredCount;

  /** {@code commitStartNanos} is a time before the client sent any change of offsets. */
  ConnectionSendTimes(long startNanos, long commitStartNanos) {
    this.startNanos = startNanos;
    this.commitStartNanos = commitStartNanos;
  }

  /**
   * Adds no send time before {@link #recordClock} has been called for {@code brokerId}.
   *
   * @param lastResponseNanos when the client last got a response before this request arrived
   */
  void addSendTimes(ForwardedGroupRequest.Builder request, int brokerId, long lastResponseNanos) {
    Clock clock = clocksByBrokerId.get(brokerId);
    if (clock != null) {
      request
          .setConnectionSendTime(createSendTime(clock, startNanos))
          .setCommitSendTime(
              createSendTime(clock, commitStartNanos)
                  .setIsOfConnection(true)
                  .setUsesShardClock(true)
                  .setFirstCommitNanos(
                      lastResponseNanos + MIN_CLIENT_TIMEOUT_NANOS + clock.offsetNanos()));
    }
  }

  /** {@code sendTime} is a reading of the broker's clock that has arrived at {@code nowNanos}. */
  void recordClock(int brokerId, CommitSendTime sendTime, long nowNanos) {
    Clock clock = clocksByBrokerId.get(brokerId);
    if (clock == null || clock.incarnation() != sendTime.getCoordinatorIncarnation()) {
      clocksByBrokerId.put(
          brokerId,
          new Clock(sendTime.getCoordinatorIncarnation(), sendTime.getNanos() - nowNanos));
    }
  }

  long getStartNanos() {
    return startNanos;
  }

  void recordUnansweredRequest() {
    unansweredCount++;
  }

  /** Renews the commit send time once, as {@link CommitSession} does. */
  void recordSuccessfulCommit(long sendNanos) {
    commitStartNanos = hasCommitted ? commitStartNanos : sendNanos;
    hasCommitted = true;
  }

  private CommitSendTime.Builder createSendTime(Clock clock, long localNanos) {
    return CommitSendTime.newBuilder()
        .setCoordinatorIncarnation(clock.incarnation())
        .setNanos(localNanos + clock.offsetNanos() + unansweredCount);
  }
}
