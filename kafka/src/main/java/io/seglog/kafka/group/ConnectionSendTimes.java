package io.seglog.kafka.group;

import io.seglog.protocol.message.CommitSendTime;
import io.seglog.protocol.message.ForwardedGroupRequest;
import io.seglog.protocol.message.GatewayConnection;
import java.util.HashMap;
import java.util.Map;

/**
 * Expresses the start of a gateway's client connection on the clocks of coordinators. A converted
 * time is never later than the real one, so a request that a gateway or the network delays cannot
 * pass for one of the client's next connection.
 */
final class ConnectionSendTimes {
  /** {@code offsetNanos} is a lower bound of the coordinator's clock minus this broker's. */
  private record Clock(long incarnation, long offsetNanos) {}

  private final long gatewayIncarnation;
  private final long startNanos;
  private final Map<Integer, Clock> clocksByBrokerId = new HashMap<>();
  private long commitStartNanos;
  private boolean hasCommitted;

  /** Added to each time, so that a request fences the delayed copies of the earlier ones. */
  private long unansweredCount;

  /** {@code commitStartNanos} is a time before the client sent any change of offsets. */
  ConnectionSendTimes(long gatewayIncarnation, long startNanos, long commitStartNanos) {
    this.gatewayIncarnation = gatewayIncarnation;
    this.startNanos = startNanos;
    this.commitStartNanos = commitStartNanos;
  }

  /** Adds no send time before {@link #recordClock} has been called for {@code brokerId}. */
  void addSendTimes(ForwardedGroupRequest.Builder request, int brokerId) {
    Clock clock = clocksByBrokerId.get(brokerId);
    if (clock != null) {
      request
          .setConnectionSendTime(createSendTime(clock, startNanos))
          .setCommitSendTime(
              createSendTime(clock, commitStartNanos)
                  .setIsOfConnection(true)
                  .setUsesShardClock(true)
                  .setGatewayConnection(
                      GatewayConnection.newBuilder()
                          .setGatewayIncarnation(gatewayIncarnation)
                          .setStartNanos(startNanos + unansweredCount)));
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
